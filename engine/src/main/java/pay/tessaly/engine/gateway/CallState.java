package pay.tessaly.engine.gateway;

import pay.tessaly.money.saga.Outcome;

/**
 * Where a call in doubt stands. {@link CallSafety} makes every transition, and {@link #mayBecome} lists those that are allowed.
 * Times are of one node's steady clock.
 *
 * <pre>
 * From                    On                                                       To
 * (first copy sent)                                                                Replayable
 * (taken over)                                                                     LookingUp
 * LookingUp               proof that an inherited key is young, or unused          Replayable
 * Live                    an empty look-up that is vouched for                     Replayable, or OneCopyLeft if keys are short-lived
 * Live                    a rejection, a weaker profile, or OneCopyLeft's copy     LookingUp
 * Live                    our copy may have run, at a gateway that closes keys     Closing, in place of the rows above and the next two
 * Closing                 the last leader's word that none has                     LookingUp
 * Live                    a stored error, or a withdrawal                          Outwaiting, for a new key
 * Live                    the same with no bounds, unless it is harmless twice     Unprovable
 * Unprovable              a late fact that makes a reversal harmless twice         Outwaiting
 * any                     what would be Outwaiting, if it could pay twice          Unprovable
 * Live                    a look-up after its key's lifetime, if it could pay twice  Unprovable
 * Live                    ten seconds of rejections                                RuledOut, or Outwaiting if a copy may have run
 * LookingUp               its hold is voided                                       HoldVoided
 * any but the operator's  an earlier leader's proof, from the log or a briefing    that proof's state
 * any but the operator's  another's operation under its reference                  RuledOut, if no copy of this cluster's may have run
 * any                     an operator's word                                       FailedByOperator
 * </pre>
 *
 * A call leaves doubt in any state once the gateway shows its operation. Otherwise it ends only from {@link Closing} or
 * {@link GivenUp}. A gateway that closes keys is asked to in place of each look-up of a call that is given up, and at once.
 */
sealed interface CallState {
    long NEVER = Long.MAX_VALUE;

    /** The key has not been given up. */
    sealed interface Live extends CallState {}

    /** Copies may go until this time, and a look-up comes next. */
    record Replayable(long untilMs) implements Live {}

    /** Keys are kept too briefly for replays. But no copy can be under way, so one more is as good as the first. */
    record OneCopyLeft(long untilMs) implements Live {}

    /** No copy may go before a look-up has found nothing. */
    record LookingUp() implements Live {}

    /** The gateway is asked to close the key. That shows the operation, or lets the step go on under a new key. */
    record Closing() implements Live {}

    /** The key is never sent again. A look-up that starts at {@link #provableAtMs} or later, and finds nothing, is proof. */
    sealed interface GivenUp extends CallState {
        /** What proof makes of the call. */
        default Outcome.Result ending() {
            return Outcome.Result.DECLINED;
        }

        long provableAtMs();

        default GivenUp provableAt(long atMs) {
            return switch (this) {
                case Outwaiting _ -> new Outwaiting(ending(), atMs);
                case RuledOut _ -> new RuledOut(ending(), atMs);
                case HoldVoided _ -> new HoldVoided(atMs);
                case FailedByOperator _ -> new FailedByOperator(atMs);
                case Unprovable _ -> this;
            };
        }
    }

    /** A copy may have run, so the proof rests on the gateway's bounds. */
    record Outwaiting(Outcome.Result ending, long provableAtMs) implements GivenUp {}

    /** No copy can have made an operation, so the proof rests on no promise. */
    record RuledOut(Outcome.Result ending, long provableAtMs) implements GivenUp {}

    /** A capture of a voided hold. The gateway declines every copy from now on, so none is outwaited. */
    record HoldVoided(long provableAtMs) implements GivenUp {}

    /** An operator's word stands in for proof. Copies are still outwaited, and a look-up must still be answered. */
    record FailedByOperator(long provableAtMs) implements GivenUp {}

    /** The key is spoiled or may be forgotten, and no wait can show that it made nothing. */
    record Unprovable() implements GivenUp {
        @Override
        public Outcome.Result ending() {
            return Outcome.Result.KEY_DEAD;
        }

        @Override
        public long provableAtMs() {
            return NEVER;
        }
    }

    default boolean mayBecome(CallState next) {
        return switch (this) {
            case Live _ -> true;
            case Outwaiting _, HoldVoided _, Unprovable _ -> next instanceof GivenUp;
            case RuledOut _ -> next instanceof RuledOut || next instanceof FailedByOperator;
            case FailedByOperator _ -> next instanceof FailedByOperator;
        };
    }
}
