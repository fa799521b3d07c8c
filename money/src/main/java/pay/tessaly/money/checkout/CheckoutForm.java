package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.base.Text;
import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.checkout.Checkout.Reason;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.Steps;

/**
 * A checkout's binary form from level 0.5 on. It leaves out the id.
 *
 * <pre>
 * phase | flags | version | created | changed | tagged fields, if any | key | order, behind its length | steps
 * </pre>
 *
 * What a wait or a scan asks about comes first, and the last three parts are read as one copy of their bytes, of
 * which they are views. The key and the order never change. Whatever the usual completed checkout lacks is a tagged field, and so is all that is added from now on.
 */
final class CheckoutForm {
    /** The first byte is this plus the phase. That of {@link ReleasedCheckoutForm} is the length of an id, so at most 64. */
    private static final int FIRST_PHASE = 96;

    private static final int CAPTURE_ASKED = 1;
    private static final int CAPTURES_IN_DOUBT = 2;
    private static final int HEARD_DECLINE = 4;
    private static final int RESENT = 8;
    private static final int SKIPS_VOID_KEYS = 16;
    private static final int VOID_NAMES_LEGS = 32;

    /** It is no longer the one that the checkout began with. */
    private static final int DEADLINE_MOVED = 64;

    private static final int HOLD_LACKS_TERMS = 128;
    private static final int VOUCHED_FOR = 256;
    private static final int MAY_LOOK_WANTED = 512;
    private static final int LOST_ITS_WAIT = 1024;
    private static final int ONE_CAPTURE = 2048;
    private static final int HOLD_IS_ABANDONED = 4096;

    private static final int GATEWAY = 1;
    private static final int ACTOR = 2;
    private static final int REASON = 3;
    private static final int UNPOSTED = 4;
    private static final int DEADLINE = 5;
    private static final int RESTORES = 6;
    private static final int PER_LEG = 7;
    private static final int CHALLENGE = 8;
    private static final int RETURNS = 9;
    private static final int ABANDONED = 10;
    private static final int CAPTURE_BEFORE = 11;
    private static final int ATTEMPTS = 12;
    private static final int LAST_TAG = ATTEMPTS;

    private CheckoutForm() {}

    static void write(Checkout checkout, Encoder out) {
        if (checkout.hasReleasedForm) {
            ReleasedCheckoutForm.write(checkout, out);
            return;
        }
        CheckoutSteps steps = checkout.steps;
        boolean deadlineMoved = checkout.deadlineMs != checkout.firstDeadlineMs();
        out.number((long) FIRST_PHASE + checkout.phase.ordinal())
                .number((checkout.captureAsked ? CAPTURE_ASKED : 0)
                        | (checkout.capturesInDoubt ? CAPTURES_IN_DOUBT : 0)
                        | (checkout.heardDecline ? HEARD_DECLINE : 0)
                        | (checkout.mayLookWanted ? MAY_LOOK_WANTED : 0)
                        | (checkout.resent ? RESENT : 0)
                        | (checkout.vouchedFor ? VOUCHED_FOR : 0)
                        | (checkout.lostItsWait ? LOST_ITS_WAIT : 0)
                        | (steps.oneCapture ? ONE_CAPTURE : 0)
                        | (steps.holdIsAbandoned ? HOLD_IS_ABANDONED : 0)
                        | (steps.skipsVoidKeys ? SKIPS_VOID_KEYS : 0)
                        | (steps.voidNamesLegs ? VOID_NAMES_LEGS : 0)
                        | (deadlineMoved ? DEADLINE_MOVED : 0)
                        | (steps.holdLacksTerms ? HOLD_LACKS_TERMS : 0))
                .number(checkout.version)
                .number(checkout.createdAtMs)
                .number(checkout.changedAtMs - checkout.createdAtMs);
        TaggedFields.writeIfAny(out)
                .number(GATEWAY, steps.gateway.number())
                .text(ACTOR, checkout.actor)
                .number(REASON, steps.reason.ordinal())
                .number(UNPOSTED, checkout.unposted)
                .number(DEADLINE, deadlineMoved ? checkout.deadlineMs - checkout.createdAtMs : 0)
                .number(RESTORES, checkout.restores)
                .nested(PER_LEG, steps.perLeg)
                .nested(CHALLENGE, steps.challenge)
                .nested(RETURNS, checkout.returns.isEmpty() ? null : checkout.returns)
                .nested(ABANDONED, steps.abandoned.isEmpty() ? null : steps.abandoned)
                .number(CAPTURE_BEFORE, checkout.captureBeforeMs)
                .nested(ATTEMPTS, steps.attempts)
                .end();
        checkout.keyName.write(out);
        checkout.order().writeNested(out);
        steps.all.writePairs(checkout.createdAtMs, out);
    }

