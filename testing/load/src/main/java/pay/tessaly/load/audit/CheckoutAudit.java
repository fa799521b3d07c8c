package pay.tessaly.load.audit;

import static pay.tessaly.load.history.RunClock.NEVER;

import pay.tessaly.load.audit.GatewayTrail.Mark;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Reason;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.plan.Capture;
import pay.tessaly.load.plan.Ids;
import pay.tessaly.load.plan.Plan;

/** Compares what clients were told of a checkout with what the gateway did and what the ledger holds. */
final class CheckoutAudit {
    private final History history;
    private final Plan plan;
    private final Sightings seen;
    private final GatewayFacts gateway;
    private final JournalFacts journal;
    private final Lifetimes lifetimes;
    private final long skewUs;

    CheckoutAudit(History history, GatewayFacts gateway, JournalFacts journal, long skewUs) {
        this.history = history;
        this.gateway = gateway;
        this.journal = journal;
        this.skewUs = skewUs;
        plan = history.plan();
        seen = history.checkouts();
        lifetimes = new Lifetimes(seen, gateway.checkouts, plan.workload().pass(), skewUs);
    }

    /** Returns when the checkout became final, or {@code NEVER}. */
    long check(int checkout) {
        Status status = seen.status(checkout);
        if (gateway.authorizations.count(checkout) > 1) {
            seen.broken(Promise.ONCE, checkout, "was authorized " + gateway.authorizations.count(checkout) + " times");
        }
        if (plan.isManual(checkout) && gateway.firstCaptureUs(checkout) != NEVER) {
            require(
                    plan.capture(checkout) == Capture.SHIPPED
                            && history.releases().sentUs(checkout) <= gateway.firstCaptureUs(checkout) + skewUs,
                    Promise.ONCE,
                    checkout,
                    "was captured before its client asked");
        }
        boolean hasEntries = false;
        boolean allCaptured = true;
        for (int leg = plan.firstLeg(checkout); leg < plan.endLeg(checkout); leg++) {
            hasEntries |= checkLeg(checkout, leg, status);
            allCaptured &= gateway.captures.count(leg) > 0;
        }
        long lastStepUs = journal.lastPostedUs(checkout);
        if (status.isFinal() && lastStepUs > seen.seenFinalUs(checkout) + skewUs) {
            seen.broken(Promise.MEANING, checkout, "was shown as " + status + " before its last entry was posted");
        }
        if (status == Status.COMPENSATED) {
            checkReason(checkout);
            if (gateway.authorizations.count(checkout) > 0 && !allCaptured) {
                long voidedUs = gateway.voidedUs(checkout);
                if (voidedUs > seen.seenFinalUs(checkout) + skewUs) {
                    seen.broken(Promise.MEANING, checkout, "was shown as compensated while its hold was open");
                }
                lastStepUs = Math.max(lastStepUs, voidedUs == NEVER ? 0 : voidedUs);
            }
        }
        long startedUs = history.startedUs(checkout, seen.acceptedUs(checkout));
        if (status == Status.AUTHORIZED && startedUs == NEVER) {
            checkOpenHold(checkout);
        }
        return lifetimes.check(checkout, hasEntries, startedUs, lastStepUs);
    }

    private void checkOpenHold(int checkout) {
        require(
                gateway.authorizations.count(checkout) > 0 && gateway.voidedUs(checkout) == NEVER,
                Promise.MEANING,
                checkout,
                "is an open hold, but the gateway holds no funds for it");
        require(
                gateway.checkouts.lastMoneyUs(checkout)
                        <= plan.workload().pass().dueUs(seen.acceptedUs(checkout)),
                Promise.IN_TIME,
                checkout,
                "was authorized after it was due");
    }

    /** Returns whether the leg has any entry. */
    private boolean checkLeg(int checkout, int leg, Status status) {
        int captures = gateway.captures.count(leg);
        int reversals = gateway.reversals.count(leg);
        int sales = journal.ofLeg(leg, EntryKind.SALE);
        int held = journal.ofLeg(leg, EntryKind.CAPTURE_HELD);
        int reversed = journal.ofLeg(leg, EntryKind.CAPTURE_REVERSED);
        boolean once = captures <= 1 && reversals <= 1;
        boolean meant = status == Status.COMPLETED
                ? captures > 0 && reversals == 0
                : status != Status.COMPENSATED || captures == reversals;
        boolean listed = switch (status) {
            case COMPLETED -> sales == 1 && held == 0 && reversed == 0;
            case COMPENSATED -> sales == 0 && held <= 1 && reversed == held;
            case UNSEEN, PENDING, AUTHORIZED, COMPENSATING, PAID, SUCCEEDED, FAILED ->
                sales + held <= 1 && reversed <= held;
        };
        boolean cleared = !status.isFinal() || (sales + held == captures && reversed == reversals);
        if (!(once && meant && listed && cleared)) {
            String facts = "is " + status + ", and for " + Ids.seller(plan.seller(leg)) + " the gateway has " + captures
                    + " captures and " + reversals + " refunds, and the journal " + sales + " sale, " + held
                    + " capture_held and " + reversed + " capture_reversed";
            require(once, Promise.ONCE, checkout, facts);
            require(meant, Promise.MEANING, checkout, facts);
            require(listed || !journal.isWhole(), Promise.ENTRIES, checkout, facts);
            require(cleared || !journal.isWhole(), Promise.CLEARING, checkout, facts);
        }
        require(
                journal.funds.isSettled(leg) || !journal.isWhole(),
                Promise.ENTRIES,
                checkout,
                "has a leg whose funds were not deferred and then released");
        return sales + held + reversed > 0;
    }

    private void checkReason(int checkout) {
        Reason reason = seen.reason(checkout);
        Capture capture = plan.capture(checkout);
        boolean released = capture != Capture.AUTOMATIC && history.releases().sentUs(checkout) != NEVER;
        // No run lasts as long as a hold, so only its capture can start a timeout.
        boolean mayTimeOut = capture == Capture.AUTOMATIC || (capture == Capture.SHIPPED && released);
        boolean isTrue = (reason == Reason.TIMED_OUT && mayTimeOut)
                || (reason == Reason.CANCELED && capture == Capture.CANCELED && released)
                || (reason == Reason.CAPTURE_DECLINED && gateway.checkouts.has(checkout, Mark.CAPTURE_DECLINED))
                || (reason == Reason.AUTHORIZATION_DECLINED
                        && gateway.checkouts.has(checkout, Mark.AUTHORIZATION_DECLINED)
                        && gateway.authorizations.count(checkout) == 0);
        if (!isTrue) {
            seen.broken(
                    Promise.MEANING,
                    checkout,
                    "was compensated with the reason " + reason + ", which the gateway's record doesn't bear out");
        }
    }

    private void require(boolean holds, Promise promise, int checkout, String facts) {
        if (!holds) {
            seen.broken(promise, checkout, facts);
        }
    }
}
