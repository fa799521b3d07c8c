package pay.tessaly.api.backup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.replica.RemoteReplica;
import pay.tessaly.engine.backup.BackupBarrier;
import pay.tessaly.engine.backup.BarrierQuery;
import pay.tessaly.engine.backup.Manifest;
import pay.tessaly.engine.metrics.LastBackup;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.shard.ShardKinds;

/** The calls that {@code tpay backup} makes. Each answers with binary {@code data}, in base64. */
public final class BackupRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(BackupRoutes.class);

    public static final List<Route> ALL = List.of(
            new Route("POST", "/v1/backup", Route.Access.ADMIN, BackupRoutes::cut),
            new Route("PUT", "/v1/backup/last", Route.Access.ADMIN, BackupRoutes::noteLast),
            new Route("GET", "/v1/backup/{shard}/image", Route.Access.ADMIN, BackupRoutes::image),
            new Route("GET", "/v1/backup/{shard}/history", Route.Access.ADMIN, BackupRoutes::history));

    private BackupRoutes() {}

    /** See {@link BackupBarrier} for the order. The first ledger shard gives the others their orders, so it must not be newer.
     * Nor may a child be newer than the parent that it copies from.
     */
    private static void cut(Exchange exchange) {
        Placement placement = exchange.placement();
        if (placement.workingShards().stream()
                .anyMatch(shard -> exchange.reactor().view().liveLeader(shard.id()) == Shard.NO_REPLICA_ID)) {
            throw Problem.unavailable("a shard has no leader");
        }
        List<Shard> ledgers = placement.shards(ShardKinds.LEDGER);
        long id = exchange.reactor().loop().random().nextLong(Long.MAX_VALUE);
        Manifest manifest = new Manifest(exchange.reactor().loop().wallMs(), placement, new ArrayList<>());
        exchange.readAll(
                ShardKinds.CHECKOUT,
                new Instruction.Cut(new BarrierQuery(
                        BarrierQuery.Step.HOLD, 0, placement.workingShards().size())),
                holds -> {
                    Runnable done = () -> {
                        LOG.info("the key {} began a backup", exchange.keyName());
                        answer(exchange, manifest.toBytes());
                    };
                    ToLongFunction<Shard> tokens =
                            shard -> holds.get(shard.index()).number();
                    Map<Boolean, List<Shard>> isFilling = placement.shards(ShardKinds.CHECKOUT).stream()
                            .collect(Collectors.partitioningBy(
                                    shard -> placement.splits().isAt(shard.id(), Split.Stage.FILLING)));
                    Runnable parents =
                            () -> take(exchange, requireNonNull(isFilling.get(false)), tokens, manifest, done);
                    Runnable checkouts =
                            () -> take(exchange, requireNonNull(isFilling.get(true)), tokens, manifest, parents);
                    Runnable otherLedgers =
                            () -> take(exchange, ledgers.subList(1, ledgers.size()), _ -> id, manifest, checkouts);
                    take(exchange, ledgers.subList(0, 1), _ -> id, manifest, otherLedgers);
                });
    }

    private static void take(
            Exchange exchange, List<Shard> shards, ToLongFunction<Shard> ids, Manifest manifest, Runnable then) {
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
        if (shards.isEmpty()) {
            then.run();
        }
    }

    /** Only the command knows that a backup was written to its end. */
    private static void noteLast(Exchange exchange) {
        exchange.configure(
                LastBackup.SETTING,
                Long.toString(number(exchange, "taken_at_ms")),
                () -> answer(exchange, new byte[0]));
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
        Shard shard = shard(exchange);
        long from = number(exchange, "from");
        int replicaId = exchange.target().whole("slot", 0, shard.replicas() - 1, 0);
        new RemoteReplica(
                        exchange.reactor().router(),
                        shard.id(),
                        exchange.placement().address(shard.id(), replicaId))
                .historyIfValid(
                        from,
                        records -> exchange.run(() -> {
                            if (records == null || records.length == 0) {
                                throw Problem.unavailable("this replica has no record there, or doesn't answer");
                            }
                            answer(exchange, records);
                        }));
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
        exchange.json(200, json -> json.writeBinaryProperty("data", data));
    }
}
