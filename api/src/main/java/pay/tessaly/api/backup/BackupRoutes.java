package pay.tessaly.api.backup;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.AdminActs;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.UnfiledActs;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.replica.RemoteReplica;
import pay.tessaly.cluster.store.SegmentId;
import pay.tessaly.engine.backup.BackupBarrier;
import pay.tessaly.engine.backup.BarrierQuery;
import pay.tessaly.engine.backup.CutOrder;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.metrics.LastBackup;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.recovery.LaterGateways;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** The calls that {@code tpay backup} makes. Each answers with binary {@code data}, in base64, or with the bytes alone if {@code format=binary} asks for that. */
public final class BackupRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(BackupRoutes.class);

    /** Where a sync takes a second, an election with one split vote takes this long. */
    private static final long ELECTION_MS = 5000;

    private static final long LOOK_EVERY_MS = 100;

    private BackupRoutes() {}

    public static List<Route> all(UnfiledActs unfiled) {
        return List.of(
                new Route(
                        "POST",
                        "/v1/backup",
                        Route.Access.ADMIN,
                        exchange -> cutOnceLed(exchange, unfiled, ELECTION_MS)),
                new Route("PUT", "/v1/backup/last", Route.Access.ADMIN, BackupRoutes::noteLast),
                new Route("GET", "/v1/backup/{shard}/image", Route.Access.ADMIN, BackupRoutes::image),
                new Route("GET", "/v1/backup/{shard}/history", Route.Access.ADMIN, BackupRoutes::history),
                new Route("GET", "/v1/backup/{shard}/segments", Route.Access.ADMIN, BackupRoutes::segments),
                new Route("GET", "/v1/backup/{shard}/segment", Route.Access.ADMIN, BackupRoutes::segment));
    }

    /** On slow disks even a hand-over leaves a shard without a leader for seconds. */
    private static void cutOnceLed(Exchange exchange, UnfiledActs unfiled, long patienceMs) {
        if (exchange.placement().workingShards().stream()
                .allMatch(shard -> exchange.reactor().view().liveLeader(shard.id()) != Shard.NO_REPLICA_ID)) {
            cut(exchange, unfiled);
        } else if (patienceMs > 0) {
            exchange.reactor()
                    .loop()
                    .schedule(
                            LOOK_EVERY_MS,
                            () -> exchange.run(() -> cutOnceLed(exchange, unfiled, patienceMs - LOOK_EVERY_MS)));
        } else {
            throw Problem.unavailable("a shard has no leader");
        }
    }

    /** See {@link BackupBarrier} and {@link CutOrder}. */
    private static void cut(Exchange exchange, UnfiledActs unfiled) {
        Placement placement = exchange.placement();

        long id = exchange.reactor().loop().random().nextLong(Long.MAX_VALUE);
        Manifest manifest = new Manifest(exchange.reactor().loop().wallMs(), placement, new ArrayList<>());
        exchange.readAll(
                ShardKinds.CHECKOUT,
                new Instruction.Cut(new BarrierQuery(
                        BarrierQuery.Step.HOLD, 0, placement.workingShards().size())),
                holds -> {
                    Runnable done = () -> {
                        LOG.info("the key {} began a backup", exchange.keyName());
                        new AdminActs(exchange).record(unfiled, () -> answer(exchange, manifest.toBytes()));
                    };
                    ToLongFunction<Shard> ids = shard -> shard.kind().equals(ShardKinds.CHECKOUT)
                            ? holds.get(shard.index()).number()
                            : id;
                    take(exchange, CutOrder.of(placement).iterator(), ids, manifest, done);
                });
    }

    private static void take(
            Exchange exchange,
            Iterator<List<Shard>> groups,
            ToLongFunction<Shard> ids,
            Manifest manifest,
            Runnable done) {
        List<Shard> shards = groups.next();
        Runnable then = groups.hasNext() ? () -> take(exchange, groups, ids, manifest, done) : done;
        int expected = manifest.parts().size() + shards.size();
        for (Shard shard : shards) {
            long id = ids.applyAsLong(shard);
            exchange.read(shard, new Instruction.Cut(new BarrierQuery(BarrierQuery.Step.TAKE, id, 0)), answer -> {
                manifest.parts().add(new Manifest.Part(shard.id(), id, BackupBarrier.Taken.read(answer)));
                if (manifest.parts().size() == expected) {
                    then.run();
                }
            });
        }
    }

    /** Only the command knows that a backup was written to its end. */
    private static void noteLast(Exchange exchange) {
        Map<String, String> changes = new TreeMap<>(LastBackup.TAKEN_AT_MS.to(number(exchange, "taken_at_ms")));
        GatewayRoster roster = GatewayRoster.of(exchange.placement());
        if (exchange.target().whole("expects_gateways", 0, 1, 0) == 1) {
            changes.putAll(LaterGateways.FROM_NOW_ON);
        } else if (roster.count() > roster.founded()) {
            throw new Problem(
                    409, "backup_needed", "a gateway was added while this backup was being taken; take another");
        }
        new DirectoryWrites(exchange)
                .revise(LastBackup.TAKEN_AT_MS.name(), _ -> changes, () -> answer(exchange, new byte[0]));
    }

    private static void image(Exchange exchange) {
        var query = new BarrierQuery(
                BarrierQuery.Step.READ,
                number(exchange, "cut"),
                exchange.target().whole("from", 0, 999_999_999, 0));
        exchange.read(shard(exchange), new Instruction.Cut(query), piece -> answer(exchange, piece.rest()));
    }

    /** A history is the same on every replica, so any that has got far enough will do. */
    private static void history(Exchange exchange) {
        replica(exchange)
                .historyInTurn(
                        number(exchange, "from"),
                        records -> exchange.run(() -> {
                            if (records == null || records.length == 0) {
                                throw Problem.unavailable(
                                        Tiering.isUsed(exchange.placement())
                                                ? "the archive's store, which has the old history, doesn't answer, or this replica doesn't; see `tpay archive status`"
                                                : "this replica has no record there, or doesn't answer");
                            }
                            answer(exchange, records);
                        }));
    }

    private static void segments(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        Consumer<@Nullable List<SegmentId>> then =
                listed -> pass(exchange, listed == null ? null : out -> out.list(listed, SegmentId::write));
        if (exchange.target().whole("unsealed", 0, 1, 0) == 1) {
            replica(exchange).unsealedSegment(number(exchange, "from"), then);
        } else {
            replica(exchange).segments(number(exchange, "from"), then);
        }
    }

    private static void segment(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        String digest = String.valueOf(exchange.target().parameter("digest"));
        if (!digest.matches("[0-9a-f]{16}")) {
            throw Problem.invalid("digest", "must be 16 hexadecimal digits");
        }
        var id = new SegmentId(number(exchange, "from"), number(exchange, "to"), HexFormat.fromHexDigitsToLong(digest));
        replica(exchange)
                .segmentPiece(id, exchange.target().whole("offset", 0, 999_999_999, 0), piece -> pass(exchange, piece));
    }

    private static void pass(Exchange exchange, @Nullable Encodable fromReplica) {
        exchange.run(() -> {
            if (fromReplica == null) {
                throw Problem.unavailable("this replica doesn't answer");
            }
            answer(exchange, fromReplica.toBytes());
        });
    }

    private static RemoteReplica replica(Exchange exchange) {
        Shard shard = shard(exchange);
        int replicaId = exchange.target().whole("slot", 0, shard.replicas() - 1, 0);
        return new RemoteReplica(
                exchange.reactor().router(), shard.id(), exchange.placement().address(shard.id(), replicaId));
    }

    private static Shard shard(Exchange exchange) {
        String id = exchange.target().segment(3);
        if (!id.matches("[1-9][0-9]{0,8}")
                || Integer.parseInt(id) >= exchange.placement().shards().size()) {
            throw Problem.notFound("there is no such shard");
        }
        return exchange.placement().shard(Integer.parseInt(id));
    }

    private static long number(Exchange exchange, String name) {
        try {
            long number = Long.parseLong(String.valueOf(exchange.target().parameter(name)));
            if (number >= 0) {
                return number;
            }
        } catch (NumberFormatException _) {
            // Answered below.
        }
        throw Problem.invalid(name, "must be a whole number");
    }

    private static void answer(Exchange exchange, byte[] data) {
        if ("binary".equals(exchange.target().parameter("format"))) {
            exchange.respond(new Response(200, Headers.of("content-type", "application/octet-stream"), data));
        } else {
            exchange.json(200, json -> json.writeBinaryProperty("data", data));
        }
    }
}
