package pay.tessaly.stripe;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.engine.connector.Connector.Order;
import pay.tessaly.engine.connector.Errand.Failure;
import pay.tessaly.engine.connector.Operation;
import tools.jackson.databind.JsonNode;

/** Refunds and transfers. Only the key keeps Stripe from paying again, so the node alone decides when a key is sent or given up. */
record Outflows(Api api) {
    private static final Logger LOG = LoggerFactory.getLogger(Outflows.class);

    void refund(Order order, Consumer<Operation> then) {
        pay(order, "refund", new Form().with("charge", order.subject()), Outflows::refundIn, then);
    }

    void transfer(Order order, Consumer<Operation> then) {
        Form form = new Form()
                .with("currency", order.currency().toLowerCase(Locale.ROOT))
                .with("destination", order.destination())
                .with("transfer_group", Labels.groupOf(order.reference()))
                .with(Labels.OWN.field(Labels.SELLER), order.subject());
        pay(order, "transfer", form, Outflows::transferIn, then);
    }

    private void pay(
            Order order, String object, Form form, Function<JsonNode, Operation> reader, Consumer<Operation> then) {
        if (object.equals("refund")
                ? Amounts.fitsCard(order.amount(), order.currency())
                : Amounts.fits(order.amount(), order.currency())) {
            Labels.OWN.add(order, form).with("amount", Amounts.toStripe(order.amount(), order.currency()));
            send(order, object, form, false, json -> then.accept(reader.apply(json)), then);
        } else {
            then.accept(Operation.refused(order, "amount_not_whole"));
        }
    }

    /**
     * An error is final only if Stripe has stored it under the key. Otherwise a copy that is held up could succeed after this one was
     * refused, as when funds have come in meanwhile. Only a replay shows that it is stored, so the request is sent a second time.
     * Stripe stores no error about a parameter's form, but every copy has the same parameters.
     */
    private void send(
            Order order,
            String object,
            Form form,
            boolean isRepeat,
            Consumer<JsonNode> made,
            Consumer<Operation> refused) {
        api.post(object + 's', form, order.key(), answer -> {
            String code = Api.codeOf(answer.error(), "invalid_request");
            if (answer.is(object)) {
                made.accept(answer.body());
            } else if (answer.isRefusal() && (answer.isStored() || code.startsWith("parameter_"))) {
                refused.accept(Operation.refused(order, code));
            } else if (answer.isRefusal() && !isRepeat) {
                send(order, object, form, true, made, refused);
            } else if (answer.isRefusal()) {
                LOG.warn("Stripe refuses {} with {}, and hasn't stored that under its key", order.reference(), code);
                api.errand().fail(Failure.REJECTED);
            } else if (answer.isStoredError()) {
                api.errand().fail(answer.namesKey() ? Failure.ERROR_REPLAYED : Failure.KEY_SPOILED);
            } else {
                api.errand().fail(Failure.UNKNOWN);
            }
        });
    }

    /**
     * A refund has succeeded once its money has left the balance, even if the shopper's bank has yet to confirm it. Its row is in the
     * feed by then, and a failure will have a row of its own. One that waits for funds hasn't, and may yet expire.
     */
    static Operation refundIn(JsonNode refund) {
        Operation.State state = switch (refund.path("status").asString("")) {
            case "succeeded" -> new Operation.Succeeded();
            case "failed", "canceled" ->
                new Operation.Declined(refund.path("failure_reason").asString("failed"));
            default ->
                Api.idIn(refund.path("balance_transaction")).isEmpty()
                                || refund.path("pending_reason").asString("").equals("insufficient_funds")
                        ? new Operation.Pending()
                        : new Operation.Succeeded();
        };
        return operation(refund, "refund", state, Api.idIn(refund.path("charge")));
    }

    static Operation transferIn(JsonNode transfer) {
        return operation(transfer, "payout", new Operation.Succeeded(), "");
    }

    private static Operation operation(JsonNode json, String type, Operation.State state, String parent) {
        return new Operation(
                Api.idIn(json),
                type,
                Labels.OWN.reference(json),
                state,
                Amounts.in(json, "amount"),
                Amounts.currencyOf(json),
                parent,
                Labels.OWN.metadata(json),
                List.of());
    }
}
