package pay.tessaly.load.audit;

import pay.tessaly.load.audit.GatewayTrail.Mark;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Reason;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.history.Transfer;
import pay.tessaly.load.plan.Plan;

/** Compares what clients were told of a payout or refund with what the gateway did and what the ledger holds. */
final class TransferAudit {
    private final History history;
    private final Sightings seen;
    private final GatewayFacts gateway;
    private final JournalFacts journal;
    private final Lifetimes lifetimes;

    TransferAudit(History history, GatewayFacts gateway, JournalFacts journal, long skewUs) {
        this.history = history;
        this.gateway = gateway;
        this.journal = journal;
        seen = history.transfers();
        lifetimes =
                new Lifetimes(seen, gateway.transfers, history.plan().workload().pass(), skewUs);
    }

    /** Returns when it became final, or {@code NEVER}. */
    long check(int number) {
        boolean isPayout = history.transfer(number) instanceof Transfer.Payout;
        int reserved = journal.ofTransfer(number, isPayout ? EntryKind.PAYOUT_RESERVED : EntryKind.REFUND_RESERVED);
        int paid = journal.ofTransfer(number, isPayout ? EntryKind.PAYOUT_PAID : EntryKind.REFUND_PAID);
        int failed = journal.ofTransfer(number, isPayout ? EntryKind.PAYOUT_FAILED : EntryKind.REFUND_FAILED);
        int moved = gateway.transferred.count(number);
        Status status = seen.status(number);
        Reason reason = seen.reason(number);

        boolean meant = true;
        boolean listed = reserved <= 1 && paid + failed <= reserved;
        if (status == Status.FAILED && reason == Reason.DECLINED) {
            meant = moved == 0 && gateway.transfers.has(number, Mark.DECLINED);
            listed &= failed == 1;
        } else if (status == Status.FAILED) {
            // Only completed legs are refunded, and each once, so a refund has no other honest reason.
            meant = moved == 0 && isPayout && reason == Reason.INSUFFICIENT_FUNDS;
            listed &= reserved == 0;
        } else if (status.isFinal()) {
            meant = moved > 0;
            listed &= paid == 1;
        }
        String facts = "is " + status + " (reason " + reason + "); the gateway paid it " + moved
                + " times, and the journal has " + reserved + " reserved, " + paid + " paid and " + failed + " failed";
        require(moved <= 1, Promise.ONCE, number, facts);
        require(meant, Promise.MEANING, number, facts);
        require(listed || !journal.isWhole(), Promise.ENTRIES, number, facts);
        require(!status.isFinal() || paid == moved || !journal.isWhole(), Promise.CLEARING, number, facts);
        if (history.transfer(number) instanceof Transfer.Refund refund) {
            checkReturned(number, refund);
        }
        return lifetimes.check(
                number, reserved + paid + failed > 0, seen.acceptedUs(number), journal.transferPostedUs(number));
    }

    private void checkReturned(int number, Transfer.Refund refund) {
        Transfer.Returned posted = journal.returned(number);
        if (posted == null) {
            return;
        }
        Plan plan = history.plan();
        long whole = plan.amount(refund.leg());
        Transfer.Returned shown = history.returned(number);
        boolean proRata = Math.abs(posted.fee() * whole - plan.fee(refund.leg()) * refund.amount()) < whole
                && Math.abs(posted.tax() * whole - plan.tax(refund.leg()) * refund.amount()) < whole;
        require(
                proRata && (shown == null || shown.equals(posted)),
                Promise.ENTRIES,
                number,
                "is for " + refund.amount() + " of " + whole + ", posted " + posted + " and showed " + shown);
    }

    private void require(boolean holds, Promise promise, int number, String facts) {
        if (!holds) {
            seen.broken(promise, number, facts);
        }
    }
}
