package pay.tessaly.gatewaysimulator.stripe;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.rules.Backend;
import pay.tessaly.gatewaysimulator.stripe.Account.Status;
import pay.tessaly.gatewaysimulator.stripe.Stored.Intent;
import pay.tessaly.gatewaysimulator.stripe.Stored.Refund;
import pay.tessaly.gatewaysimulator.stripe.Stored.Transaction;
import pay.tessaly.gatewaysimulator.stripe.Stored.Transfer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes the account's objects as Stripe shows them, with the fields that bear on money. */
record Views(Account account) {
    private static final List<String> EXPANDABLE =
            List.of("latest_charge", "payment_intent", "charge", "source", "transfer");

    static ObjectNode object(String kind, String id) {
        return ControlJson.MAPPER.createObjectNode().put("id", id).put("object", kind);
    }

    private static ObjectNode money(String kind, String id, long amount, String currency, long createdUs) {
        return object(kind, id).put("amount", amount).put("currency", currency).put("created", seconds(createdUs));
    }

    private static long seconds(long us) {
        return us / 1_000_000;
    }

    private static @Nullable String orNull(String text) {
        return text.isEmpty() ? null : text;
    }

    private static ObjectNode with(Map<String, String> metadata, ObjectNode json) {
        new TreeMap<>(metadata).forEach(json.putObject("metadata")::put);
        return json;
    }

    ObjectNode intent(Intent intent) {
        Status status = account.status(intent);
        boolean isDeclined = status == Status.REQUIRES_PAYMENT_METHOD && intent.authorization != 0;
        ObjectNode json = money("payment_intent", intent.id, intent.amount, intent.currency, intent.createdUs)
                .put("status", status.label())
                .put("amount_capturable", status == Status.REQUIRES_CAPTURE ? intent.amount : 0)
                .put("amount_received", intent.received)
                .put("capture_method", intent.isManual ? "manual" : "automatic")
                .put("canceled_at", intent.canceledUs == 0 ? null : Long.valueOf(seconds(intent.canceledUs)))
                .put("cancellation_reason", orNull(intent.cancellationReason))
                .put("client_secret", intent.id + "_secret_fake")
                .put("customer", orNull(intent.customer))
                .put("latest_charge", account.hasCharge(intent) ? intent.chargeId() : null)
                .put("livemode", false)
                .put("payment_method", isDeclined ? null : orNull(intent.paymentMethod))
                .put("transfer_group", orNull(intent.group))
                .putNull("next_action")
                .putNull("last_payment_error");
        if (isDeclined) {
            json.set("last_payment_error", declineOf(intent).fields());
        } else if (status == Status.REQUIRES_ACTION && intent.returnUrl.isEmpty()) {
            json.putObject("next_action").put("type", "use_stripe_sdk").putObject("use_stripe_sdk");
        } else if (status == Status.REQUIRES_ACTION) {
            json.putObject("next_action")
                    .put("type", "redirect_to_url")
                    .putObject("redirect_to_url")
                    .put("return_url", intent.returnUrl)
                    .put("url", backend().challengeUrl(intent.authorization, intent.challengeRestarts));
        }
        return with(intent.metadata, json);
    }

    ApiError declineOf(Intent intent) {
        return switch (backend().state(intent.authorization).declineCode()) {
            case "authentication_required" ->
                new ApiError(402, "card_error", "authentication_required", "The card needs a challenge.")
                        .with("decline_code", "authentication_required");
            case "authentication_failed" ->
                ApiError.invalid("payment_intent_authentication_failure", "The shopper failed the challenge.");
            default ->
                new ApiError(402, "card_error", "card_declined", "The issuer declined the card.")
                        .with("decline_code", "generic_decline")
                        .with("charge", intent.chargeId());
        };
    }

    ObjectNode charge(Intent intent) {
        boolean failed = !succeeded(intent.authorization) || (intent.capture != 0 && !succeeded(intent.capture));
        long refunded = account.refunded(intent);
        ObjectNode json = money("charge", intent.chargeId(), intent.amount, intent.currency, account.chargedUs(intent))
                .put("status", failed ? "failed" : "succeeded")
                .put("paid", !failed)
                .put("captured", intent.capture != 0)
                .put("amount_captured", intent.received)
                .put("amount_refunded", refunded)
                .put("refunded", refunded > 0 && refunded == intent.received)
                .put("disputed", intent.disputed > 0)
                .put("failure_code", failed ? "card_declined" : null)
                .put("livemode", false)
                .put("payment_intent", intent.id)
                .put("transfer_group", orNull(intent.group));
        json.putObject("outcome")
                .put("type", failed ? "issuer_declined" : "authorized")
                .put("reason", failed ? "generic_decline" : null);
        ObjectNode card =
                json.putObject("payment_method_details").put("type", "card").putObject("card");
        if (!failed && intent.isManual) {
            card.put("capture_before", seconds(account.captureBeforeUs(intent)));
        }
        return with(intent.chargeMetadata, json);
    }

