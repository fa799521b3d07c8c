package pay.tessaly.stripe;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.engine.connector.Connector.Page;
import pay.tessaly.engine.connector.Errand;
import pay.tessaly.engine.connector.Errand.Failure;
import pay.tessaly.engine.connector.Transaction;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.json.Json;
import tools.jackson.databind.JsonNode;

/** Turns balance transactions into rows of the settlement feed. A type that isn't named here opens a break, with Stripe's name for it. */
record Transactions(Api api) {
    /** A page ends early rather than read more, so that a wave of disputes can't keep it from ever meeting its deadline. */
    private static final int MAX_ORIGINALS_READ = 4;

    /** Stripe keeps this money back, or frees it again. It is the platform's all the while, so the ledger has nothing to book. */
    private static final Set<String> OF_RESERVES = Set.of(
            "payment_network_reserve_hold",
            "payment_network_reserve_release",
            "payout_minimum_balance_hold",
            "payout_minimum_balance_release",
            "reserve_hold",
            "reserve_release",
            "reserve_transaction",
            "reserved_funds");

    void list(long fromS, long toS, String after, Consumer<Page> then) {
        Form form = Form.pageAfter(after)
                .with("created[gte]", fromS)
                .with("created[lt]", toS)
                .expanding("data.source");
        api.get("balance_transactions", form, "list", page -> convert(page, new ArrayList<>(), 0, then));
    }

    /** A dispute or a transfer's reversal has no labels of ours, so the object that it takes back is read. */
    private void convert(JsonNode page, List<Transaction> found, int reads, Consumer<Page> then) {
        while (found.size() < page.path("data").size()) {
            JsonNode next = page.path("data").path(found.size());
            JsonNode source = next.path("source");
            String kind = switch (kindOf(source)) {
                case "dispute" -> "charge";
                case "transfer_reversal" -> "transfer";
                case "refund" -> typeOf(next).equals("payment_failure_refund") ? "charge" : "";
                default -> "";
            };
            if (kind.isEmpty() || !Api.isId(Api.idIn(source.path(kind)))) {
                found.add(of(next, source));
            } else if (reads == MAX_ORIGINALS_READ) {
                then.accept(new Page(found, found.getLast().id()));
                return;
            } else {
                readOriginal(kind, Api.idIn(source.path(kind)), original -> {
                    found.add(of(next, original));
                    convert(page, found, reads + 1, then);
                });
                return;
            }
        }
        then.accept(new Page(found, Api.cursorAfter(page)));
    }

    /** One that Stripe will never show comes without labels. Its row then opens a break, and doesn't hold up all later rows. */
    private void readOriginal(String kind, String id, Consumer<JsonNode> then) {
        Errand forgiving = api.errand().failingTo(failure -> {
            if (failure == Failure.NO_SUCH_OPERATION || failure == Failure.REJECTED) {
                then.accept(Json.MAPPER.createObjectNode().put("object", kind).put("id", id));
            } else {
                api.errand().fail(failure);
            }
        });
        new Api(forgiving).get(kind + "s/" + id, new Form(), kind, then);
    }

    private static String kindOf(JsonNode object) {
        return object.path("object").asString("");
    }

    private static String typeOf(JsonNode transaction) {
        return transaction.path("type").asString("");
    }

    /** @param original the charge, refund or transfer that it is for, if any */
    static Transaction of(JsonNode transaction, JsonNode original) {
        String id = Api.idIn(transaction);
        String currency = Amounts.currencyOf(transaction);
        long fee = Amounts.in(transaction, "fee");
        // Cards that the account issues have a balance of their own, which no sale, refund or transfer uses.
        boolean isOurs = !transaction.path("balance_type").asString("").equals("issuing");
        List<Transaction.Row> rows = new ArrayList<>();
        if (isOurs && !OF_RESERVES.contains(typeOf(transaction))) {
            rows.add(mainRow(transaction, original));
        }
        List<Transaction.Row> reserved = isOurs && rows.isEmpty()
                ? List.of(new Transaction.Row(id, "bank_transfer", "", "", currency, Amounts.in(transaction, "amount")))
                : List.of();
        if (isOurs && fee != 0) {
            rows.add(new Transaction.Row(
                    id + ":fee", fee > 0 ? "fee" : "fee_reversal", "", "", currency, Math.abs(fee)));
        }
        return new Transaction(id, transaction.path("created").asLong(0), rows, reserved);
    }

    private static Transaction.Row mainRow(JsonNode transaction, JsonNode original) {
        String own = Api.idIn(transaction);
        String source = Api.idIn(original);
        String currency = Amounts.currencyOf(transaction);
        long net = Amounts.in(transaction, "amount");
        String reference = Labels.OWN.reference(original);
        // A charge keeps the labels that its intent had before the capture.
        String ofCapture = References.captureOf(reference);
        String type = typeOf(transaction);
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
                new Transaction.Row(own, net < 0 ? "fee" : "fee_reversal", "", "", currency, Math.abs(net));
            case "payout", "payout_cancel", "payout_failure", "topup", "topup_reversal" ->
                new Transaction.Row(own, "bank_transfer", "", "", currency, net);
            default -> null;
        };
        boolean isUnderstood = row != null
                && !row.id().isEmpty()
                && isFor(row.type(), kindOf(original))
                && (row.amount() > 0 || row.type().equals("bank_transfer"));
        return row != null && isUnderstood ? row : new Transaction.Row(own, "stripe_" + type, "", "", currency, net);
    }

    /** A row that named another kind of object would be matched with the wrong operation, or with none. */
    private static boolean isFor(String rowType, String kind) {
        return switch (rowType) {
            case "capture", "capture_failure", "chargeback", "chargeback_reversal" -> kind.equals("charge");
            case "refund", "refund_failure" -> kind.equals("refund");
            case "payout", "payout_return" -> kind.equals("transfer");
            default -> true;
        };
    }
}