    static Checkout read(String id, Decoder in) {
        if (in.fork().count() < FIRST_PHASE) {
            return ReleasedCheckoutForm.read(id, in);
        }
        Phase phase = pick(Phase.ALL, in.count() - FIRST_PHASE);
        int flags = in.count();
        int version = in.count();
        long createdAtMs = in.number();
        long changedAtMs = createdAtMs + in.number();
        TaggedFields fields = TaggedFields.readIfAny(in, LAST_TAG);
        Decoder copied = in.fork();
        Decoder ofOrder = in.skipText().nested();
        int orderEnd = copied.remaining() - in.remaining();
        int orderAt = orderEnd - ofOrder.remaining();
        var all = new Steps(CheckoutSteps.countFor(Order.legCountOf(ofOrder)), createdAtMs);
        byte[] bytes = all.readPairs(in, copied);
        var order = new Order(bytes, orderAt, orderEnd);
        var steps = new CheckoutSteps(id, order, GatewayNumber.of(fields.count(GATEWAY)), all);
        Checkout checkout = new Checkout(id, order, Text.at(bytes, 0), fields.text(ACTOR), steps, createdAtMs);
        checkout.phase = phase;
        checkout.version = version;
        checkout.changedAtMs = changedAtMs;
        checkout.captureAsked = (flags & CAPTURE_ASKED) != 0;
        checkout.capturesInDoubt = (flags & CAPTURES_IN_DOUBT) != 0;
        checkout.heardDecline = (flags & HEARD_DECLINE) != 0;
        checkout.mayLookWanted = (flags & MAY_LOOK_WANTED) != 0;
        checkout.resent = (flags & RESENT) != 0;
        checkout.vouchedFor = (flags & VOUCHED_FOR) != 0;
        checkout.lostItsWait = (flags & LOST_ITS_WAIT) != 0;
        steps.skipsVoidKeys = (flags & SKIPS_VOID_KEYS) != 0;
        steps.holdLacksTerms = (flags & HOLD_LACKS_TERMS) != 0;
        steps.oneCapture = (flags & ONE_CAPTURE) != 0;
        steps.holdIsAbandoned = (flags & HOLD_IS_ABANDONED) != 0;
        steps.voidNamesLegs = (flags & VOID_NAMES_LEGS) != 0;
        checkout.deadlineMs =
                (flags & DEADLINE_MOVED) != 0 ? createdAtMs + fields.number(DEADLINE) : checkout.firstDeadlineMs();
        if (!fields.isEmpty()) {
            steps.reason = pick(Reason.ALL, fields.count(REASON));
            checkout.unposted = fields.count(UNPOSTED);
            checkout.restores = fields.count(RESTORES);
            checkout.captureBeforeMs = fields.number(CAPTURE_BEFORE);
            steps.perLeg = fields.nested(PER_LEG, PerLeg::read);
            steps.challenge = fields.nested(CHALLENGE, Challenge::read);
            checkout.returns = requireNonNullElse(fields.nested(RETURNS, Returns::read), Returns.NONE);
            steps.abandoned = requireNonNullElse(fields.nested(ABANDONED, GatewaySet::read), GatewaySet.NONE);
            steps.attempts = fields.nested(ATTEMPTS, PaymentAttempts::read);
        }
        return checkout;
    }

    private static <E> E pick(List<E> choices, int position) {
        if (position >= choices.size()) {
            throw MalformedException.unknown("phase or reason of a checkout", position);
        }
        return choices.get(position);
    }
}
