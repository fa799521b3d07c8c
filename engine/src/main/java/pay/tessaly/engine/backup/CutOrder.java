package pay.tessaly.engine.backup;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.engine.connector.LogShard;
import pay.tessaly.engine.shard.ShardKinds;

/**
 * The order in which a running cluster's shards are copied, so that none rests on what another's copy lacks. The first ledger
 * shard notes what the others have done, a child copies from its parent, and the ledger posts what the checkout shards make. So
 * none of those may be newer than its source. With a built-in connector, every shard also reads the {@link LogShard}.
 */
public final class CutOrder {
    private CutOrder() {}

    /** Each group is copied after the one before. */
    public static List<List<Shard>> of(Placement placement) {
        List<Shard> ledgers = placement.shards(ShardKinds.LEDGER);
        List<Shard> checkouts = placement.shards(ShardKinds.CHECKOUT);
        Predicate<Shard> isFilling = shard -> placement.splits().isAt(shard.id(), Split.Stage.FILLING);
        List<Shard> last = LogShard.isInUse(placement) ? List.of(LogShard.in(placement)) : List.of();
        return Stream.of(
                        ledgers.subList(0, 1),
                        ledgers.subList(1, ledgers.size()),
                        checkouts.stream().filter(isFilling).toList(),
                        checkouts.stream()
                                .filter(isFilling.negate())
                                .filter(shard -> !last.contains(shard))
                                .toList(),
                        last)
                .filter(group -> !group.isEmpty())
                .toList();
    }
}
