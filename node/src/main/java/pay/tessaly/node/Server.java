package pay.tessaly.node;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Api;
import pay.tessaly.api.Route;
import pay.tessaly.api.operations.LossPause;
import pay.tessaly.api.payments.ResentPayments;
import pay.tessaly.backoffice.events.Receiver;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.engine.admission.GatewayCapacity;
import pay.tessaly.engine.gateway.CallTimeouts;
import pay.tessaly.engine.gateway.GatewayScheduler;
import pay.tessaly.engine.gateway.GatewaySettings;
import pay.tessaly.engine.gateway.GatewayTime;
import pay.tessaly.engine.gateway.GatewayWatch;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.HttpSettlements;
import pay.tessaly.engine.gateway.ProfileInForce;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.engine.leader.ShardContext;
import pay.tessaly.engine.metrics.NodeMeters;
import pay.tessaly.engine.part.ShardLeader;
import pay.tessaly.engine.part.ShardMachine;
import pay.tessaly.engine.query.JournalCaptures;
import pay.tessaly.engine.recovery.Standby;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Handler;
import pay.tessaly.money.part.ShardState;

/** One node of Tessaly Pay, apart from its sockets and files: the cluster member, its shards' services, and the API. */
public final class Server {
    private final ServerConfig config;
    private final IntFunction<List<HttpGateway.Endpoint>> endpoints;
    private final Map<Integer, GatewayScheduler> desks = new ConcurrentHashMap<>();
    private final Map<Integer, List<Settlements>> feeds = new ConcurrentHashMap<>();
    private final Receiver.Factory receivers;
    private final Executor feedSorter;
    private final AtomicInteger lastAnswers = new AtomicInteger();
    private final Semaphore verifying = new Semaphore(1);
    private final GatewayCapacity gatewayCapacity;
    private final NodeMeters meters;
    private final Node node;
    private final @Nullable GatewayWatch watch;
    private final Api api;
    private final List<Route> routes;

    /** @param endpoints gives each reactor its own clients for the gateway's addresses */
    public Server(
            ServerConfig config,
            Host host,
            IntFunction<List<HttpGateway.Endpoint>> endpoints,
            Receiver.Factory receivers) {
        this(config, host, endpoints, receivers, List.of());
    }

    /** @param sandbox the routes that only the nodes of {@code tpay up} have */
    public Server(
            ServerConfig config,
            Host host,
            IntFunction<List<HttpGateway.Endpoint>> endpoints,
            Receiver.Factory receivers,
            List<Route> sandbox) {
        this.config = config;
        this.endpoints = endpoints;
        this.receivers = receivers;
        feedSorter = host.workers().get();
        gatewayCapacity = new GatewayCapacity(host.loops().getFirst().nowMs());
        meters = new NodeMeters(host);
        node = new Node(config.node(), host, ShardKinds.SPLITTABLE, this::stateMachine);
        String self = config.node().self().name();
        watch = config.node().clusterSettings() instanceof GatewaySettings clusterSettings
                ? new GatewayWatch(
                                clusterSettings,
                                node.reactors().getFirst(),
                                self,
                                endpoints.apply(0),
                                config.gatewayKey(),
                                new JournalCaptures(
                                        node.reactors().getFirst(),
                                        clusterSettings.addresses().size()))
                        .start()
                : null;
        new GatewayTime(host.loops().getFirst(), node.clock(), endpoints.apply(0), config.gatewayKey()).start();
        Reactor first = node.reactors().getFirst();
        first.loop().execute(() -> ProfileInForce.share(first, self, config.gatewayProfile()));
        new LossPause(
                        node.reactors().getFirst(),
                        node.settingsReach(),
                        config.node().lossConsent())
                .start();
        routes = Routes.of(
                config,
                node,
                meters,
                new ResentPayments(reactor -> schedulerOf(reactor.forLeaders()).gateway()),
                sandbox);
        api = new Api(node, config.adminKey(), routes);
    }

    private StateMachine stateMachine(Reactor reactor, Shard shard, ShardHistory history) {
        var feed = new ShardFeed(new References(reactor.view().placement().clusterName()));
        var site = new ShardContext(reactor, shard, history, schedulerOf(reactor), feed, lastAnswers);
        ShardState state = ShardStates.create(reactor.view().placement(), shard, history);
        List<Settlements> settlements = feeds.computeIfAbsent(reactor.index(), _ -> feedsOf(reactor));
        Receiver.Factory webhooks =
                (index, origin) -> new Guarded.Webhook(receivers.open(index, origin), reactor.bulkhead());
        var duties = new ShardDuties(site, state, config, verifying, settlements, feedSorter, webhooks);
        FeatureLevel floor = config.node().newestLevel().floor();
        return new ShardMachine(
                state,
                leader -> new ShardLeader(
                        shard.id(),
                        state,
                        leader,
                        duties,
                        floor,
                        () -> reactor.view().placement().featureLevel()));
    }

    /** Made on first use, since keys hold the cluster's name, which a new node has yet to learn. */
    private GatewayScheduler schedulerOf(Reactor reactor) {
        return desks.computeIfAbsent(reactor.index(), index -> {
            References references = new References(reactor.view().placement().clusterName());
            CallTimeouts timeouts = new CallTimeouts(reactor.loop());
            List<HttpGateway.Endpoint> gateways = endpointsOf(reactor);
            return new GatewayScheduler(
                    reactor.loop(),
                    new HttpGateway(
                            gateways,
                            config.gatewayKey(),
                            references,
                            timeouts,
                            new ProfileInForce(reactor, config.gatewayProfile())),
                    gateways.size(),
                    gatewayCapacity,
                    timeouts,
                    () -> GatewaySettings.agreedKeyTtlMs(
                            config.gatewayKeyTtlMs(), reactor.view().placement().settings()),
                    meters.of(reactor));
        });
    }

    private List<HttpGateway.Endpoint> endpointsOf(Reactor reactor) {
        List<HttpGateway.Endpoint> fresh = endpoints.apply(reactor.index()).stream()
                .map(endpoint -> Standby.guard(reactor, new Guarded.Gateway(endpoint, reactor.bulkhead())))
                .toList();
        return watch == null
                ? fresh
                : IntStream.range(0, fresh.size())
                        .mapToObj(place -> watch.guard(place, reactor, fresh.get(place)))
                        .toList();
    }

    /** Feeds have clients of their own, so that a large page never holds up a payment's call. */
    private List<Settlements> feedsOf(Reactor reactor) {
        return endpointsOf(reactor).stream()
                .<Settlements>map(endpoint -> new HttpSettlements(
                        endpoint, config.gatewayKey(), reactor.loop()::schedule, feedSorter, reactor.loop()))
                .toList();
    }

    /** Whether a refund or payout of a shard that it has handed over is still under way. If it stops now, that call is left in doubt. */
    public boolean awaitsGateway() {
        return lastAnswers.get() > 0;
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
