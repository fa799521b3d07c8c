package pay.tessaly.server;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.http.Handler;
import pay.tessaly.money.reconcile.Books;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.server.admission.GatewayCapacity;
import pay.tessaly.server.annex.Annex;
import pay.tessaly.server.api.Api;
import pay.tessaly.server.api.Route;
import pay.tessaly.server.backup.ResentTransfers;
import pay.tessaly.server.events.EventAnnex;
import pay.tessaly.server.events.Receiver;
import pay.tessaly.server.gateway.CallTimeouts;
import pay.tessaly.server.gateway.GatewayScheduler;
import pay.tessaly.server.gateway.GatewayTerms;
import pay.tessaly.server.gateway.GatewayWatch;
import pay.tessaly.server.gateway.HttpGateway;
import pay.tessaly.server.gateway.HttpSettlements;
import pay.tessaly.server.gateway.References;
import pay.tessaly.server.gateway.Settlements;
import pay.tessaly.server.metrics.NodeMeters;
import pay.tessaly.server.reconcile.ReconcileAnnex;
import pay.tessaly.server.recovery.Standby;
import pay.tessaly.server.shard.Kinds;

/** One node of Tessaly Pay, apart from its sockets and files: the cluster member, its shards' services, and the API. */
public final class Server {
    private final ServerConfig config;
    private final IntFunction<List<HttpGateway.Endpoint>> endpoints;
    private final Map<Integer, GatewayScheduler> desks = new ConcurrentHashMap<>();
    private final Map<Integer, List<Settlements>> feeds = new ConcurrentHashMap<>();
    private final Receiver.Factory receivers;
    private final Executor feedSorter;
    private final Semaphore verifying = new Semaphore(1);
    private final GatewayCapacity gatewayCapacity;
    private final NodeMeters meters;
    private final Node node;
    private final @Nullable GatewayWatch watch;
    private final Api api;
    private final List<Route> routes;

    /** @param endpoints gives each lane its own clients for the gateway's addresses */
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
        node = new Node(
                config.node(),
                host,
                (lane, shard, archive) -> Kinds.create(
                        lane, shard, archive, deskOf(lane), verifying, books -> annexes(lane, shard, archive, books)));
        watch = config.node().terms() instanceof GatewayTerms terms
                ? new GatewayWatch(terms, node.lanes().getFirst(), endpoints.apply(0), config.gatewayKey()).start()
                : null;
        routes = Routes.of(
                config, node, meters, new ResentTransfers(lane -> deskOf(lane).gateway()), sandbox);
        api = new Api(node, config.adminKey(), routes);
    }

    /** Made on first use, since keys hold the cluster's name, which a new node has yet to learn. */
    private GatewayScheduler deskOf(Lane lane) {
        return desks.computeIfAbsent(lane.index(), index -> {
            References references = new References(lane.view().placement().clusterName());
            CallTimeouts timeouts = new CallTimeouts(lane.loop());
            return new GatewayScheduler(
                    lane.loop(),
                    new HttpGateway(endpointsOf(lane), config.gatewayKey(), references, timeouts),
                    gatewayCapacity,
                    timeouts,
                    () -> GatewayTerms.agreedKeyTtlMs(
                            config.gatewayKeyTtlMs(), lane.view().placement().settings()),
                    meters.of(lane));
        });
    }

    /** Feeds have clients of their own, so that a large page never holds up a payment's call. */
    private List<Annex> annexes(Lane lane, Shard shard, Archive archive, Books books) {
        List<Settlements> settlements = feeds.computeIfAbsent(lane.index(), _ -> feedsAt(endpointsOf(lane)));
        return List.of(
                new ReconcileAnnex(
                        lane,
                        shard,
                        archive,
                        new Reconciliation(shard.id(), archive, books),
                        settlements,
                        feedSorter,
                        meters.of(lane)),
                new EventAnnex(lane, shard, archive, config.seal(), receivers));
    }

    private List<HttpGateway.Endpoint> endpointsOf(Lane lane) {
        List<HttpGateway.Endpoint> fresh = endpoints.apply(lane.index()).stream()
                .map(endpoint -> Standby.guard(lane, endpoint))
                .toList();
        return watch == null
                ? fresh
                : IntStream.range(0, fresh.size())
                        .mapToObj(place -> watch.guard(place, lane, fresh.get(place)))
                        .toList();
    }

    private List<Settlements> feedsAt(List<HttpGateway.Endpoint> gateways) {
        return gateways.stream()
                .<Settlements>map(endpoint -> new HttpSettlements(endpoint, config.gatewayKey()))
                .toList();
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

    /** The API, for requests that arrive on this lane. */
    public Handler handler(int lane) {
        return api.on(node.lanes().get(lane), meters.lanes().get(lane), config.accessLog());
    }
}
