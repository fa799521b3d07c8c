package pay.tessaly.money.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.Text;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.checkout.EndedLeg;
import pay.tessaly.money.checkout.PerLeg;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.journal.Currencies;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Decline;
import pay.tessaly.money.saga.Declines;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Step;
import pay.tessaly.money.saga.Stored;

/** A movement that this shard has on record, and whom it concerns. A payout has no checkout. */
public record Booked(
        Text operation,
        Movement.Type type,
        String currency,
        long amount,
        String parent,
        String detail,
        String checkout,
        Text sellerText,
        GatewayNumber gateway)
        implements Encodable {
    public Booked(Movement movement, String checkout, String seller, GatewayNumber gateway) {
        this(
                Text.of(movement.id()),
                movement.type(),
                movement.currency(),
                movement.amount(),
                movement.parent(),
                movement.detail(),
                checkout,
                Text.of(seller),
                gateway);
    }

    public Movement movement() {
        return new Movement(operation.toString(), type, currency, amount, parent, detail);
    }

    public long fingerprint() {
        return Movement.fingerprint(operation, type, currency, amount);
    }

    public String seller() {
        return sellerText.toString();
    }

    /** Its gateway's place in the list, if it has an {@link #owner}. */
    public int place(int gateways) {
        return gateway.place(owner(), gateways);
    }

    /** The id that decides which checkout shard has it. */
    public String subject() {
        return checkout.isEmpty() ? operation.toString() : checkout;
    }

    /** See {@link OperationRef#owner}. It is empty for what concerns the platform alone. */
    public String owner() {
        return checkout.isEmpty() ? seller() : checkout;
    }

    /** Lists the movements in a record of the history that the feed has a row for. Over the whole history, each is listed once. */
    public static void forEachIn(ShardHistory.Item item, Consumer<Booked> action) {
        switch (item.kind()) {
            case Stored.CHECKOUT -> forEachIn(Checkout.read(item.key(), item.value()), action);
            case Stored.ENDED_LEG -> {
                EndedLeg ended = EndedLeg.read(item.key(), item.value());
                if (!ended.checkout().steps().hasOneCapture()) {
                    forEachIn(ended.checkout(), ended.leg(), action);
                }
            }
            case Stored.REFUND, Stored.PAYOUT -> {
                Saga saga = transferIn(item);
                // A returned payout was written to the history before, when it was paid.
                if (!(saga instanceof Payout payout && payout.phase() == Payout.Phase.RETURNED)) {
                    forEachIn(saga, action);
                }
            }
            case Stored.LATE_FACT -> {
                Booked fact = LateFact.read(item.value()).booked();
                if (!fact.type.isFailure()) {
                    action.accept(fact);
                }
            }
            case Stored.DECLINE -> {
                Declines.Saved saved = Declines.Saved.read(item.value());
                if (saved.row() == Declines.Row.MATCHED_HERE) {
                    Decline reversal = saved.decline();
                    action.accept(new Booked(
                            new Movement(
                                    reversal.operation(),
                                    Movement.Type.REFUND,
                                    reversal.currency(),
                                    reversal.amount(),
                                    ""),
                            reversal.ref().owner(),
                            reversal.ref().part(),
                            saved.gateway()));
                }
            }
            default -> {}
        }
    }

    private static Saga transferIn(ShardHistory.Item item) {
        return item.kind() == Stored.REFUND
                ? Refund.read(item.key(), item.value())
                : Payout.read(item.key(), item.value());
    }

    /** The movements of the saga or late fact whose latest record this is. */
    public static List<Booked> allOf(ShardHistory.Item item) {
        List<Booked> all = new ArrayList<>();
        if (item.kind() == Stored.PAYOUT) {
            forEachIn(transferIn(item), all::add);
        } else if (item.kind() == Stored.RESTATED) {
            forEachIn(Checkout.read(item.key(), item.value()), all::add);
        } else {
            forEachIn(item, all::add);
        }
        return all;
    }

    /** Lists what the checkout has moved so far, and its own record will list. */
    public static void forEachIn(Checkout checkout, Consumer<Booked> action) {
        PerLeg legs = checkout.perLeg();
        CheckoutSteps steps = checkout.steps();
        for (int charge = steps.firstCharge(); charge < steps.endOfCharges(); charge++) {
            // A leg that ended alone has a record of its own, unless it shares its capture.
            if (legs == null || steps.hasOneCapture() || !legs.state(charge).hasEnded()) {
                forEachIn(checkout, charge, action);
            }
        }
    }

    private static void forEachIn(Checkout checkout, int charge, Consumer<Booked> action) {
        Text seller =
                charge == CheckoutSteps.NO_LEG ? Text.EMPTY : checkout.order().seller(charge);
        String currency = Currencies.code(checkout.order().currencyText());
        long amount = checkout.soldCard(charge);
        CheckoutSteps steps = checkout.steps();
        offer(
                steps.capture(charge),
                Movement.Type.CAPTURE,
                currency,
                amount,
                checkout.key(),
                seller,
                checkout.gateway(),
                action);
        offer(
                steps.reversal(charge),
                Movement.Type.REFUND,
                currency,
                amount,
                checkout.key(),
                seller,
                checkout.gateway(),
                action);
    }

    private static void forEachIn(Saga saga, Consumer<Booked> action) {
        switch (saga) {
            case Refund refund ->
                offer(
                        refund.step(),
                        Movement.Type.REFUND,
                        refund.currency(),
                        refund.shares().card(),
                        Saga.ownerOf(saga.key()),
                        Text.of(refund.seller()),
                        refund.gateway(),
                        action);
            case Payout payout ->
                offer(
                        payout.step(),
                        Movement.Type.PAYOUT,
                        payout.currency(),
                        payout.amount(),
                        "",
                        Text.of(Saga.ownerOf(saga.key())),
                        payout.gateway(),
                        action);
            default -> {}
        }
    }

    private static void offer(
            Step step,
            Movement.Type type,
            String currency,
            long amount,
            String checkout,
            Text seller,
            GatewayNumber gateway,
            Consumer<Booked> action) {
        if (step.hasSucceeded()) {
            action.accept(new Booked(
                    step.operationText(), type, currency, amount - step.withheld(), "", "", checkout, seller, gateway));
        }
    }

    @Override
    public void write(Encoder out) {
        movement().write(out);
        Origin.UNKNOWN.at(gateway).writeIfKnown(out).text(checkout).text(seller());
    }

    public static Booked read(Decoder in) {
        Movement movement = Movement.read(in);
        GatewayNumber gateway = Origin.readIfKnown(in).gateway();
        return new Booked(movement, in.text(), in.text(), gateway);
    }
}
