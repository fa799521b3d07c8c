package pay.tessaly.simulation.world;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.backoffice.events.Receiver;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Succession;
import pay.tessaly.cluster.route.View;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Handler;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Everything that one run has. */
public final class World {
    private static final int SEEDS = 3;
    private static final long FOUNDING_MS = 60_000;

    private final Timeline time;
    private final Shape shape;
    private final Wires wires;
    private final List<CardGateway> gateways = new ArrayList<>();
    private final CardGateway gateway;
    private final MemoryStore store;
    private final MemoryStore otherStore;
    private final Client client;
    private final List<Machine> machines = new ArrayList<>();
    private final Map<String, Machine> byName = new HashMap<>();
    private final Map<String, Machine> byAddress = new HashMap<>();
    private final Map<Machine, Machine> keptConnections = new HashMap<>();
    private Handler webhooks = (_, respond) -> respond.accept(Response.NO_ANSWER);
    private final FeatureLevel build;
    private boolean healed;
    private boolean hasOperator = true;
    private boolean watchesGateway;
    private boolean hasNewAccounts;
    private @Nullable GatewayProfile gatewayProfile;
    private int accounts;
    private int foundingGateways = 1;
    private final Map<String, Long> heapBytes = new HashMap<>();
    private int keyHashBits = NodeConfig.KEY_HASH_BITS;

    public World(Timeline time, Shape shape) {
        this(time, shape, FeatureLevel.LATEST);
    }

    /** @param build the release that machines play until they are upgraded */
    public World(Timeline time, Shape shape, FeatureLevel build) {
        this.build = build;
        this.time = time;
        this.shape = shape;
        wires = new Wires(time);
        gateway = new CardGateway(this);
        gateways.add(gateway);
        store = new MemoryStore(time);
        otherStore = new MemoryStore(time);
        client = new Client(this);
    }

    /** Before the founding: the histories' keys share 32 hashes. */
    public void makeKeysCollide() {
        keyHashBits = 5;
    }

    /** From the node's next start on. */
    public void setHeapBytes(String node, long bytes) {
        heapBytes.put(node, bytes);
    }

    long heapBytes(String node) {
        return heapBytes.getOrDefault(node, 2200L << 20);
    }

    int keyHashBits() {
        return keyHashBits;
    }

    /** For a test that may have staged its gateway: {@code init} doesn't look there for an earlier cluster. */
    public void found() {
        found(true);
    }

    /** Starts the first machines, runs {@code init}, and waits until all are ready. */
    public void found(boolean ignoresEarlierCluster) {
        IntStream.range(0, shape.nodes()).forEach(_ -> addMachine());
        machines.forEach(Machine::start);
        String founding = "{\"nodes\": " + shape.nodes()
                + ", \"replicas\": " + shape.replicas()
                + ", \"directory_replicas\": " + shape.directoryReplicas()
                + (shape.checkoutShards() == 0 ? "" : ", \"checkout_shards\": " + shape.checkoutShards())
                + (shape.ledgerShards() == 0 ? "" : ", \"ledger_shards\": " + shape.ledgerShards())
                + (ignoresEarlierCluster ? ", \"ignore_earlier_cluster\": true}" : "}");
        time.passMs(50);
        Reply reply = client.await("POST", "/v1/cluster/init", founding);
        Violation.unless(reply.isSuccess(), "init failed: %s", reply);
        Violation.unless(time.passUntil(this::isReady, FOUNDING_MS), "the new cluster isn't ready: %s", this);
    }

    /** For every machine that is added from now on. */
    public void declare(GatewayProfile profile) {
        gatewayProfile = profile;
        gateways.forEach(each -> each.state("{\"closes_keys\": %s}".formatted(closesKeys())));
    }

    boolean declaresClosing() {
        return gatewayProfile != null && gatewayProfile.has(GatewayProfile.Feature.CLOSES_KEYS);
    }

    int nextAccount() {
        return ++accounts;
    }

    /** From their next start, nodes check and try out even a single gateway, as real ones do. */
    public void watchGateway() {
        watchesGateway = true;
    }

