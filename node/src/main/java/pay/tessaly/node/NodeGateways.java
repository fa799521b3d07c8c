package pay.tessaly.node;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.BudgetLease;
import pay.tessaly.engine.admission.Budgets;
import pay.tessaly.engine.connector.NodeConnector;
import pay.tessaly.engine.connector.ProviderLine;
import pay.tessaly.engine.gateway.CallTimeouts;
import pay.tessaly.engine.gateway.GatewayAccounts;
import pay.tessaly.engine.gateway.GatewayFlags;
import pay.tessaly.engine.gateway.GatewayHealth;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.GatewayScheduler;
import pay.tessaly.engine.gateway.GatewaySettings;
import pay.tessaly.engine.gateway.GatewayTime;
import pay.tessaly.engine.gateway.GatewayWatch;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.HttpSettlements;
import pay.tessaly.engine.gateway.ProfileInForce;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.gateway.TermsInForce;
import pay.tessaly.engine.legacy.RecordedIdentity;
import pay.tessaly.engine.metrics.NodeMeters;
import pay.tessaly.engine.recovery.Era;
import pay.tessaly.engine.recovery.Standby;

/** Puts together what one node needs for its gateways: for each a budget and a health, and for each reactor its clients. */
final class NodeGateways {
    private static final BudgetLease UNDECLARED = BudgetLease.declared(0, 0, 0, 1);
    private static final Function<Placement, List<BudgetLease>> DECLARED = NodeGateways::declaredIn;

    private final GatewayLinks links;
    private final @Nullable NodeConnector connector;
    private final Node node;
    private final NodeMeters meters;
    private final Executor feedSorter;
    private final GatewayTime time;
    private final @Nullable GatewayWatch watch;
    private final Map<Integer, Gateways> byReactor = new ConcurrentHashMap<>();
    private final Map<Integer, List<Settlements>> feedsByReactor = new ConcurrentHashMap<>();
    private final Budgets budgets;
    private final Map<Integer, GatewayHealth> healths = new ConcurrentHashMap<>();

    NodeGateways(ServerConfig config, GatewayLinks.Dialer dialer, Node node, NodeMeters meters, Executor feedSorter) {
        this.node = node;
        this.meters = meters;
        this.feedSorter = feedSorter;
        GatewayFlags flags = config.gateways();
        boolean mayStartEmpty = config.node().clusterSettings() instanceof GatewaySettings of && of.mayStartEmpty();
        NodeConnector built = config.connector() == null
                ? null
                : new NodeConnector(config.connector(), dialer, node.reactors(), config.seal(), mayStartEmpty);
        connector = built;
        links = new GatewayLinks(
                flags,
                config.seal(),
                built == null ? dialer : (reactor, url) -> dialer.watch(reactor, built.dial(reactor, url)));
        Reactor first = node.reactors().getFirst();
        String self = config.node().self().name();
        budgets = new Budgets(first.loop(), first.view(), node.scatterGather(), self, this::declaredAt);
        node.scatterGather().offer(budgets);
        time = new GatewayTime(
                first.loop(),
                node.clock(),
                links.forEach(first, place -> links.to(place, first)),
                links.flags().key());
        watch = config.node().clusterSettings() instanceof GatewaySettings settings
                ? new GatewayWatch(settings, first, self, links, () -> on(first), RecordedIdentity::compare, time)
                : null;
        first.loop().execute(() -> ProfileInForce.share(first, self, flags.profile()));
    }

    private static List<BudgetLease> declaredIn(Placement placement) {
        var accounts = GatewayAccounts.of(placement);
        return GatewayRoster.of(placement).all().stream()
                .map(entry -> BudgetLease.declared(
                        accounts.rateOf(entry),
                        entry.rates().refunds(),
                        entry.rates().payouts(),
                        placement.members().size()))
                .toList();
    }

    private BudgetLease declaredAt(int place) {
        List<BudgetLease> all = node.view().newest().derive(DECLARED);
        return place < all.size() ? all.get(place) : UNDECLARED;
    }

    /** Must come before the node's own start. */
    void start() {
        if (watch != null) {
            watch.start();
        }
        time.start();
    }

    /** Null unless the node has a built-in connector. */
    @Nullable
    ProviderLine lineOn(Reactor reactor) {
        return connector == null ? null : connector.lineOn(reactor, links);
    }

    GatewayLinks links() {
        return links;
    }

    /** Made on first use, since keys hold the cluster's name, which a new node has yet to learn. */
    Gateways on(Reactor reactor) {
        return byReactor.computeIfAbsent(
                reactor.index(),
                _ -> new Gateways(
                        () -> GatewayRoster.of(reactor.view().newest()),
                        watch == null
                                ? null
                                : () -> GatewayAccounts.of(reactor.view().newest()),
                        place -> scheduler(place, reactor.forLeaders()),
                        sinceMs -> Era.mayHaveLostSince(reactor.view().placement(), sinceMs),
                        connector == null ? null : connector.calls()::canCapture,
                        meters.of(reactor)));
    }

    private GatewayScheduler scheduler(int place, Reactor reactor) {
        var terms = new TermsInForce(reactor, place, links.flags());
        var timeouts = new CallTimeouts(reactor.loop());
        var references = new References(reactor.view().placement().clusterName());
        return new GatewayScheduler(
                reactor.loop(),
                new HttpGateway(
                        guarded(place, reactor, links.to(place, reactor)),
                        links.flags().key(),
                        references,
                        timeouts,
                        terms::profile,
                        reactor.bulkhead()),
                place,
                budgets.at(place),
                healths.computeIfAbsent(place, _ -> new GatewayHealth()),
                timeouts,
                terms::keyTtlMs,
                meters.of(reactor));
    }

    private HttpGateway.Endpoint guarded(int place, Reactor reactor, HttpGateway.Endpoint link) {
        HttpGateway.Endpoint fresh = Standby.guard(reactor, link);
        return watch == null ? fresh : watch.guard(place, reactor, fresh);
    }

    private HttpGateway.Endpoint inTurn(int place, Reactor reactor) {
        HttpGateway.Endpoint link = links.to(place, reactor);
        if (connector != null) {
            // Its feed is the cluster's own log, so reading it costs the provider nothing.
            return link;
        }
        return (request, timeoutMs, then) ->
                budgets.at(place).enqueueAside(reactor.loop(), () -> link.send(request, timeoutMs, then));
    }

    /** Feeds have clients of their own, so that a large page never holds up a payment's call. The list grows with the roster. */
    List<Settlements> feedsOn(Reactor reactor) {
        return feedsByReactor.computeIfAbsent(
                reactor.index(),
                _ -> links.forEach(
                        reactor,
                        place -> new HttpSettlements(
                                guarded(
                                        place,
                                        reactor,
                                        new Guarded.Gateway(inTurn(place, reactor), reactor.bulkhead())),
                                links.flags().key(),
                                reactor.loop()::schedule,
                                feedSorter,
                                reactor.loop())));
    }
}
