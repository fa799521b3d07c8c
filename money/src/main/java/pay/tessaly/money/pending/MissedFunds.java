package pay.tessaly.money.pending;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.saga.Stored;

/**
 * Proves that a ledger's replica has missed a leg's pending funds, as one of release 0.7.0 did if it lacked the leg's sale.
 *
 * <p>A record that releases funds by a call, or changes pending ones, is written only by a replica that had the command in its log and
 * found the sale in its history. Up to where two replicas part, both had the same log and the same history. So if one of them wrote such
 * a record there, and the other went on without it, the other has taken a record that it lacked for one that doesn't exist.
 *
 * <p>Only the first moment at which they differ counts, since what follows a mistake proves nothing. The entries' times say when that was.
 */
public final class MissedFunds {
    private record Change(LegId leg, Funds.State state) {}

    /**
     * What a replica wrote up to the first entry that is later than its first.
     *
     * @param isOver whether such an entry follows
     */
    private record Opening(long timeMs, Set<Change> changes, boolean isOver) {
        static Opening of(List<ShardHistory.Item> records) {
            long firstMs = Long.MAX_VALUE;
            Set<Change> changes = new LinkedHashSet<>();
            for (ShardHistory.Item record : records) {
                // A deferral has no time of its own, and follows its sale at once.
                if (EntryRecord.isEntry(record) && record.kind() != Stored.DEFERRAL) {
                    long postedAtMs = EntryRecord.read(record.fork()).postedAtMs();
                    if (postedAtMs > firstMs) {
                        return new Opening(firstMs, changes, true);
                    }
                    firstMs = postedAtMs;
                }
                Funds funds = hasFunds(record) ? Funds.in(record) : null;
                if (funds != null && funds.state() != Funds.State.RELEASED_BY_TIME) {
                    changes.add(new Change(funds.leg(), funds.state()));
                }
            }
            return new Opening(firstMs, changes, false);
        }

        private static boolean hasFunds(ShardHistory.Item record) {
            return switch (record.kind()) {
                case Stored.RELEASE, Stored.BARE_RELEASE, Stored.PENDING_FUNDS -> true;
                default -> false;
            };
        }
    }

    private MissedFunds() {}

    /**
     * Both lists start where the histories part.
     *
     * @param isAll whether the suspect has written no other records, though it has applied as much of the log as the witness
     * @return what the suspect has left out
     */
    public static Optional<String> between(
            List<ShardHistory.Item> witness, List<ShardHistory.Item> suspect, boolean isAll) {
        Opening shown = Opening.of(witness);
        Opening own = Opening.of(suspect);
        return shown.changes.stream()
                .filter(change -> shown.timeMs <= own.timeMs && (own.isOver || isAll) && !own.changes.contains(change))
                .findFirst()
                .map(change -> "%s the funds of seller %s in checkout %s"
                        .formatted(
                                change.state == Funds.State.PENDING ? "a change to" : "the release of",
                                change.leg.seller(),
                                change.leg.checkout()));
    }
}