    boolean watchesGateways() {
        return watchesGateway || gateways.size() > 1;
    }

    /** For a script that settles stuck payments itself. */
    public void sendOperatorAway() {
        hasOperator = false;
    }

    public boolean hasOperator() {
        return hasOperator;
    }

    public boolean closesKeys() {
        return gatewayProfile == null ? gateway.showsClosing() : gatewayProfile.has(GatewayProfile.Feature.CLOSES_KEYS);
    }

    /** A machine in the next zone. It joins when it is started. */
    public Machine addMachine() {
        return addMachine(shape.zones() == 0 ? "" : "zone" + machines.size() % shape.zones(), ShardKinds.ALL);
    }

    public Machine addMachine(String zone, List<String> roles) {
        String name = "n" + machines.size();
        Machine machine =
                add(new Member(name, address(name), zone, roles, shape.reactors(), Member.State.ACTIVE), name);
        byName.put(name, machine);
        return machine;
    }

    private Machine add(Member member, String label) {
        Machine machine = new Machine(this, member, label);
        machine.declare(gatewayProfile);
        machines.add(machine);
        byAddress.put(machine.address(), machine);
        return machine;
    }

    /** A second machine with this one's name. If it takes the address too, some peers keep their connections to the old one. */
    public Machine addNamesake(Machine old, boolean takesAddress) {
        if (takesAddress) {
            machines().stream().filter(_ -> time.chance(0.5)).forEach(peer -> keptConnections.put(peer, old));
        }
        return add(takesAddress ? old.member() : old.member().at("second-" + old.address()), old.name() + "-new");
    }

    public void leaveNameTo(Machine winner, Machine loser) {
        loser.retire();
        keptConnections.clear();
        byName.put(winner.name(), winner);
        byAddress.put(winner.address(), winner);
    }

    private static String address(String name) {
        return name + ":7000";
    }

    /** As an operator would, it names machines that are still in service. */
    List<String> seeds() {
        return machines().stream().limit(SEEDS).map(Machine::address).toList();
    }

    /** Its old one then leads nowhere. The machine must be down. */
    public void giveNewAddress(Machine machine) {
        byAddress.remove(machine.address());
        machine.setAddress("new-" + machine.address());
        byAddress.put(machine.address(), machine);
    }

    /** Both machines must be down. */
    public void swapAddresses(Machine one, Machine other) {
        String address = one.address();
        one.setAddress(other.address());
        other.setAddress(address);
        byAddress.put(one.address(), one);
        byAddress.put(other.address(), other);
    }

    Optional<Machine> machineAt(String address, Machine sender) {
        Machine kept = keptConnections.get(sender);
        return Optional.ofNullable(kept != null && kept.address().equals(address) ? kept : byAddress.get(address));
    }

    /** Whether each shard is led by its preferred node. After the founding that can take seconds. */
    public boolean areLeadersInPlace() {
        return placement().orElseThrow().shards().stream()
                .allMatch(shard -> machine(shard.node(shard.preferred())).leads(shard.id()));
    }

    public void awaitLeadersInPlace() {
        Violation.unless(time.passUntil(this::areLeadersInPlace, 30_000), "the leaders aren't in place: %s", this);
    }

    /** The hosts of a shard, in the order in which they stand for election. */
    public List<Machine> succession(Shard shard) {
        return Succession.of(placement().orElseThrow(), shard.id()).stream()
                .map(replicaId -> machine(shard.node(replicaId)))
                .toList();
    }

    public Machine machine(String name) {
        return requireNonNull(byName.get(name));
    }

    /** All that aren't retired, up or not. */
    public List<Machine> machines() {
        return machines.stream().filter(machine -> !machine.isRetired()).toList();
    }

    public Machine anyMachine() {
        Machine machine = time.any(machines);
        return machine.isRetired() ? anyMachine() : machine;
    }

    public boolean isReady() {
        return machines().stream()
                .allMatch(machine -> machine.isUp()
                        && machine.node().whyNotReady().isEmpty()
                        && knowsEveryLeader(machine.node().view()));
    }

