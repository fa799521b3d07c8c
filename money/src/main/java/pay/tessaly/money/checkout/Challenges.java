package pay.tessaly.money.checkout;

import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * Begins and ends the waits for shoppers. A checkout that waits has no open call, so it is parked like a hold. A shopper
 * who is too late is left with nothing:
 *
 * <ol>
 *   <li>The wait commits with the authorization's id before anyone sees its URL, so there is always something to void.
 *   <li>However it is given up, the authorization is voided, and that bars or releases a hold ({@link Checkout}).
 *   <li>After the deadline a pass counts only with {@link #passedInTime proof} that it was made before, so the deadline
 *       holds however late its void is.
 *   <li>No capture leaves before the pass has committed: such an order never {@link Checkout#mayCaptureEarly captures early}.
 * </ol>
 */
public final class Challenges {
    private static final String BEGUN = "requires_action";
    private static final String PASSED = "authenticated";
    private static final String DECLINED = "requires_payment_method";

    private static final String AUTHORIZED = "authorized";

    private final Orchestrator shard;
    private final ShardHistory history;

    Challenges(Orchestrator shard, ShardHistory history) {
        this.shard = shard;
        this.history = history;
    }

    /** One that is being undone already goes straight on to its void. */
    Reply begin(CheckoutCommand.Challenged asked, Context context) {
        Checkout checkout = shard.checkouts().findOpen(asked.ref().owner());
        ThreeDSecure allowed = checkout == null ? null : checkout.order().threeDSecure();
        if (checkout == null || allowed == null || checkout.awaitsShopper()) {
            return Verdict.OK;
        }
        Step authorization = checkout.steps().authorization();
        if (authorization.isOpen() && asked.ref().equals(authorizationOf(checkout))) {
            CheckoutSignals.await(
                    checkout, Challenge.begin(asked.operation(), asked.url(), allowed.timeoutS(), context), context);
            context.effects().settled(asked.ref());
            save(checkout, checkout.awaitsShopper(), BEGUN, context);
        }
        return Verdict.OK;
    }

    /**
     * Only the gateway's word on this very operation counts. A proof that its key made nothing is out of date. A pass that
     * is reported after the deadline may have been made before it, so that is left to the leader's last read. A decline has no
     * time, and may be as old as the read before that one, so since V0_7 it counts until the wait is given up.
     */
    Reply end(String id, Outcome outcome, Context context) {
        Checkout waiting = outcome.ref().kind() == OperationRef.Kind.AUTHORIZATION ? shard.findIdle(id) : null;
        Challenge challenge = waiting == null ? null : waiting.challenge();
        if (waiting != null
                && challenge != null
                && outcome.operation().equals(challenge.operation())
                && outcome.ref().equals(authorizationOf(waiting))) {
            boolean isDecline = outcome.result() == Outcome.Result.DECLINED
                    && context.level().atLeast(FeatureLevel.V0_7);
            if (isDecline || !challenge.hasExpired(context.nowMs())) {
                CheckoutSignals.endWait(waiting, outcome, context);
            } else if (outcome.result() == Outcome.Result.SUCCEEDED) {
                return Verdict.OK;
            } else {
                CheckoutSignals.expire(waiting, context);
            }
            noteIfDeclined(waiting);
            save(waiting, waiting.reason() == Checkout.Reason.NONE && !waiting.awaitsMethod(), PASSED, context);
        }
        return Verdict.OK;
    }

    /** It counts whenever it is applied, unless the wait has been given up. */
    Reply passedInTime(CheckoutCommand.PassedInTime passed, Context context) {
        Checkout checkout = shard.findIdle(passed.id());
        Challenge challenge = checkout == null ? null : checkout.challenge();
        if (checkout != null && challenge != null) {
            CheckoutSignals.endWait(
                    checkout,
                    new Outcome(
                            authorizationOf(checkout),
                            Outcome.Result.SUCCEEDED,
                            challenge.operation(),
                            "",
                            passed.captureBeforeMs()),
                    context);
            save(checkout, true, PASSED, context);
        }
        return Verdict.OK;
    }

    private void save(Checkout checkout, boolean isEvent, String step, Context context) {
        if (isEvent) {
            note(checkout, step);
        }
        shard.changed(checkout, context);
    }

    /** For a checkout that has just taken an outcome. */
    void noteIfDeclined(Checkout checkout) {
        if (checkout.awaitsMethod()) {
            note(checkout, DECLINED);
        }
    }

    /** Any other new hold's event is the record that parks it. */
    void noteIfBusyNewHold(Checkout checkout) {
        if (checkout.takeBusyNewHold()) {
            history.append(Stored.CHALLENGE_STEP, checkout.key() + "#hold!" + AUTHORIZED, checkout);
        }
    }

    /** A step's record is its event. Each payment attempt has its own. */
    private void note(Checkout checkout, String step) {
        history.append(
                Stored.CHALLENGE_STEP, checkout.key() + '#' + checkout.steps.attemptPart() + '!' + step, checkout);
    }

    public static OperationRef authorizationOf(Checkout checkout) {
        return checkout.steps.authorizationRef();
    }

    static boolean isStep(String name) {
        return name.equals(BEGUN) || name.equals(PASSED);
    }

    public static String checkoutOf(String stepKey) {
        return stepKey.substring(0, stepKey.indexOf('#'));
    }

    /** What names a step's event. A hold's has the same name, whichever record tells of it. */
    public static String subjectOf(String stepKey) {
        return stepOf(stepKey).equals(AUTHORIZED) ? checkoutOf(stepKey) : stepKey;
    }

    public static String stepOf(String stepKey) {
        return stepKey.substring(stepKey.indexOf('!') + 1);
    }
}
