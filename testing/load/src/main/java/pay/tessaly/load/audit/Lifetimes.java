package pay.tessaly.load.audit;

import static pay.tessaly.load.history.RunClock.NEVER;
import static pay.tessaly.load.history.RunClock.show;

import pay.tessaly.load.audit.GatewayTrail.Mark;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.workload.Pass;

/** The checks that checkouts, payouts and refunds share: whether one may exist, and when it became final. */
record Lifetimes(Sightings seen, GatewayTrail trail, Pass pass, long skewUs) {
    /** A node may stamp a whole batch with the time at which the batch began. */
    private static final long CREATED_AT_SLACK_US = 500_000;

    /**
     * @param startedUs from when its time to finish runs, or {@code NEVER} for a hold that may stay open
     * @param lastStepUs the latest time at which other records show the resource still under way
     * @return when it became final, or {@code NEVER}
     */
    long check(int number, boolean hasEntries, long startedUs, long lastStepUs) {
        Status status = seen.status(number);
        boolean leftTraces = hasEntries || trail.firstUs(number) != NEVER;
        long allowedUs = seen.firstUnrefusedUs(number);
        if (status == Status.UNSEEN && !leftTraces) {
            return NEVER;
        }
        if (allowedUs == NEVER) {
            seen.broken(
                    Promise.REFUSED,
                    number,
                    "was only ever refused, yet it is "
                            + (status == Status.UNSEEN ? "at the gateway or in the journal" : status));
        } else if (trail.firstUs(number) < allowedUs - skewUs
                || seen.createdUs(number) < allowedUs - skewUs - CREATED_AT_SLACK_US) {
            seen.broken(
                    Promise.REFUSED,
                    number,
                    "existed before " + show(allowedUs) + ", when every submit so far had been refused");
        }
        if (status == Status.UNSEEN) {
            boolean isMoreThanAHold = hasEntries || trail.has(number, GatewayTrail.Mark.MORE_THAN_A_HOLD);
            seen.broken(
                    isMoreThanAHold ? Promise.DURABLE : Promise.STRAY_HOLD,
                    number,
                    "reached the gateway or the journal, but no node has it");
            return NEVER;
        }
        if (startedUs == NEVER) {
            return NEVER;
        }
        long dueUs = pass.dueUs(startedUs);
        if (!status.isFinal()) {
            seen.broken(Promise.IN_TIME, number, "was due at " + show(dueUs) + " and is still " + status);
            return NEVER;
        }

        long claimedUs = Math.min(seen.finishedUs(number), seen.seenFinalUs(number));
        long lastMoneyUs = trail.lastMoneyUs(number);
        if (trail.has(number, Mark.UNDECIDED)) {
            seen.broken(Promise.MEANING, number, "is " + status + ", but one of its operations is still pending");
        } else if (lastMoneyUs > claimedUs + skewUs) {
            seen.broken(
                    Promise.MEANING,
                    number,
                    "was " + status + " at " + show(claimedUs) + ", and money moved for it at " + show(lastMoneyUs));
        }
        if (seen.finishedUs(number) != NEVER && seen.finishedUs(number) > seen.seenFinalUs(number) + skewUs) {
            seen.broken(
                    Promise.PROTOCOL,
                    number,
                    "was seen final at " + show(seen.seenFinalUs(number)) + " with a finished_at of "
                            + show(seen.finishedUs(number)) + "; are the clocks in step?");
        }
        // The node's word is only taken where no other record shows a later time.
        long finalUs = Math.min(
                seen.seenFinalUs(number),
                Math.max(Math.max(claimedUs, lastStepUs), Math.max(lastMoneyUs, seen.lastOpenUs(number))));
        if (finalUs > dueUs) {
            seen.broken(
                    Promise.IN_TIME,
                    number,
                    "was due at " + show(dueUs) + " and became " + status + " at " + show(finalUs));
        }
        return finalUs;
    }
}
