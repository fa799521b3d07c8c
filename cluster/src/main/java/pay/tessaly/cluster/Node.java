package pay.tessaly.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.archive.control.ArchiveControl;
import pay.tessaly.cluster.archive.tier.SegmentReader;
import pay.tessaly.cluster.archive.upload.Archiver;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.directory.Directory;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.directory.Founding;
import pay.tessaly.cluster.directory.HeartbeatBatcher;
import pay.tessaly.cluster.directory.Membership;
import pay.tessaly.cluster.directory.SettingsReach;
import pay.tessaly.cluster.gather.ScatterGather;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.health.SlownessChecks;
import pay.tessaly.cluster.health.TimeWitnesses;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.Network;
import pay.tessaly.cluster.host.ReactorRoles;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Succession;
import pay.tessaly.cluster.plan.SplitPlanner;
import pay.tessaly.cluster.replica.Departure;
import pay.tessaly.cluster.replica.ForcedStart;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.cluster.replica.LineageCheck;
import pay.tessaly.cluster.replica.Replicas;
import pay.tessaly.cluster.replica.Rivalry;
import pay.tessaly.cluster.replica.Rollbacks;
import pay.tessaly.cluster.replica.WarmUp;
import pay.tessaly.cluster.route.Inbox;
import pay.tessaly.cluster.route.Malformed;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.route.MessageBatcher;
import pay.tessaly.cluster.route.Relay;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Arbiter;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.DamageCounts;
import pay.tessaly.cluster.store.DiskBudget;
import pay.tessaly.cluster.store.FilterMemory;
import pay.tessaly.cluster.store.LastTime;
import pay.tessaly.cluster.store.Storage;

