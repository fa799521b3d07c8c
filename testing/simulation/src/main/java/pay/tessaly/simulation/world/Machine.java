package pay.tessaly.simulation.world;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Route;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ReactorRoles;
import pay.tessaly.cluster.placement.ClusterSettings;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.cluster.replica.LossConsent;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.engine.gateway.GatewayFlags;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.gateway.GatewaySettings;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.http.Handler;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.node.Fronts;
import pay.tessaly.node.Server;
import pay.tessaly.node.ServerConfig;

/** A computer that runs one real {@link Server}. */
public final class Machine {
    /** How far its steady clock may run fast or slow. */
    private static final int MAX_DRIFT_PER_MILLION = 1000;

    private final World world;
    private final Timeline time;
    private final String label;
    private final int driftPerMillion;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final List<NodeProcess.Strand> workers = new ArrayList<>();
    private Member member;
    private @Nullable GatewayProfile gatewayProfile;
    private String clusterSecret = Client.ADMIN_KEY;
    private MemoryDisk disk;
    private NodeProcess process;
    private @Nullable Server server;
    /** The running server's, by reactor. */
    private final Map<Integer, Handler> handlers = new HashMap<>();

    private @Nullable List<Runnable> heldTimers;
    private FeatureLevel build;
    private long wallErrorMs;
    private boolean acceptDataLoss;
    private boolean startsWithoutArchive;
    private boolean retired;
    private boolean destroyed;
    private NodeProcess.@Nullable Strand logWriter;
    private long logDelayUs;
    private ToLongFunction<Message> messageCostUs = _ -> 0;
    private UnaryOperator<StateMachine.Factory> wrapper = this::checkReads;

    /** @param label what traces call it */
    Machine(World world, Member member, String label) {
        this.label = label;
        this.world = world;
        this.member = member;
        time = world.time();
        build = world.build();
        disk = new MemoryDisk(time);
        driftPerMillion = time.random().nextInt(-MAX_DRIFT_PER_MILLION, MAX_DRIFT_PER_MILLION);
        process = new NodeProcess(time, name());
        process.die();
    }

    public String name() {
        return member.name();
    }

    public Member member() {
        return member;
    }

    String address() {
        return member.address();
    }

    /** For its next start. */
    void setAddress(String address) {
        member = member.at(address);
    }

    public MemoryDisk disk() {
        return disk;
    }

    public boolean isUp() {
        return !process.isDead();
    }

    /** Whether its last process stopped itself for good. */
    public boolean wasDismissed() {
        return process.wasDismissed();
    }

    /** The node of a machine that is up. */
    public Node node() {
        return requireNonNull(server).node();
    }

    /** See {@link Server#awaitsGateway}. */
    public boolean awaitsGateway() {
        return requireNonNull(server).awaitsGateway();
    }

    /** Null if it is down, or has no such replica loaded. */
    public @Nullable Inspection inspect(int shard) {
        return isUp() ? node().inspect(shard) : null;
    }

    public boolean leads(int shard) {
        Inspection replica = inspect(shard);
        return replica != null && replica.leading();
    }

    public List<Route> routes() {
        return requireNonNull(server).routes();
    }

    /** Does nothing if it is up or retired. */
    public void start() {
        if (isUp() || retired || destroyed) {
            return;
        }
        time.trace(() -> label + " starts");
        NodeProcess started = new NodeProcess(time, label);
        process = started;
        disk.mount(started);
        long originMs = time.random().nextLong(-1L << 40, 1L << 40);
        loops.clear();
        workers.clear();
        for (int reactor = 0; reactor < ReactorRoles.ofCores(member.cores()).count(); reactor++) {
            loops.add(new SimulatedLoop(started.newLoopStrand(), originMs));
        }
        logWriter = started.newStrand(true);
        logWriter.delayTurns(logDelayUs);
        Host host = new Host(
                List.<Loop>copyOf(loops),
                (_, address, packet) -> world.machineAt(address, this)
                        .ifPresent(to -> world.wires().send(this, to, packet)),
                disk,
                logWriter,
                () -> {
                    workers.add(started.newStrand(true));
                    return workers.getLast();
                },
                started::newStrandOnFirstUse,
                url -> world.openStore(url, name(), task -> {
                    if (!started.isDead()) {
                        task.run();
                    }
                }));
        started.run(() -> {
            LossConsent consent = new LossConsent(name());
            if (startsWithoutArchive) {
                consent.forcedStart().giveUpArchive();
            }
            handlers.clear();
            var fronts = new Fronts(host.loops());
            GatewayLinks.Dialer dialer =
                    fronts.gateways((reactor, url) -> gatewayAt(url).endpoint(this, loops.get(reactor)));
            server = new Server(
                    config(consent),
                    host,
                    new WatchedDialer(world, this, dialer),
                    fronts.webhooks((reactor, _) -> world.receiver(loops.get(reactor))));
            consent.redeem(host, acceptDataLoss ? lossNames() : List.of());
            server.node().observeMessages(message -> started.spend(messageCostUs.applyAsLong(message)));
            server.node().wrapStateMachines(wrapper);
            server.node().start();
        });
    }

