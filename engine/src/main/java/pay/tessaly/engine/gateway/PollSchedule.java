package pay.tessaly.engine.gateway;

import pay.tessaly.engine.admission.Priority;
import pay.tessaly.money.saga.OperationRef.Kind;

/** When to ask again about an operation that the gateway has said is pending. The longer it has been, the less often. */
final class PollSchedule {
    /** A pending operation usually calls back before this. */
    private static final long MIN_PAUSE_MS = 2000;

    /** A callback can be lost, and a checkout may have more steps to take within its minute. */
    private static final long MAX_PAUSE_MS = 15_000;

    private static final long MAX_FRESH_PAYOUT_PAUSE_MS = 30_000;
    private static final long MAX_PAYOUT_PAUSE_MS = 600_000;

    /** Until then, polling is just how this gateway answers, and a poll ranks with its call. */
    private static final int PROMPT_POLLS = 2;

    /** After this many answers that it is pending, a payout is with the bank. */
    static final int WITH_BANK = PROMPT_POLLS + 1;

    private PollSchedule() {}

    /**
     * A bank may take days. After 50 minutes, a payout is asked about in a hundredth of its age. A capture's age may include
     * the wait for its authorization, so its pauses start from the shortest however old it is.
     *
     * @param pendingAnswers how often the gateway has said that the operation is pending, at least 1
     * @param profile without bounds, a refund's polls slow down too. Stripe keeps one pending until it has the funds, and rations reads
     */
    static long pauseMs(Kind kind, long ageMs, int pendingAnswers, GatewayProfile profile) {
        if (kind == Kind.CAPTURE) {
            return Math.clamp(ageMs / 2, MIN_PAUSE_MS, Math.min(MAX_PAUSE_MS, MIN_PAUSE_MS * pendingAnswers));
        }
        long freshMs = kind == Kind.PAYOUT ? MAX_FRESH_PAYOUT_PAUSE_MS : MAX_PAUSE_MS;
        boolean mayTakeDays = kind == Kind.PAYOUT || (kind == Kind.REFUND && !profile.promisesBounds());
        long mostMs = mayTakeDays ? Math.clamp(ageMs / 100, freshMs, MAX_PAYOUT_PAUSE_MS) : freshMs;
        return Math.clamp(ageMs / 2, MIN_PAUSE_MS, mostMs);
    }

    /** What is added to the pauses of a call that awaits an operator, who may take days. */
    static long pauseForOperatorMs(long ageMs) {
        return Math.clamp(ageMs / 100, 0, MAX_PAYOUT_PAUSE_MS);
    }

    /** @param pendingAnswers how often the gateway has said that the operation is pending */
    static Priority priority(Kind kind, int pendingAnswers) {
        if (pendingAnswers <= PROMPT_POLLS) {
            return Priority.of(kind);
        }
        return Priority.pollOf(kind);
    }
}
