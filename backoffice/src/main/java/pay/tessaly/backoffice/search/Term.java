package pay.tessaly.backoffice.search;

import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.Text;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.checkout.SpareOperation;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Stored;

/** What can be searched for, and which records have it. */
public record Term(Field field, String text) implements Encodable {
    /** The order is part of the stored hashes. */
    public enum Field {
        SHOPPER,
        /** The gateway's id of a checkout's operation, of one of its refunds, or of a late fact about either. */
        OPERATION,
        /** A checkout's id, which finds its refunds. */
        REFUNDS_OF;

        static final List<Field> ALL = List.of(values());
    }

    long hash() {
        return hash(field, Text.of(text));
    }

    static long hash(Field field, Text text) {
        return HashRange.hash(text) * (2L * field.ordinal() + 1);
    }

    /** The checkout, refund, spare operation or late fact in a record, or null. It uses the record's value up. */
    static @Nullable Encodable subjectOf(ShardHistory.Item item) {
        return switch (item.kind()) {
            case Stored.CHECKOUT, Stored.PARKED, Stored.NEW_HOLD, Stored.RESTATED ->
                Checkout.read(item.key(), item.value());
            case Stored.REFUND -> Refund.read(item.key(), item.value());
            case Stored.SPARE_OPERATION -> SpareOperation.read(item.value());
            case Stored.LATE_FACT -> LateFact.read(item.value());
            default -> null;
        };
    }

    static void forEachOf(Encodable subject, BiConsumer<Field, Text> action) {
        switch (subject) {
            case Checkout checkout -> {
                action.accept(Field.SHOPPER, checkout.order().shopperText());
                CheckoutSteps steps = checkout.steps();
                offer(steps.authorization(), action);
                steps.declinedAttempts().forEach(each -> action.accept(Field.OPERATION, Text.of(each.operation())));
                Challenge challenge = checkout.challenge();
                if (challenge != null) {
                    action.accept(Field.OPERATION, Text.of(challenge.operation()));
                }
                offer(steps.voiding(), action);
                for (int charge = steps.firstCharge(); charge < steps.endOfCharges(); charge++) {
                    offer(steps.capture(charge), action);
                    offer(steps.reversal(charge), action);
                }
            }
            case Refund refund -> {
                action.accept(Field.REFUNDS_OF, Text.of(Saga.ownerOf(refund.key())));
                offer(refund.step(), action);
            }
            case SpareOperation spare -> action.accept(Field.OPERATION, Text.of(spare.operation()));
            case LateFact fact
            when !fact.booked().checkout().isEmpty() ->
                action.accept(Field.OPERATION, fact.booked().operation());
            default -> {}
        }
    }

    private static void offer(Step step, BiConsumer<Field, Text> action) {
        Text operation = step.operationText();
        if (!operation.isEmpty()) {
            action.accept(Field.OPERATION, operation);
        }
    }

    boolean isIn(Encodable subject) {
        boolean[] found = {false};
        Text wanted = Text.of(text);
        forEachOf(subject, (its, value) -> found[0] |= its == field && value.equals(wanted));
        return found[0];
    }

    @Override
    public void write(Encoder out) {
        out.choice(field).text(text);
    }

    static Term read(Decoder in) {
        return new Term(in.choice(Field.ALL), in.text());
    }
}
