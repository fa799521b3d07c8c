package pay.tessaly.api.operations;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import pay.tessaly.api.ClusterInspector;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.UnfiledActs;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.directory.ClusterStatus;
import pay.tessaly.cluster.directory.Founding;
import pay.tessaly.cluster.health.HealthReport;
import pay.tessaly.cluster.placement.FaultTolerance;
import pay.tessaly.cluster.placement.LeaderZones;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.SilentZones;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.placement.Splits;
import pay.tessaly.engine.gateway.GatewayAccounts;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.shard.ShardKinds;

/** Founding the cluster, looking at it, and taking nodes out of it. */
public final class ClusterRoutes {
    private static final int MAX_NODES = 10_000;
    static final int MAX_SHARDS = 16_384;

    private final Node node;
    private final ClusterInspector inspector;
    private final EarlierClusters earlier;

    /** Whether this node has asked for the founding, and has yet to say that it happened. */
    private final AtomicBoolean asked = new AtomicBoolean();

    public ClusterRoutes(Node node, GatewayLinks links, UnfiledActs unfiled) {
        earlier = new EarlierClusters(node, links);
        this.node = node;
        inspector = new ClusterInspector(node, unfiled);
    }

    public List<Route> routes() {
        List<Route> routes = new ArrayList<>(new ArchiveRoutes(node.archive()).routes());
        routes.addAll(List.of(
                new Route("POST", "/v1/cluster/init", Route.Access.SETUP, this::init)
                        .judging("archive_url")
                        .that(Trait.SERVES_IN_STANDBY, Trait.NEEDS_NO_DIRECTORY),
                new Route("GET", "/v1/cluster", Route.Access.READ, this::status).that(Trait.NEEDS_NO_DIRECTORY),
                LeaderZoneRoutes.SET,
                LeaderZoneRoutes.CLEAR,
                new TimeRoute(node.clock()).route(),
                ShardCountRoutes.SET,
                ShardCountRoutes.CLEAR,
                new Route(
                                "POST",
                                "/v1/cluster/nodes/{name}/start-without",
                                Route.Access.ADMIN,
                                exchange -> inspector.startWithout(exchange, member(exchange)))
                        .judging("name")
                        .that(Trait.SERVES_IN_STANDBY, Trait.NEEDS_NO_DIRECTORY),
                new Route(
                                "PUT",
                                "/v1/cluster/nodes/{name}/drain",
                                Route.Access.ADMIN,
                                exchange -> setState(exchange, Member.State.DRAINING))
                        .judging("name"),
                new Route(
                                "DELETE",
                                "/v1/cluster/nodes/{name}/drain",
                                Route.Access.ADMIN,
                                exchange -> setState(exchange, Member.State.ACTIVE))
                        .judging("name"),
                new Route(
                                "DELETE",
                                "/v1/cluster/nodes/{name}",
                                Route.Access.ADMIN,
                                exchange -> setState(exchange, Member.State.REMOVED))
                        .judging("name")));
        return routes;
    }

    private void init(Exchange exchange) {
        Fields body = exchange.body(Set.of(
                "nodes",
                "replicas",
                "directory_replicas",
                "checkout_shards",
                "ledger_shards",
                "await_archive",
                "archive_url",
                "ignore_earlier_cluster"));
        String storeUrl = body.has("archive_url") ? ArchiveRoutes.addressIn(body, "archive_url") : "";
        int nodes = (int) body.whole("nodes", Shard.MIN_REPLICAS, MAX_NODES);
        int replicas = replicas(body, "replicas", Shard.MIN_REPLICAS, nodes);
        Founding founding = ShardKinds.founding(
                        nodes,
                        node.self().cores(),
                        new Founding.Replicas(
                                replicas,
                                replicas(body, "directory_replicas", Math.max(replicas, Shard.MIN_REPLICAS), nodes)),
                        (int) body.whole("checkout_shards", 1, MAX_SHARDS, 0),
                        (int) body.whole("ledger_shards", 1, MAX_SHARDS, 0))
                .awaitingArchive(body.flag("await_archive"));
        if (node.isFounded()) {
            exchange.json(
                    200,
                    json -> showTolerance(
                            exchange.placement(),
                            json.writeBooleanProperty("created", asked.getAndSet(false))
                                    .writeStringProperty(
                                            "cluster", exchange.placement().clusterName())));
        } else if (node.view().hasPlacement()) {
            String clock = node.clock().whyUnchecked();
            throw Problem.unavailable(clock.isEmpty() ? "the shards are electing their first leaders" : clock);
        } else if (body.flag("ignore_earlier_cluster")) {
            found(founding);
        } else {
            earlier.requireNone(exchange, storeUrl, () -> found(founding));
        }
    }

    private void found(Founding founding) {
        asked.set(true);
        throw Problem.unavailable(node.found(founding));
    }

    /** 0 if it is left to the cluster. */
    private static int replicas(Fields body, String field, int least, int nodes) {
        int replicas = (int) body.whole(field, least, Shard.MAX_REPLICAS, 0);
        if (replicas > nodes || (replicas > 0 && replicas % 2 == 0)) {
            throw Problem.invalid(field, "must be 3 or 5, and no more than nodes");
        }
        return replicas;
    }