    private boolean succeeded(int operation) {
        return backend().state(operation).status() == OperationStatus.SUCCEEDED;
    }

    /** A refund that waits for funds has no transaction yet. The fake's ids of those that have one lead nowhere. */
    ObjectNode refund(Refund refund) {
        Intent intent = account.intent(refund.intent(), 404);
        Backend.State state = backend().state(refund.operation());
        boolean failed = state.status() == OperationStatus.DECLINED;
        boolean hasMoved = succeeded(refund.operation()) || state.declineCode().equals("account_closed");
        ObjectNode json = money("refund", refund.id(), refund.amount(), intent.currency, refund.createdUs())
                .put("status", failed ? "failed" : state.status().label())
                .put("balance_transaction", hasMoved ? refund.id().replace("re_", "txn_") : null)
                .put("charge", intent.chargeId())
                .put("payment_intent", intent.id);
        return with(refund.metadata(), failed ? json.put("failure_reason", "declined") : json);
    }

    ObjectNode transfer(Transfer transfer) {
        return with(
                transfer.metadata(),
                money("transfer", transfer.id(), transfer.amount(), transfer.currency(), transfer.createdUs())
                        .put("destination", transfer.destination())
                        .put("livemode", false)
                        .put("transfer_group", orNull(transfer.group())));
    }

    ObjectNode dispute(Intent intent) {
        String id = intent.chargeId().replace("ch_", "dp_");
        return money(
                        "dispute",
                        id,
                        intent.disputed > 0 ? intent.disputed : intent.received,
                        intent.currency,
                        intent.createdUs)
                .put("status", intent.disputed > 0 ? "needs_response" : "won")
                .put("charge", intent.chargeId())
                .put("payment_intent", intent.id);
    }

    ObjectNode transaction(Transaction row) {
        return money("balance_transaction", row.id(), row.amount(), row.currency(), row.createdUs())
                .put("available_on", seconds(row.availableUs()))
                .put("balance_type", "payments")
                .put("exchange_rate", row.isConverted() ? Double.valueOf(1.1) : null)
                .put("fee", row.fee())
                .put("net", row.amount() - row.fee())
                .put("reporting_category", row.category())
                .put("source", orNull(row.source()))
                .put("status", row.availableUs() > backend().nowUs() ? "pending" : "available")
                .put("type", row.type());
    }

    /** It lists a currency only once that has had a transaction, which is the worse of what Stripe may do. */
    ObjectNode balance() {
        var balance = new Balance(account);
        ObjectNode json =
                ControlJson.MAPPER.createObjectNode().put("object", "balance").put("livemode", false);
        ArrayNode available = json.putArray("available");
        ArrayNode pending = json.putArray("pending");
        Set<String> listed =
                new LinkedHashSet<>(account.stored().terms.currencies().subList(0, 1));
        listed.addAll(account.stored().totals.keySet());
        for (String currency : listed) {
            available.addObject().put("amount", balance.available(currency)).put("currency", currency);
            pending.addObject().put("amount", balance.pending(currency)).put("currency", currency);
        }
        return json;
    }

    ObjectNode ownAccount() {
        ObjectNode json = object("account", backend().account().replace('-', '_'))
                .put("charges_enabled", true)
                .put("default_currency", account.stored().terms.currencies().getFirst());
        json.putObject("settings").putObject("payouts").putObject("schedule").put("interval", "manual");
        return json;
    }

    /** The object with this id. A row that was planted in the feed has an id of no object. */
    ObjectNode named(String id) {
        String digits = id.substring(id.indexOf('_') + 1);
        return switch (id.substring(0, id.indexOf('_') + 1)) {
            case "pi_" -> intent(account.intent(id, 404));
            case "ch_" -> charge(account.ofCharge(id, 404));
            case "re_" -> refund(account.refund(id));
            case "tr_" -> transfer(account.transfer(id));
            case "dp_" -> dispute(account.ofCharge("ch_" + digits, 404));
            case "trr_" -> object("transfer_reversal", id).put("transfer", "tr_" + digits);
            default -> with(Map.of(), object("charge", id));
        };
    }

    /** Replaces ids by their objects, along a path such as {@code data.source}. */
    void expand(JsonNode json, String path) {
        String[] steps = path.split("\\.", 2);
        JsonNode field = json.path(steps[0]);
        if (field.isString() && EXPANDABLE.contains(steps[0])) {
            field = named(field.stringValue());
            ((ObjectNode) json).set(steps[0], field);
        } else if (field.isMissingNode() || field.isString()) {
            throw ApiError.invalid("", "This property can't be expanded: " + steps[0]);
        }
        if (steps.length > 1 && field.isArray()) {
            field.forEach(each -> expand(each, steps[1]));
        } else if (steps.length > 1 && field.isObject()) {
            expand(field, steps[1]);
        }
    }

    private Backend backend() {
        return account.backend();
    }
}
