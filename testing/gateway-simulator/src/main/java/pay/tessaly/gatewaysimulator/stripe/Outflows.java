package pay.tessaly.gatewaysimulator.stripe;

import java.util.Locale;
import java.util.Map;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.rules.Backend;
import pay.tessaly.gatewaysimulator.stripe.Stored.Intent;
import pay.tessaly.gatewaysimulator.stripe.Stored.Refund;
import pay.tessaly.gatewaysimulator.stripe.Stored.Transfer;

/** Refunds and transfers. Only their idempotency key keeps a repeat from paying again. */
record Outflows(Account account) {
    /** Every other id that starts with {@code acct_} is a connected account. */
    static final String NO_ACCOUNT = "acct_missing";

    Intent refundedBy(Form form) {
        return form.text("charge").isEmpty()
                ? account.intent(form.required("payment_intent"), 400)
                : account.ofCharge(form.text("charge"), 400);
    }

    /** @param decided runs, without the lock, when a pending refund is decided */
    Refund refund(Form form, Runnable decided) {
        Intent intent = refundedBy(form);
        if (intent.capture == 0) {
            throw ApiError.invalid("", "An intent that isn't captured can't be refunded. Cancel it.");
        }
        long left = intent.received - account.refunded(intent);
        long amount = refundAmount(intent, form);
        Units.requireChargeable(amount, intent.currency);
        Map<String, String> metadata = form.metadata();
        Backend backend = account.backend();
        Backend.Asked asked = refundIn(form);
        String id = account.newId("re_");
        if (intent.disputed > 0) {
            throw account.refuse(id, asked, ApiError.invalid("charge_disputed", "The charge is disputed."));
        } else if (left == 0) {
            throw account.refuse(
                    id, asked, ApiError.invalid("charge_already_refunded", "The charge is refunded already."));
        } else if (amount > left) {
            throw account.refuse(
                    id,
                    asked,
                    ApiError.invalid("", "The amount is more than is left.").with("param", "amount"));
        }
        boolean pending = backend.chance(backend.weather().async());
        int operation = account.note(backend.make(id, asked, pending, 0));
        if (pending) {
            backend.decideLater(operation, decided);
        }
        var refund = new Refund(id, intent.id, amount, metadata, backend.nowUs(), operation);
        account.stored().refunds.put(id, refund);
        intent.refunds.add(id);
        return refund;
    }

    Transfer transfer(Form form) {
        String currency = form.required("currency").toLowerCase(Locale.ROOT);
        String destination = form.required("destination");
        long amount = transferAmount(form);
        Map<String, String> metadata = form.metadata();
        Backend backend = account.backend();
        Backend.Asked asked = transferIn(form);
        String id = account.newId("tr_");
        if (!destination.startsWith("acct_") || destination.equals(NO_ACCOUNT)) {
            throw account.refuse(
                    id, asked, ApiError.missing(400, "destination", destination).with("param", "destination"));
        } else if (account.stored().terms.checksBalance() && new Balance(account).available(currency) < amount) {
            throw account.refuse(
                    id, asked, ApiError.invalid("balance_insufficient", "The available balance is too low."));
        }
        int operation = account.note(backend.make(id, asked, false, 0));
        if (backend.state(operation).status() == OperationStatus.DECLINED) {
            throw ApiError.invalid("transfers_not_allowed", "The destination can't receive transfers.");
        }
        String group = form.text("transfer_group");
        var transfer = new Transfer(id, amount, currency, destination, group, metadata, backend.nowUs(), operation);
        account.stored().transfers.put(id, transfer);
        account.join(group, id);
        return transfer;
    }

    /** Puts a call that will never be completed into the true record, as declined. */
    void abandon(Endpoint endpoint, Form form) {
        Backend.Asked asked = endpoint == Endpoint.CREATE_REFUND ? refundIn(form) : transferIn(form);
        account.refuse(account.newId("txn_"), asked, ApiError.internal());
    }

    private Backend.Asked refundIn(Form form) {
        Intent intent = refundedBy(form);
        return Account.asked(
                OperationType.REFUND,
                refundAmount(intent, form),
                intent.currency,
                intent.capture,
                Account.labels(form.metadata(), Account.LABEL));
    }

    private long refundAmount(Intent intent, Form form) {
        return form.number("amount", intent.received - account.refunded(intent), 1, Intents.AMOUNT_MAX);
    }

    private static Backend.Asked transferIn(Form form) {
        Map<String, String> labels = Account.labels(form.metadata(), Account.LABEL);
        return Account.asked(
                OperationType.PAYOUT,
                transferAmount(form),
                form.required("currency").toLowerCase(Locale.ROOT),
                0,
                labels,
                "",
                labels.getOrDefault("seller", form.required("destination")));
    }

    private static long transferAmount(Form form) {
        form.required("amount");
        return form.number("amount", 0, 1, Long.MAX_VALUE / 100);
    }
}
