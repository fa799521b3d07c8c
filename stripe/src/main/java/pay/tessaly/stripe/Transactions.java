package pay.tessaly.stripe;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.engine.connector.Connector.Page;
import pay.tessaly.engine.connector.Transaction;
import pay.tessaly.engine.gateway.References;
import tools.jackson.databind.JsonNode;

/** Turns balance transactions into rows of the settlement feed. A type that isn't named here opens a break, with Stripe's name for it. */
record Transactions(Api api) {
    void list(long fromS, long toS, String after, Consumer<Page> then) {
        Form form = Form.pageAfter(after)
                .with("created[gte]", fromS)
                .with("created[lt]", toS)
                .expanding("data.source");
        api.get("balance_transactions", form, "list", page -> {
            List<Transaction> found = new ArrayList<>();
            convert(page.path("data").iterator(), found, () -> then.accept(new Page(found, Api.cursorAfter(page))));
        });
    }

    /** A dispute or a transfer's reversal has no labels of ours, so the object that it takes back is read. */
    private void convert(Iterator<JsonNode> rest, List<Transaction> found, Runnable then) {
        while (rest.hasNext()) {
            JsonNode next = rest.next();
            JsonNode source = next.path("source");
            String original = switch (source.path("object").asString("")) {
                case "dispute" -> "charge";
                case "transfer_reversal" -> "transfer";
                default -> "";
            };
            if (!original.isEmpty() && Api.isId(Api.idIn(source.path(original)))) {
                api.get(original + "s/" + Api.idIn(source.path(original)), new Form(), original, labelled -> {
                    found.add(of(next, labelled));
                    convert(rest, found, then);
                });
                return;
            }
            found.add(of(next, source));
        }
        then.run();
    }

    /** @param original the charge, refund or transfer that it is for, if any */
    static Transaction of(JsonNode transaction, JsonNode original) {
        String id = Api.idIn(transaction);
        String currency = Amounts.currencyOf(transaction);
        long fee = Amounts.in(transaction, "fee");
        List<Transaction.Row> rows = new ArrayList<>(List.of(mainRow(transaction, original)));
        if (fee != 0) {
            rows.add(new Transaction.Row(
                    id + ":fee", fee > 0 ? "fee" : "stripe_fee_refund", "", "", currency, Math.abs(fee)));
        }
        return new Transaction(id, transaction.path("created").asLong(0), rows);
    }

    private static Transaction.Row mainRow(JsonNode transaction, JsonNode original) {
        String own = Api.idIn(transaction);
        String source = Api.idIn(original);
        String currency = Amounts.currencyOf(transaction);
        long net = Amounts.in(transaction, "amount");
        String reference = Labels.OWN.reference(original);
        // A charge keeps the labels that its intent had before the capture.
        String ofCapture = References.captureOf(reference);
        String type = transaction.path("type").asString("");
        Transaction.Row row = switch (type.equals("adjustment")
                ? transaction.path("reporting_category").asString("")
                : type) {
            case "charge", "payment" ->
                new Transaction.Row(
                        source, "capture", ofCapture, Api.idIn(original.path(Intent.OBJECT)), currency, net);
            case "refund", "payment_refund" ->
                new Transaction.Row(source, "refund", reference, Api.idIn(original.path("charge")), currency, -net);
            case "transfer" -> new Transaction.Row(source, "payout", reference, "", currency, -net);
            case "dispute" -> new Transaction.Row(own, "chargeback", ofCapture, source, currency, -net);
            case "dispute_reversal" ->
                new Transaction.Row(own, "chargeback_reversal", ofCapture, source, currency, net);
            case "payment_failure_refund" ->
                new Transaction.Row(source, "capture_failure", ofCapture, "", currency, -net);
            case "refund_failure" -> new Transaction.Row(source, "refund_failure", reference, "", currency, net);
            case "transfer_refund", "transfer_cancel", "transfer_failure" ->
                new Transaction.Row(own, "payout_return", reference, source, currency, net);
            case "fee", "stripe_fee", "stripe_fx_fee", "tax_fee" ->
                new Transaction.Row(own, "fee", "", "", currency, -net);
            case "payout", "payout_cancel", "payout_failure", "topup", "topup_reversal" ->
                new Transaction.Row(own, "bank_transfer", "", "", currency, net);
            default -> null;
        };
        boolean isUnderstood = row != null
                && !row.id().isEmpty()
                && (row.amount() > 0 || row.type().equals("bank_transfer"));
        return row != null && isUnderstood ? row : new Transaction.Row(own, "stripe_" + type, "", "", currency, net);
    }
}