    private CardGateway gatewayAt(URI url) {
        return world.gateways().get(CardGateway.placeAt(url));
    }

    /** Those that a run gives to its first few faults. */
    private List<String> lossNames() {
        return IntStream.rangeClosed(1, 9)
                .mapToObj(fault -> name() + '_' + fault)
                .toList();
    }

    private ClusterSettings clusterSettings() {
        List<String> addresses = IntStream.range(0, world.foundingGateways())
                .mapToObj(place -> "gateway-" + place)
                .toList();
        return !world.watchesGateways()
                ? ClusterSettings.NONE
                : new GatewaySettings(addresses, world.shape().keyTtlMs(), world.hasNewAccounts());
    }

    private ServerConfig config(LossConsent consent) {
        return new ServerConfig(
                new NodeConfig(
                        member,
                        world.seeds(),
                        consent,
                        world.shape().logSegmentBytes(),
                        world.keyHashBits(),
                        world.heapBytes(member.name()),
                        clusterSettings(),
                        build),
                Client.ADMIN_KEY,
                new GatewayFlags(
                        IntStream.range(0, world.foundingGateways())
                                .mapToObj(CardGateway::urlOf)
                                .toList(),
                        world.gateway().key(),
                        world.shape().keyTtlMs(),
                        gatewayProfile,
                        false),
                new WebhookSecret(CardGateway.WEBHOOK_SECRET),
                new Seal(clusterSecret),
                false,
                world.gateway().connector());
    }

    /** For its next start. */
    public void declare(@Nullable GatewayProfile profile) {
        gatewayProfile = profile;
    }

    /** For its next start. */
    void setClusterSecret(String secret) {
        clusterSecret = secret;
    }

    private StateMachine.Factory checkReads(StateMachine.Factory factory) {
        return DeclaredReads.around(world.time(), name(), process::visit, factory);
    }

    /** For its next starts, in place of {@link DeclaredReads}. */
    public void wrapStateMachines(UnaryOperator<StateMachine.Factory> watcher) {
        wrapper = watcher;
    }

    /** Ends the process. What it wrote stays in the page cache, and the kernel closes its connections. */
    public void kill() {
        resetConnections();
        process.die();
    }

    /** Its peers see their connections close, though it may live on, as behind a proxy. */
    public void resetConnections() {
        if (isUp()) {
            world.machines().stream()
                    .filter(peer -> peer != this)
                    .forEach(peer -> world.wires().reset(this, peer));
        }
    }

    void noticeReset(Machine peer) {
        if (isUp()) {
            node().onConnectionClosed(peer.address());
        }
    }

    public void cutPower() {
        process.die();
        disk.losePower();
    }

    /** Switches it off for good, as after a drain. */
    public void retire() {
        retired = true;
        kill();
    }

    /** Nobody calls it any more, or starts it, but its process runs on. */
    public void abandon() {
        retired = true;
    }

    /** It is lost with its disk, and never starts again. Clients go on calling it. */
    public void destroy() {
        destroyed = true;
        wipe();
    }

    public boolean isRetired() {
        return retired;
    }

    public void replaceDisk(MemoryDisk other) {
        kill();
        disk = other;
    }

    public void wipe() {
        replaceDisk(new MemoryDisk(time));
    }

    /** Returns what lets the process go on. */
    public Runnable freeze() {
        return process.freeze();
    }

    /** Stops some reactors while the other threads run. */
    public Runnable stallReactors() {
        return process.stall(false);
    }

    /** Makes some writers wait, as a slow or full disk does. */
    public Runnable stallDisk() {
        return process.stall(true);
    }