/** One member of a cluster. It spreads its replicas over its reactors, and gets each message to the reactor that it is for. */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final int MAX_IMPORTS = 3;
    private static final String DISK_CHECK = "disk";
    private static final long UPKEEP_MS = 500;

    private final Member self;
    private final Network network;
    private final Disk disk;
    private final Supplier<Executor> workers;
    private final ReactorRoles roles;
    private final View view = new View();
    private final List<Reactor> reactors = new ArrayList<>();
    private final List<Relay> relays = new ArrayList<>();
    private final List<Inbox> inboxes = new ArrayList<>();
    private final List<HeartbeatBatcher> heartbeatBatchers = new ArrayList<>();
    private final List<Replicas> replicas = new ArrayList<>();
    private final Departure departure = new Departure();
    private final WarmUp warmUp = new WarmUp();
    private final Storage storage;
    private final SegmentReader segments;
    private final LineageCheck lineage;
    private final Membership membership;
    private final ClusterClock clock;
    private final LastTime lastTime;
    private final SlownessChecks slowness;
    private final Readiness readiness;
    private final ScatterGather scatterGather;
    private final ArchiveControl archive;
    private final Replicas.Shared shared;
    private final Set<String> turnedAway = ConcurrentHashMap.newKeySet();

    /** A shard keeps its reactor for as long as the node runs. */
    private final Map<Integer, Integer> reactorOfShard = new ConcurrentHashMap<>();

    private Consumer<Message> messageObserver = _ -> {};
    private UnaryOperator<StateMachine.Factory> wrapper = UnaryOperator.identity();

    /** Reads the node's data. Nothing runs until {@link #start}. */
    public Node(
            NodeConfig config,
            Host host,
            List<SplitPlanner.Kind> splittable,
            StateMachine.Factory stateMachines,
            Arbiter arbiter) {
        self = config.self();
        network = host.network();
        workers = host.workers();
        roles = new ReactorRoles(host.loops().size());
        disk = host.disk();
        lastTime = new LastTime(host.disk(), host.workers().get());
        Loop system = host.loops().getFirst();
        clock = new ClusterClock(
                system, view.health(), new TimeWitnesses(system, lastTime.read(), lastTime.readLeadMs()));
        Relay.Owner owner = new Relay.Owner(self.address(), this::mayTalkTo, this::receiveRelayed);
        for (Loop loop : host.loops().stream().map(clock::on).toList()) {
            int index = reactors.size();
            MessageBatcher messageBatcher =
                    new MessageBatcher(loop, view, (address, packet) -> send(index, address, packet));
            if (index >= roles.pairs()) {
                messageBatcher.tick().runAhead();
            }
            Relay relay = new Relay(index, loop, messageBatcher, view, owner);
            Router router = new Router(index, loop, messageBatcher, relay, view);
            Reactor reactor = new Reactor(
                    index, loop, messageBatcher, router, view, host.background().get());
            relays.add(relay);
            reactors.add(reactor);
            heartbeatBatchers.add(new HeartbeatBatcher(reactor));
            inboxes.add(new Inbox(loop, reactor.router(), (from, message) -> deliver(reactor, from, message)));
        }
        slowness = new SlownessChecks(host, self.zone(), view.health());
        membership =
                new Membership(reactors.getFirst(), config, host, clock, slowness, departure::hasBegun, this::place);
        readiness = new Readiness(self, view, departure, warmUp, host.loops().getFirst());
        scatterGather = new ScatterGather(reactors.getFirst(), self.name());
        segments = new SegmentReader(host.archives(), view);
        storage = new Storage(
                host.withLogWriter(slowness.logWriter()),
                config.logSegmentBytes(),
                config.keyHashBits(),
                self.name(),
                view,
                segments);
        membership.folders().watch(storage::syncedPosition);
        Loop first = reactors.getFirst().loop();
        MessageBatcher unchecked =
                new MessageBatcher(first, view, (address, packet) -> network.send(0, address, packet));
        lineage = new LineageCheck(first, unchecked, view, self, config.seeds(), storage);
        StateMachine.Factory all = (reactor, shard, history) -> shard.id() == Shard.DIRECTORY_ID
                ? new Directory(
                        reactor,
                        splittable,
                        placement -> reactors.getFirst().loop().execute(() -> membership.offer(placement)))
                : wrapper.apply(stateMachines).create(reactor, shard, history);
        Archiver archiver = new Archiver(host, reactors.getFirst());
        archive = new ArchiveControl(config, host, reactors.getFirst(), archiver, scatterGather);
        shared = new Replicas.Shared(
                self.name(),
                self.address(),
                config.lossConsent(),
                storage,
                all,
                arbiter,
                config.newestLevel(),
                new Semaphore(MAX_IMPORTS),
                new Semaphore(MAX_IMPORTS),
                departure,
                warmUp,
                lineage,
                membership.folders(),
                new Rollbacks(view.health(), lastTime.read().orElse(0), DirectoryCommand.Configure::new),
                new Rivalry(self.name(), system.nowMs(), DirectoryCommand.Revise::new),
                archiver);
        reactors.forEach(reactor -> replicas.add(new Replicas(reactor, shared)));
    }

    public void start() {
        reactors.forEach(reactor -> reactor.loop().execute(replicas.get(reactor.index())::start));
        Loop first = reactors.getFirst().loop();
        first.execute(lineage::start);
        first.execute(membership::start);
        network.onClosed(this::onConnectionClosed);
        network.onIntroduced(address -> first.execute(() -> membership.ping(address)));
        slowness.start();
        first.execute(() -> first.every(UPKEEP_MS, () -> {
            checkDisk();
            archive.tick();
            warmUp.update(leadsPayments(), first.nowMs());
            if (clock.isConfirmed() && isFounded()) {
                boolean savesLead = view.placement().featureLevel().atLeast(FeatureLevel.V0_8);
                lastTime.saveIfDue(first.wallMs(), savesLead ? clock.servicesLeadMs() : OptionalLong.empty());
            }
        }));
    }

    private boolean leadsPayments() {
        return view.replicas().values().stream().anyMatch(each -> each.leading() && each.shard() != Shard.DIRECTORY_ID);
    }

    /** For a host that warms the code up beside the node. It must stop when this is no longer under way, and end this when it has done. */
    public WarmUp beginWarmUp() {
        warmUp.begin(reactors.getFirst().loop().nowMs(), view.hasPlacement());
        return warmUp;
    }

    private void checkDisk() {
        boolean isShort = storage.isNearlyFull();
        membership.noteOwnDisk(isShort);
        if (isShort) {
            view.health().fail(DISK_CHECK, "this node's disk is nearly full");
        } else {
            view.health().pass(DISK_CHECK);
        }
    }

    private void place() {
        lineage.onPlacement();
        if (isFounded()) {
            clock.onFounded();
        }
        Set<Integer> onDisk = storage.unopened();
        for (Shard shard : view.placement().shards()) {
            if (!reactorOfShard.containsKey(shard.id())
                    && (shard.involves(self.name()) || onDisk.contains(shard.id()))) {
                reactorOfShard.put(shard.id(), isAsFounded(shard) ? agreedReactor(shard) : emptiestReactor(shard));
            }
        }
        reactorOfShard.forEach((shard, reactor) ->
                reactors.get(reactor).loop().execute(() -> replicas.get(reactor).place(shard)));
    }

    private static boolean isAsFounded(Shard shard) {
        return shard.move() == null && shard.assignments().stream().allMatch(assignment -> assignment.epoch() == 1);
    }

    /** Deals out the shards of each preferred leader in turn. Like nodes agree on it, so their messages change no reactors. */
    private int agreedReactor(Shard shard) {
        String leader = shard.assignments().get(shard.preferred()).node();
        long before = view.placement().shards().subList(0, shard.id()).stream()
                .filter(other -> other.id() != Shard.DIRECTORY_ID
                        && other.assignments().get(other.preferred()).node().equals(leader))
                .count();
        return Math.floorMod(before + leader.hashCode(), roles.pairs());
    }

    /** Leaders cost far more than followers, so those of each kind are spread first. */
    private int emptiestReactor(Shard shard) {
        long[] cost = new long[roles.pairs()];
        reactorOfShard.forEach((id, reactor) -> {
            Shard other = view.placement().shard(id);
            if (other.involves(self.name()) && id != Shard.DIRECTORY_ID) {
                boolean sameKind = other.kind().equals(shard.kind());
                cost[reactor] +=
                        1 + (sameKind ? 1L << 16 : 0) + (sameKind && rank(other) == rank(shard) ? 1L << 32 : 0);
            }
        });
        return IntStream.range(0, cost.length)
                .boxed()
                .min(Comparator.comparingLong(reactor -> cost[reactor]))
                .orElseThrow();
    }

    private int rank(Shard shard) {
        return Succession.of(view.placement(), shard.id()).indexOf(shard.replicaIdOf(self.name()));
    }

    private void send(int reactor, String address, byte[] packet) {
        if (address.equals(self.address())) {
            receive(address, packet);
        } else if (lineage.allows(address)) {
            network.send(reactor, address, packet);
        }
    }

    /** Takes a packet from the network, on any thread. */
    public void receive(String from, byte[] packet) {
        try {
            sort(from, packet);
        } catch (MalformedException wrong) {
            Malformed.dropped("a packet from " + from, wrong);
        }
    }

    /** Takes a hint that the peer has died, on any thread. */
    public void onConnectionClosed(String address) {
        reactors.forEach(reactor -> reactor.loop().execute(() -> {
            replicas.get(reactor.index()).onConnectionClosed(address);
            if (view.hasPlacement()) {
                reactor.router().onConnectionClosed(address);
            }
        }));
    }

    private void sort(String from, byte[] packet) {
        Decoder in = new Decoder(packet);
        long theirs = in.number();
        long ours = storage.clusterId();
        if (theirs != View.NO_CLUSTER && ours != View.NO_CLUSTER && theirs != ours) {
            if (turnedAway.add(from)) {
                LOG.warn("the node at {} belongs to another cluster, and is turned away", from);
            }
            return;
        }
        boolean bothPlaced = theirs != View.NO_CLUSTER && view.hasPlacement();
        List<List<Message>> byReactor =
                reactors.stream().<List<Message>>map(_ -> new ArrayList<>()).toList();
        while (in.remaining() > 0) {
            Message message = Message.read(in);
            if (message.type() == Message.Type.LINEAGE
                    || ((bothPlaced || message.type() == Message.Type.GOSSIP) && lineage.allows(from))) {
                byReactor.get(reactorOf(message)).add(message);
            }
        }
        for (Reactor reactor : reactors) {
            List<Message> messages = byReactor.get(reactor.index());
            if (!messages.isEmpty()) {
                Inbox inbox = inboxes.get(reactor.index());
                reactor.loop().execute(() -> inbox.accept(from, messages));
            }
        }
    }

    private boolean mayTalkTo(String address) {
        return lineage.allows(address);
    }

    private void receiveRelayed(String sender, Message message) {
        int reactor = reactorOf(message);
        reactors.get(reactor).loop().execute(() -> inboxes.get(reactor).accept(sender, List.of(message)));
    }

    private int reactorOf(Message message) {
        return switch (message.type()) {
            case GOSSIP, SCATTER_GATHER, LINEAGE -> 0;
            case ANSWER, RELAY -> message.target() % reactors.size();
            case WRITE, READ, FETCH, PEER -> reactorOfShard.getOrDefault(message.target(), 0);
        };
    }

    /** The observer sees each message on its reactor, just before it is delivered. It must be set before {@link #start}. */
    public void observeMessages(Consumer<Message> observer) {
        messageObserver = observer;
    }

    /** Tells it the CPU time of its whole process, with the compilers. It must be set before {@link #start}. */
    public void meterProcessBy(LongSupplier cpuUs) {
        slowness.meterProcessBy(cpuUs);
    }

    /** Lets a test watch the shards' state machines. It must be set before {@link #start}. */
    public void wrapStateMachines(UnaryOperator<StateMachine.Factory> watcher) {
        wrapper = watcher;
    }

    private void deliver(Reactor reactor, String from, Message message) {
        messageObserver.accept(message);
        if (message.type() == Message.Type.PEER && !clock.isChecked()) {
            // The sender, at least, is there to tell the time.
            reactors.getFirst().loop().execute(() -> membership.ping(from));
            // Taking no part in consensus keeps it from leading. The directory dates nothing, and may be needed to
            // find the nodes that make a majority.
            if (message.target() != Shard.DIRECTORY_ID || !clock.isOverdue()) {
                return;
            }
        }
        if (message.target() == Shard.DIRECTORY_ID && message.type() == Message.Type.READ) {
            heartbeatBatchers
                    .get(reactor.index())
                    .deliver(() -> replicas.get(reactor.index()).deliver(from, message));
            return;
        }
        switch (message.type()) {
            case GOSSIP -> membership.receive(from, message.body());
            case LINEAGE -> lineage.receive(from, message.body());
            case SCATTER_GATHER -> scatterGather.receive(from, message.body());
            case RELAY -> relays.get(reactor.index()).receive(from, message);
            case ANSWER -> reactor.router().onAnswer(from, message.body());
            case WRITE, READ, FETCH, PEER -> replicas.get(reactor.index()).deliver(from, message);
        }
    }

    /** Why this node shouldn't be sent requests, or empty if it should. */
    public String whyNotReady() {
        if (!view.hasPlacement() && storage.clusterId() != View.NO_CLUSTER && !turnedAway.isEmpty()) {
            return "this node's data folder holds shards of another cluster; give it its own folder, or an empty one";
        }
        if (!clock.whyUnchecked().isEmpty()) {
            return clock.whyUnchecked();
        }
        return lineage.whyRefused().isEmpty() ? readiness.whyNot() : lineage.whyRefused();
    }

    /** The oldest build that this node talks to. */
    public FeatureLevel requiredLevel() {
        return view.hasPlacement() ? view.placement().level().required() : FeatureLevel.V0_2;
    }

    /** Clients are served only from then on. */
    public boolean isFounded() {
        return view.hasPlacement() && view.placement().isFounded();
    }

    /** See {@link Membership#found}. */
    public String found(Founding founding) {
        return membership.found(founding);
    }

    /** Starts handing its shards over, and having their silent replicas taken out. Returns whether the node may stop. */
    public boolean leave() {
        departure.begin();
        return view.replicas().values().stream().noneMatch(departure::waitsFor);
    }

    /** Whether, since the last call, a busy shard has been kept here so that its successor gets one at a time. */
    public boolean hasPacedLeaving() {
        return departure.takeHeldBack();
    }

    /** Null if this node has no loaded replica of the shard. The replica's reactor must not run meanwhile. */
    public @Nullable Inspection inspect(int shard) {
        return replicas.get(reactorOfShard.getOrDefault(shard, 0)).inspect(shard);
    }

    /** See {@link Replicas#applyLagMs}. Called on that reactor. */
    public long applyLagMs(Reactor reactor) {
        return replicas.get(reactor.index()).applyLagMs();
    }

    public Member self() {
        return self;
    }

    public ClusterClock clock() {
        return clock;
    }

    public ArchiveControl archive() {
        return archive;
    }

    public SegmentReader segments() {
        return segments;
    }

    public DiskBudget diskBudget() {
        return storage.budget();
    }

    public FilterMemory filters() {
        return storage.filters();
    }

    public DamageCounts damage() {
        return storage.damage();
    }

    public ForcedStart forcedStart() {
        return shared.lossConsent().forcedStart();
    }

    public ScatterGather scatterGather() {
        return scatterGather;
    }

    /** A thread that runs tasks in order, behind the reactors. */
    public Executor newWorker() {
        return workers.get();
    }

    public Disk disk() {
        return disk;
    }

    public SettingsReach settingsReach() {
        return membership.reach();
    }

    public View view() {
        return view;
    }

    public List<Reactor> reactors() {
        return Collections.unmodifiableList(reactors);
    }
}
