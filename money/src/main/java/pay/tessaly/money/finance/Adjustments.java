package pay.tessaly.money.finance;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Adjustment;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** Posts each adjustment once. Its id belongs to its seller, as a payout's does. */
final class Adjustments {
    static final String FILED_AS = "adjustment";

    private final Filed<PlacedEntry> filed;
    private final Journal journal;

    Adjustments(ShardHistory history, Journal journal) {
        filed = new Filed<>(history, FILED_AS, PlacedEntry::read);
        this.journal = journal;
    }

    @Nullable
    PlacedEntry find(String seller, String id) {
        return filed.find(Saga.key(seller, id));
    }

    Reply post(FinanceCommand.Adjust asked, long nowMs, Effects effects) {
        Entry entry = asked.entry();
        PlacedEntry known = find(entry.seller(), entry.transfer());
        if (known != null) {
            return meanSame(known.entry(), entry) ? Reply.of(known) : Verdict.ID_REUSED;
        }
        PlacedEntry placed = PlacedEntry.at(filed.history(), journal.post(entry, nowMs));
        filed.add(Saga.key(entry.seller(), entry.transfer()), placed);
        Requester requester = entry.origin()
                .requester()
                .withKey(requireNonNull(entry.adjustment()).keyName());
        effects.accepted(new Act(
                "adjustment.posted",
                "",
                entry.seller(),
                entry.transfer(),
                entry.currency(),
                entry.split().amount(),
                requester,
                asked.request()));
        return Reply.of(placed);
    }

    /** The key doesn't count, so that a retry still works after keys are rotated. */
    private static boolean meanSame(Entry first, Entry second) {
        Adjustment one = requireNonNull(first.adjustment());
        Adjustment other = requireNonNull(second.adjustment());
        return first.currency().equals(second.currency())
                && first.postings().equals(second.postings())
                && one.reason().equals(other.reason());
    }
}