    /** From now on only the log is written, as if the shards' files were on a volume that hangs. */
    public void hangWorkers() {
        workers.forEach(worker -> worker.delayTurns(Long.MAX_VALUE / 4));
    }

    /** From now on, as on a slow disk, each write of the log takes this much longer. */
    public void delayLogWrites(long delayMs) {
        logDelayUs = delayMs * 1000;
        requireNonNull(logWriter).delayTurns(logDelayUs);
    }

    /** From now on, each message keeps the reactor that takes it busy for so many microseconds. */
    public void chargeForMessages(ToLongFunction<Message> costUs) {
        messageCostUs = costUs;
    }

    /** Until it next starts, its work takes this many times as long, as beside busy neighbours. At rest it seems well. */
    public void stretchCpu(int times) {
        process.stretchCpu(times);
    }

    /** No timer fires, while its clocks run and it still serves requests. Returns what lets them fire. */
    public Runnable holdTimers() {
        List<Runnable> held = new ArrayList<>();
        heldTimers = held;
        return () -> {
            heldTimers = null;
            held.forEach(Runnable::run);
        };
    }

    public boolean isDiskIdle() {
        return process.isDiskIdle();
    }

    public void setWallErrorMs(long errorMs) {
        wallErrorMs = errorMs;
    }

    /** From its next start it runs the newest build. */
    public void upgrade() {
        build = FeatureLevel.LATEST;
    }

    /** Until it next stops. */
    void recordOverviews() {
        requireNonNull(server).overviews().start("http://" + name());
    }

    /** For its next starts. */
    public void acceptDataLoss(boolean accepts) {
        acceptDataLoss = accepts;
    }

    /** For its next starts. */
    public void startWithoutArchive() {
        startsWithoutArchive = true;
    }

    public void receive(Machine from, byte[] packet) {
        if (isUp()) {
            Node node = node();
            time.any(loops).strand.enter(() -> node.receive(from.address(), packet));
        }
    }

    public void handle(Request request, Consumer<Response> respond) {
        if (isUp()) {
            int reactor = new ReactorRoles(loops.size()).frontOf(time.random().nextInt(loops.size()));
            Handler handler = handlers.computeIfAbsent(reactor, requireNonNull(server)::handler);
            deliverHttp(loops.get(reactor), () -> handler.handle(request, respond));
        } else {
            respond.accept(Response.NO_ANSWER);
        }
    }

    /** Gives a machine's loop what has come on one of its HTTP connections. */
    static void deliverHttp(Loop loop, Runnable arrival) {
        if (loop instanceof SimulatedLoop simulated && simulated.holdsHttp) {
            simulated.heldHttp.add(arrival);
        } else {
            loop.execute(arrival);
        }
    }

    @Override
    public String toString() {
        return label;
    }

    /** Work on an item nearly always reads a clock or hands a task on, so each such use counts as a visit. */
    private final class SimulatedLoop implements Loop {
        private static final long USE_US = 1;

        private final NodeProcess.Strand strand;
        private final long originMs;
        private final List<Runnable> heldHttp = new ArrayList<>();
        private boolean holdsHttp;

        SimulatedLoop(NodeProcess.Strand strand, long originMs) {
            this.strand = strand;
            this.originMs = originMs;
        }

        @Override
        public void execute(Runnable task) {
            process.visit(USE_US);
            strand.execute(task);
        }

        @Override
        public void serveHttp(boolean thenHold) {
            holdsHttp = thenHold;
            heldHttp.forEach(strand::execute);
            heldHttp.clear();
        }

        @Override
        public long nowMs() {
            process.visit(USE_US);
            long nowUs = strand.callersNowUs();
            return originMs + (nowUs + nowUs * driftPerMillion / 1_000_000) / 1000;
        }

        @Override
        public long cpuUs() {
            return strand.readCpuUs();
        }

        @Override
        public long wallMs() {
            process.visit(USE_US);
            return Timeline.EPOCH_MS + time.nowMs() + wallErrorMs;
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
            process.visit(USE_US);
            time.afterUs(delayMs * 1_000_000_000 / (1_000_000 + driftPerMillion) + 1, () -> {
                if (heldTimers == null) {
                    strand.fire(task);
                } else {
                    heldTimers.add(() -> strand.fire(task));
                }
            });
        }

        @Override
        public RandomGenerator random() {
            return time.random();
        }
    }
}
