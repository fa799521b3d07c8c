package pay.tessaly.node;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import pay.tessaly.api.Api;
import pay.tessaly.api.Route;
import pay.tessaly.api.console.OverviewHistory;
import pay.tessaly.api.operations.LossPause;
import pay.tessaly.backoffice.events.Receiver;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.archive.control.CutPlan;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.engine.backup.BarrierQuery;
import pay.tessaly.engine.backup.CutOrder;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.KeyAges;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.engine.leader.ShardContext;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.NodeMeters;
import pay.tessaly.engine.part.ShardLeader;
import pay.tessaly.engine.part.ShardMachine;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Handler;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.money.pending.MissedFunds;

/** One node of Tessaly Pay, apart from its sockets and files: the cluster member, its shards' services, and the API. */
public final class Server {
    private final ServerConfig config;
    private final NodeGateways gateways;
    private final Receiver.Factory receivers;
    private final Executor feedSorter;
    private final AtomicInteger lastAnswers = new AtomicInteger();
    private final Semaphore verifying = new Semaphore(1);

    private final NodeMeters meters;
    private final OverviewHistory overviews;
    private final Node node;

    private final Api api;
    private final List<Route> routes;

    public Server(ServerConfig config, Host host, GatewayLinks.Dialer dialer, Receiver.Factory receivers) {
        this(config, host, dialer, receivers, List.of());
    }

    /** @param sandbox the routes that only the nodes of {@code tpay up} have */
    public Server(
            ServerConfig config,
            Host host,
            GatewayLinks.Dialer dialer,
            Receiver.Factory receivers,
            List<Route> sandbox) {
        this.config = config;
        this.receivers = receivers;
        feedSorter = host.workers().get();

        meters = new NodeMeters(host);
        node = new Node(config.node(), host, ShardKinds.SPLITTABLE, this::stateMachine, MissedFunds::between);
        node.archive()
                .cutBy(new CutPlan(
                        CutOrder::of,
                        (placement, ageMs) -> new Instruction.Cut(BarrierQuery.bookmark(placement, ageMs))));
        gateways = new NodeGateways(config, dialer, node, meters, feedSorter);
        gateways.start();
        new LossPause(
                        node.reactors().getFirst(),
                        node.settingsReach(),
                        config.node().lossConsent())
                .start();
        meters.reactors().getFirst().watch(new ArchiveMeters(node, host.loops().getFirst())::addTo);
        for (Reactor reactor : node.reactors()) {
            meters.of(reactor).watch(readings -> readings.add(Metric.FOLLOWER_LAG, node.applyLagMs(reactor)));
        }
        overviews = new OverviewHistory(node, meters);
        routes = Routes.of(config, node, meters, gateways, overviews, sandbox);
        api = new Api(node, config.adminKey(), config.seal(), routes);
    }

    private StateMachine stateMachine(Reactor reactor, Shard shard, ShardHistory history) {
        var feed = new ShardFeed(new References(reactor.view().placement().clusterName()));
        KeyAges keyAges = keyAges(reactor, shard);
        ShardState state = ShardStates.create(reactor.view().placement(), shard, history);
        var site = new ShardContext(reactor, shard, state.history(), gateways.on(reactor), feed, keyAges, lastAnswers);

        List<Settlements> settlements = gateways.feedsOn(reactor);
        Receiver.Factory webhooks =
                (index, origin) -> new Guarded.Webhook(receivers.open(index, origin), reactor.bulkhead());
        var duties = new ShardDuties(site, state, config, verifying, settlements, feedSorter, webhooks, gateways);
        FeatureLevel floor = config.node().newestLevel().floor();
        return new ShardMachine(
                state,
                keyAges,
                ShardStates::evictable,
                leader -> new ShardLeader(
                        shard.id(),
                        state,
                        leader,
                        duties,
                        floor,
                        () -> reactor.view().placement().featureLevel(),
                        () -> Tiering.mayBeUsed(reactor.view().newest())));
    }

    /** A ledger shard's calls are payouts, which are always looked up first, so its replicas ask nothing. */
    private static KeyAges keyAges(Reactor reactor, Shard shard) {
        return new KeyAges(reactor.loop(), then -> {
            if (shard.kind().equals(ShardKinds.CHECKOUT)) {
                reactor.router().read(shard.id(), new Instruction.DateCalls(), 0, then);
            }
        });
    }

    /** Whether a call of a shard that it has handed over is still under way. If it stops now, that call is left in doubt. */
    public boolean awaitsGateway() {
        return lastAnswers.get() > 0;
    }

    public OverviewHistory overviews() {
        return overviews;
    }

    public NodeMeters meters() {
        return meters;
    }

    public List<Route> routes() {
        return routes;
    }

    public Node node() {
        return node;
    }

    /** The API, for requests that arrive on this reactor. */
    public Handler handler(int reactor) {
        return api.on(node.reactors().get(reactor), meters.reactors().get(reactor), config.accessLog());
    }
}
