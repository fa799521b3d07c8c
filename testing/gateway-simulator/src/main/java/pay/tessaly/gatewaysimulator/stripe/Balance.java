package pay.tessaly.gatewaysimulator.stripe;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.rules.Backend;
import pay.tessaly.gatewaysimulator.stripe.Stored.Transaction;

/** The account's balance. Each row of the book's feed becomes one balance transaction. */
record Balance(Account account) {
    /** The true record names a transaction's fee by the transaction's id and this. */
    private static final String FEE = ":fee";

    private static final double EXCHANGE_RATE = 1.1;

    /** @param sign what an amount of the book adds to the balance */
    private record Kind(String type, String category, int sign) {}

    void catchUp() {
        Stored stored = account.stored();
        for (List<Backend.Row> rows = backend().rowsAfter(stored.rows);
                !rows.isEmpty();
                rows = backend().rowsAfter(stored.rows)) {
            stored.rows += rows.size();
            rows.stream()
                    .filter(row -> !backend().idOf(row.operation()).endsWith(FEE))
                    .forEach(this::add);
        }
    }

    private static Kind kindOf(Backend.Row row) {
        return switch (row.type()) {
            case CAPTURE ->
                row.isFailure()
                        ? new Kind("payment_failure_refund", "charge_failure", -1)
                        : new Kind("charge", "charge", 1);
            case REFUND ->
                row.isFailure() ? new Kind("refund_failure", "refund_failure", 1) : new Kind("refund", "refund", -1);
            case PAYOUT ->
                row.isFailure()
                        ? new Kind("transfer_failure", "transfer_reversal", 1)
                        : new Kind("transfer", "transfer", -1);
            case CHARGEBACK -> new Kind("adjustment", "dispute", -1);
            case CHARGEBACK_REVERSAL -> new Kind("adjustment", "dispute_reversal", 1);
            case PAYOUT_RETURN -> new Kind("transfer_refund", "transfer_reversal", 1);
            case FEE -> new Kind("stripe_fee", "fee", -1);
            case FEE_REVERSAL -> new Kind("stripe_fee", "fee", 1);
            case BANK_TRANSFER -> row.amount() < 0 ? new Kind("payout", "payout", 1) : new Kind("topup", "topup", 1);
            case RESERVE_HOLD, AUTHORIZATION, VOID ->
                new Kind("connect_collection_transfer", "connect_collection_transfer", 1);
        };
    }

    private void add(Backend.Row row) {
        Stored stored = account.stored();
        Terms terms = stored.terms;
        Kind kind = kindOf(row);
        String asked = row.currency().toLowerCase(Locale.ROOT);
        boolean isConverted = !terms.currencies().contains(asked);
        String currency = isConverted ? terms.currencies().getFirst() : asked;
        long amount = isConverted ? Math.round(row.amount() * EXCHANGE_RATE) : Units.fromBook(row.amount(), asked);
        String operation = backend().idOf(row.operation());
        String id = row.type().isStartedByGateway() ? operation : account.newId("txn_");
        long fee = Units.fromBook(feeOf(row, Units.toBook(amount, currency)), currency);
        if (fee != 0) {
            OperationType type = fee > 0 ? OperationType.FEE : OperationType.FEE_REVERSAL;
            Backend.Asked booked = Account.asked(type, Math.abs(fee), currency, 0, Map.of());
            backend().answered(backend().make(id + FEE, booked, false, 0));
        }
        String source = sourceOf(row, operation);
        if (source.startsWith("dp_")) {
            account.ofCharge(source.replaceFirst("dp_", "ch_"), 404).disputed -= kind.sign * amount;
        }
        List<Transaction> all = stored.transactions;
        long nowUs =
                Math.max(backend().nowUs(), all.isEmpty() ? 0 : all.getLast().createdUs());
        long lateUs = backend().chance(terms.lateRows()) ? backend().below(terms.lateRowMs() * 1000) : 0;
        long pendingUs = kind.type.equals("charge") ? terms.pendingMs() * 1000 : 0;
        all.add(new Transaction(
                id,
                kind.type,
                kind.category,
                source,
                kind.sign * amount,
                fee,
                currency,
                isConverted,
                nowUs,
                nowUs + lateUs,
                nowUs + pendingUs));
        long reserved = kind.type.equals("charge") ? amount * terms.reserveBps() / 10_000 : 0;
        if (reserved > 0) {
            all.add(new Transaction(
                    account.newId("txn_"),
                    "reserve_hold",
                    "risk_reserved_funds",
                    "",
                    -reserved,
                    0,
                    currency,
                    false,
                    nowUs,
                    nowUs,
                    nowUs + pendingUs));
        }
        stored.totals.merge(currency, kind.sign * amount - fee - reserved, Long::sum);
    }

    /** In the book's units. */
    private long feeOf(Backend.Row row, long amount) {
        Terms terms = account.stored().terms;
        if (row.type() == OperationType.CAPTURE && !row.isFailure()) {
            return Math.round(amount * terms.feeBps() / 10_000.0) + terms.feeFixed();
        }
        return switch (row.type()) {
            case CHARGEBACK -> terms.disputeFee();
            case CHARGEBACK_REVERSAL -> -terms.disputeFee();
            default -> 0;
        };
    }

    /** A dispute has the digits of its charge, and a transfer's reversal those of its transfer. */
    private String sourceOf(Backend.Row row, String operation) {
        int parent = backend().state(row.operation()).parent();
        return switch (row.type()) {
            case CAPTURE, REFUND, PAYOUT -> operation;
            case CHARGEBACK, CHARGEBACK_REVERSAL -> backend().idOf(parent).replaceFirst("ch_", "dp_");
            case PAYOUT_RETURN -> backend().idOf(parent).replaceFirst("tr_", "trr_");
            default -> "";
        };
    }

    long available(String currency) {
        return account.stored().totals.getOrDefault(currency, 0L) - pending(currency);
    }

    long pending(String currency) {
        long nowUs = backend().nowUs();
        long oldestUs = nowUs - account.stored().terms.pendingMs() * 1000;
        return account.stored().transactions.reversed().stream()
                .takeWhile(each -> each.createdUs() >= oldestUs)
                .filter(each -> each.availableUs() > nowUs && each.currency().equals(currency))
                .mapToLong(each -> each.amount() - each.fee())
                .sum();
    }

    /** Those from the first time up to the second, oldest first. */
    List<Transaction> between(long fromUs, long toUs) {
        int from = firstFrom(fromUs);
        return account.stored().transactions.subList(from, Math.max(from, firstFrom(toUs)));
    }

    private int firstFrom(long timeUs) {
        List<Transaction> all = account.stored().transactions;
        int low = 0;
        for (int high = all.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (all.get(middle).createdUs() < timeUs) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private Backend backend() {
        return account.backend();
    }
}
