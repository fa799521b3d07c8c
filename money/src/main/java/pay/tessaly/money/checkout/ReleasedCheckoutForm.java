package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.money.checkout.Checkout.Phase;
import pay.tessaly.money.checkout.Checkout.Reason;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Steps;

/** A checkout's binary form up to release 0.4, which never changes. Parts that few checkouts have follow only if their flag is set. */
final class ReleasedCheckoutForm {
    private static final int CAPTURE_ASKED = 1;
    private static final int CAPTURES_IN_DOUBT = 2;
    private static final int PER_LEG = 4;
    private static final int HEARD_DECLINE = 8;
    private static final int HAS_CHALLENGE = 64;
    private static final int HAS_RETURNS = 256;
    private static final int RESTORED = 1024;
    private static final int RESENT = 2048;
    private static final int SKIPS_VOID_KEYS = 4096;
    private static final int VOID_NAMES_LEGS = 8192;

    private ReleasedCheckoutForm() {}

    static void write(Checkout checkout, Encoder out) {
        CheckoutSteps steps = checkout.steps;
        long createdAtMs = checkout.createdAtMs;
        checkout.order().write(out);
        steps.all.writeEach(out);
        out.number(createdAtMs)
                .choice(checkout.phase)
                .choice(checkout.reason())
                .number(checkout.version)
                .number((checkout.captureAsked ? CAPTURE_ASKED : 0)
                        | (checkout.capturesInDoubt ? CAPTURES_IN_DOUBT : 0)
                        | (checkout.heardDecline ? HEARD_DECLINE : 0)
                        | (steps.perLeg == null ? 0 : PER_LEG)
                        | (steps.challenge == null ? 0 : HAS_CHALLENGE)
                        | (checkout.returns.isEmpty() ? 0 : HAS_RETURNS)
                        | (checkout.restores == 0 ? 0 : RESTORED)
                        | (steps.skipsVoidKeys ? SKIPS_VOID_KEYS : 0)
                        | (steps.voidNamesLegs ? VOID_NAMES_LEGS : 0)
                        | (checkout.resent ? RESENT : 0))
                .number(checkout.unposted);
        out.number(checkout.deadlineMs - createdAtMs).number(checkout.changedAtMs - createdAtMs);
        if (steps.perLeg != null) {
            steps.perLeg.write(out);
        }
        if (steps.challenge != null) {
            steps.challenge.write(out);
        }
        if (!checkout.returns.isEmpty()) {
            checkout.returns.write(out);
        }
        if (checkout.restores != 0) {
            out.number(checkout.restores);
        }
    }

    static Checkout read(String id, Decoder in) {
        Order order = Order.read(in);
        Checkout checkout = new Checkout(
                id,
                order,
                Text.EMPTY,
                "",
                new CheckoutSteps(
                        id, order, GatewayNumber.BY_HASH, Steps.readEach(CheckoutSteps.countFor(order.legCount()), in)),
                in.number());
        checkout.hasReleasedForm = true;
        checkout.steps.holdLacksTerms = true;
        checkout.phase = in.choice(Phase.ALL);
        checkout.steps.reason = in.choice(Reason.ALL);
        checkout.version = in.count();
        int flags = in.count();
        checkout.captureAsked = (flags & CAPTURE_ASKED) != 0;
        checkout.capturesInDoubt = (flags & CAPTURES_IN_DOUBT) != 0;
        checkout.heardDecline = (flags & HEARD_DECLINE) != 0;
        checkout.unposted = in.count();
        checkout.deadlineMs = checkout.createdAtMs + in.number();
        checkout.changedAtMs = checkout.createdAtMs + in.number();
        checkout.steps.perLeg = (flags & PER_LEG) != 0 ? PerLeg.read(in) : null;
        checkout.steps.challenge = (flags & HAS_CHALLENGE) != 0 ? Challenge.read(in) : null;
        checkout.returns = (flags & HAS_RETURNS) != 0 ? Returns.read(in) : Returns.NONE;
        checkout.restores = (flags & RESTORED) != 0 ? in.count() : 0;
        checkout.steps.skipsVoidKeys = (flags & SKIPS_VOID_KEYS) != 0;
        checkout.steps.voidNamesLegs = (flags & VOID_NAMES_LEGS) != 0;
        checkout.resent = (flags & RESENT) != 0;
        return checkout;
    }
}