    private static void showTolerance(Placement placement, JsonBuffer json) {
        FaultTolerance tolerance = FaultTolerance.of(placement);
        json.writeNumberProperty("replicas", placement.shards().getLast().replicas())
                .writeNumberProperty(
                        "directory_replicas",
                        placement.shard(Shard.DIRECTORY_ID).replicas())
                .writeObjectPropertyStart("survives")
                .writeNumberProperty("nodes", tolerance.nodes())
                .writeNumberProperty("zones", tolerance.zones())
                .writeEndObject();
    }

    private static void setState(Exchange exchange, Member.State state) {
        String name = member(exchange);
        new DirectoryWrites(exchange)
                .setState(
                        name,
                        state,
                        () -> exchange.json(
                                200,
                                json -> json.writeStringProperty("name", name)
                                        .writeStringProperty("state", Json.name(state))));
    }

    private static String member(Exchange exchange) {
        String name = exchange.id(4, "name");
        if (exchange.placement().member(name) == null) {
            throw Problem.notFound("the cluster has no such node");
        }
        return name;
    }

    private void status(Exchange exchange) {
        inspector.status(
                exchange,
                (status, fromDirectory) -> exchange.json(
                        200, json -> show(status, json.writeBooleanProperty("from_directory", fromDirectory))));
    }

    private static String stateAt(ClusterStatus status, String node, Shard shard) {
        List<ReplicaStatus> replicas = status.alive().get(node);
        return replicas == null
                ? "down"
                : Json.name(replicas.stream()
                        .filter(replica -> replica.shard() == shard.id())
                        .map(ReplicaStatus::state)
                        .findFirst()
                        .orElse(ReplicaStatus.State.LOADING));
    }

    private static void show(HealthReport health, JsonBuffer json) {
        Json.objects(
                json.writeBooleanProperty("impaired", health.impaired()),
                "failing_checks",
                health.failures(),
                failure -> json.writeStringProperty("check", failure.check())
                        .writeStringProperty("detail", failure.detail()));
    }

    private static void showLevel(Placement placement, JsonBuffer json) {
        FeatureLevel level = placement.featureLevel();
        json.writeStringProperty("feature_level", level.release());
        if (!level.atLeast(FeatureLevel.V0_7)) {
            json.writePOJOProperty(
                    "upgrade_awaits_gateways",
                    GatewayAccounts.of(placement).unbound().stream()
                            .map(GatewayEntry::name)
                            .toList());
        }
    }

    private static void show(ClusterStatus status, JsonBuffer json) {
        Placement placement = status.placement();
        int[] leaders = status.leaders();
        json.writeStringProperty("cluster", placement.clusterName())
                .writeNumberProperty("version", placement.version());
        showLevel(placement, json);
        showTolerance(placement, json);
        LeaderZoneRoutes.show(LeaderZones.of(placement), "leader_zone", json);
        json.writePOJOProperty("silent_zones", SilentZones.of(placement.members(), status.alive()::containsKey));
        Splits.fixedCount(placement, ShardKinds.CHECKOUT)
                .ifPresent(count -> json.writeNumberProperty("fixed_checkout_shards", count));
        Json.objects(
                json,
                "nodes",
                placement.members(),
                member -> show(
                        status.health().getOrDefault(member.name(), HealthReport.HEALTHY),
                        json.writeStringProperty("name", member.name())
                                .writeStringProperty("address", member.address())
                                .writeStringProperty("zone", member.zone())
                                .writePOJOProperty("roles", member.roles())
                                .writeNumberProperty("cores", member.cores())
                                .writeStringProperty("state", Json.name(member.state()))
                                .writeBooleanProperty("alive", status.alive().containsKey(member.name()))));
        Json.objects(json, "shards", placement.shards(), shard -> {
            List<String> nodes = shard.assignments().stream()
                    .map(Shard.ReplicaAssignment::node)
                    .toList();
            json.writeNumberProperty("id", shard.id())
                    .writeStringProperty("kind", shard.kind())
                    .writePOJOProperty("replicas", nodes);
            Json.optional(
                    json, "leader", leaders[shard.id()] == Shard.NO_REPLICA_ID ? "" : nodes.get(leaders[shard.id()]));
            json.writeStringProperty("preferred_leader", shard.node(shard.preferred()))
                    .writePOJOProperty(
                            "replica_states",
                            nodes.stream()
                                    .map(name -> stateAt(status, name, shard))
                                    .toList());
            Split split = placement.splits().thatMade(shard.id());
            if (split != null && split.stage() != Split.Stage.OWNING) {
                json.writeNumberProperty("splitting_from", split.parent());
            }
            Shard.Move move = shard.move();
            if (move != null) {
                json.writeObjectPropertyStart("move")
                        .writeStringProperty("from", move.from())
                        .writeStringProperty("to", move.to())
                        .writeStringProperty("state", stateAt(status, move.to(), shard))
                        .writeEndObject();
            }
        });
    }
}