    private static boolean knowsEveryLeader(View view) {
        return view.placement().shards().stream()
                .allMatch(shard ->
                        shard.id() == Shard.DIRECTORY_ID || view.liveLeader(shard.id()) != Shard.NO_REPLICA_ID);
    }

    /** The newest that a running node follows, if any does. */
    public Optional<Placement> placement() {
        return machines().stream()
                .filter(machine -> machine.isUp() && machine.node().view().hasPlacement())
                .map(machine -> machine.node().view().placement())
                .max(Comparator.comparingLong(Placement::version));
    }

    /** An HTTP call. It is answered exactly once, if need be with {@link Response#NO_ANSWER}. */
    void exchange(Handler server, Request request, long timeoutMs, Consumer<Response> then) {
        ArrayDeque<Consumer<Response>> waiting = new ArrayDeque<>(List.of(then));
        Consumer<Response> finish = response -> {
            if (!waiting.isEmpty()) {
                waiting.remove().accept(response);
            }
        };
        time.afterMs(timeoutMs, () -> finish.accept(Response.NO_ANSWER));
        time.afterUs(
                wires.latencyUs(),
                () -> server.handle(
                        request, response -> time.afterUs(wires.latencyUs(), () -> finish.accept(response))));
    }

    /** Gets the requests to every webhook. */
    public void receiveWebhooks(Handler handler) {
        webhooks = handler;
    }

    Receiver receiver(Loop loop) {
        return new Receiver() {
            @Override
            public void send(Request request, long timeoutMs, Consumer<Response> then) {
                exchange(webhooks, request, timeoutMs, response -> loop.execute(() -> then.accept(response)));
            }

            @Override
            public void close() {}
        };
    }

    /** Whether clients still start new work, and faults are still drawn. */
    public boolean isFaulty() {
        return !healed;
    }

    public void endFaultyTime() {
        healed = true;
    }

    public Timeline time() {
        return time;
    }

    public FeatureLevel build() {
        return build;
    }

    public Shape shape() {
        return shape;
    }

    public Wires wires() {
        return wires;
    }

    /** The only one that the usual checks and faults know of. */
    public CardGateway gateway() {
        return gateway;
    }

    public List<CardGateway> gateways() {
        return gateways;
    }

    /** Only before the founding. */
    public void addGateway() {
        foundingGateways++;
        gateways.add(new CardGateway(this));
    }

    /** Only before the founding. It numbers its operations as the first does. */
    public void addAlikeGateway() {
        foundingGateways++;
        gateways.add(new CardGateway(this, gateway().salt));
    }

    /** Only before the founding. It comes before {@link #gateway} in the nodes' flags. */
    public void addGatewayInFront() {
        foundingGateways++;
        gateways.addFirst(new CardGateway(this));
    }

    /** For data that another world has stored. Its nodes take these gateways for their own, as those of {@code tpay up} do. */
    public void acceptNewAccounts() {
        hasNewAccounts = true;
    }

    boolean hasNewAccounts() {
        return hasNewAccounts;
    }

    /** One that no node's flag names, for a scenario to add. It comes after all that do. */
    public void addSpareGateway() {
        gateways.add(new CardGateway(this));
    }

    public int foundingGateways() {
        return foundingGateways;
    }

    public MemoryStore store() {
        return store;
    }

    public MemoryStore storeAt(String url) {
        return url.equals(MemoryStore.OTHER_URL) ? otherStore : store;
    }

    public ObjectStore openStore(String url, String client, Executor worker) {
        ObjectStore whole = storeAt(url).open(client, worker);
        return url.equals(MemoryStore.SPARE_URL) ? new StorePart(whole, "second/") : whole;
    }

    public Client client() {
        return client;
    }

    /** The state of every replica. */
    @Override
    public String toString() {
        return machines().stream()
                .limit(10)
                .map(machine -> "\n  " + machine + ": "
                        + (machine.isUp() ? machine.node().view().replicas().values() : "down"))
                .collect(Collectors.joining());
    }
}
