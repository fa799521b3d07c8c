package pay.tessaly.load.audit;

import java.util.List;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.plan.Plan;

/** What the plan's deferred legs have pending. One thread adds all of a leg's entries, in order. */
final class TimedFunds {
    /** For a leg that was sold before its time, until its proceeds are deferred. */
    private static final int UNDEFERRED = -1;

    private final Plan plan;
    private final long skewUs;
    private final int[] pending;

    TimedFunds(Plan plan, long skewUs) {
        this.plan = plan;
        this.skewUs = skewUs;
        pending = new int[plan.workload().client().realism().deferred() > 0 ? plan.legs() : 0];
    }

    void sell(int checkout, int leg, JournalEntry sale) {
        if (plan.isDeferred(leg) && sale.postedUs() + skewUs < plan.payableUs(checkout)) {
            pending[leg] = UNDEFERRED;
        }
    }

    boolean awaitsDeferral(int leg) {
        return plan.isDeferred(leg) && pending[leg] == UNDEFERRED;
    }

    /** Takes an entry that moves a deferred leg's funds, and returns whether the leg allows it. */
    boolean move(int checkout, int leg, JournalEntry entry) {
        boolean defers = entry.kind().equals("funds_deferred");
        long amount = entry.postings().stream().mapToLong(Posting::debit).sum();
        long proceeds = plan.amount(leg) - plan.fee(leg) - plan.tax(leg);
        long before = pending[leg];
        long after = Math.max(0, before) + (defers ? amount : -amount);
        pending[leg] = (int) after;
        String held = Accounts.pending(entry.seller());
        String payable = Accounts.payable(entry.seller());
        return entry.postings()
                        .containsAll(List.of(
                                new Posting(defers ? payable : held, amount, 0),
                                new Posting(defers ? held : payable, 0, amount)))
                && entry.currency().equals(plan.currency(checkout))
                && switch (entry.kind()) {
                    case "funds_deferred" -> before == UNDEFERRED ? after == proceeds : after <= proceeds;
                    case "funds_drawn" -> after >= 0;
                    case "funds_released" -> after == 0 && entry.postedUs() + skewUs >= plan.payableUs(checkout);
                    default -> false;
                };
    }

    /** Whether the leg waited if it had to, and has nothing pending if its time has passed. */
    boolean isSettled(int leg) {
        return !plan.isDeferred(leg)
                || (plan.workload().client().realism().fundsStayPending()
                        ? pending[leg] != UNDEFERRED
                        : pending[leg] == 0);
    }
}
