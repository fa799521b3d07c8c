package pay.tessaly.gatewaysimulator.stripe;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.rules.Backend;
import pay.tessaly.gatewaysimulator.stripe.Account.Status;
import pay.tessaly.gatewaysimulator.stripe.Stored.Intent;

/** The writes to payment intents. An intent makes at most one hold at a time, and is captured at most once. */
record Intents(Account account) {
    static final long AMOUNT_MAX = 99_999_999;

    /** Where a challenge ends when the confirmation names no page, and so is left to a script in the browser. */
    static final String NO_PAGE = "about:blank";

    Intent create(Form form, long latencyUs) {
        var intent = new Intent();
        intent.currency = form.required("currency").toLowerCase(Locale.ROOT).intern();
        form.required("amount");
        intent.amount = form.number("amount", 0, 1, AMOUNT_MAX);
        if (!intent.currency.matches("[a-z]{3}")) {
            throw ApiError.invalid("", "Invalid currency: " + intent.currency).with("param", "currency");
        } else if (!form.flag("confirm") && !form.text("return_url").isEmpty()) {
            throw ApiError.invalid("", "return_url needs confirm to be true.").with("param", "return_url");
        }
        Units.requireChargeable(intent.amount, intent.currency);
        intent.metadata = Map.copyOf(form.metadata());
        intent.id = account.newId("pi_");
        intent.paymentMethod = form.text("payment_method");
        intent.customer = form.text("customer");
        if (intent.amount < Units.leastCharge(intent.currency)) {
            throw account.refuse(intent.id, holdOf(intent, "", ""), tooSmall("amount"));
        }
        requireUsable(intent, intent.paymentMethod);
        intent.group = form.text("transfer_group");
        intent.isManual = form.text("capture_method").equals("manual");
        intent.createdUs = backend().nowUs();
        intent.workedUs = form.flag("confirm") ? 0 : latencyUs;
        account.stored().intents.put(intent.id, intent);
        account.join(intent.group, intent.id);
        return form.flag("confirm") ? confirm(intent, form) : intent;
    }

    /** A decline takes the card from the intent, so only a request that names one can try again. A challenge starts anew. */
    Intent confirm(Intent intent, Form form) {
        Status status = account.status(intent);
        String card = form.text("payment_method");
        if (status == Status.REQUIRES_ACTION) {
            intent.challengeRestarts++;
            return intent;
        } else if (status != Status.REQUIRES_CONFIRMATION
                && (status != Status.REQUIRES_PAYMENT_METHOD || card.isEmpty())) {
            throw unexpectedState(intent, "confirmed");
        }
        requireUsable(intent, card.isEmpty() ? intent.paymentMethod : card);
        intent.paymentMethod = card.isEmpty() ? intent.paymentMethod : card;
        if (intent.customer.isEmpty() && intent.paymentMethod.matches("pm_(?!card_).*")) {
            account.stored().usedCards.add(intent.paymentMethod);
        }
        intent.returnUrl = form.text("return_url");
        intent.chargeMetadata = intent.metadata;
        boolean allowsChallenge = !form.flag("error_on_requires_action") && !form.flag("off_session");
        String page = intent.returnUrl.isEmpty() ? NO_PAGE : intent.returnUrl;
        Backend.Asked hold =
                holdOf(intent, tokenOf(intent.paymentMethod, form.flag("off_session")), allowsChallenge ? page : "");
        intent.authorization = account.note(backend().make(intent.id, hold, false, intent.workedUs));
        if (account.status(intent) == Status.REQUIRES_PAYMENT_METHOD) {
            var views = new Views(account);
            throw views.declineOf(intent).with("payment_intent", views.intent(intent));
        }
        return !intent.isManual && account.status(intent) == Status.REQUIRES_CAPTURE
                ? capture(intent, intent.amount, Map.of())
                : intent;
    }

    private static Backend.Asked holdOf(Intent intent, String token, String page) {
        Map<String, String> labels = Account.labels(intent.metadata, Account.LABEL);
        return Account.asked(OperationType.AUTHORIZATION, intent.amount, intent.currency, 0, labels, token, page);
    }

    private void requireUsable(Intent intent, String card) {
        if (card.equals("pm_missing") || account.stored().usedCards.contains(card)) {
            throw account.refuse(
                    account.newId("txn_"),
                    holdOf(intent, "", ""),
                    card.equals("pm_missing")
                            ? ApiError.missing(400, "PaymentMethod", card).with("param", "payment_method")
                            : ApiError.invalid("", "A payment method without a customer can be used once."));
        }
    }

    private static ApiError tooSmall(String parameter) {
        return ApiError.invalid("amount_too_small", "The amount is below the least that can be charged.")
                .with("param", parameter);
    }

    /** Stripe's test cards stand for the simulator's, which serve here too. */
    private static String tokenOf(String paymentMethod, boolean isOffSession) {
        return switch (paymentMethod) {
            case "pm_card_chargeDeclined", "pm_card_visa_chargeDeclined" -> "tok_decline";
            case "pm_card_authenticationRequired", "pm_card_threeDSecure2Required" -> "tok_3ds";
            case "pm_card_authenticationRequiredSetupForOffSession" -> isOffSession ? paymentMethod : "tok_3ds";
            default -> paymentMethod;
        };
    }

    Intent capture(Intent intent, Form form) {
        if (account.status(intent) != Status.REQUIRES_CAPTURE) {
            throw unexpectedState(intent, "captured");
        }
        long amount = form.number("amount_to_capture", intent.amount, 1, AMOUNT_MAX);
        if (amount > intent.amount) {
            throw ApiError.invalid("amount_too_large", "The amount to capture is more than the hold.")
                    .with("param", "amount_to_capture");
        }
        Units.requireChargeable(amount, intent.currency);
        return capture(intent, amount, form.metadata());
    }

    /** What isn't captured is freed. */
    private Intent capture(Intent intent, long amount, Map<String, String> metadata) {
        Map<String, String> labels = Account.labels(metadata, Account.CAPTURE_LABEL);
        Backend.Asked asked =
                Account.asked(OperationType.CAPTURE, amount, intent.currency, intent.authorization, labels);
        if (amount < Units.leastCharge(intent.currency)) {
            throw account.refuse(account.newId("txn_"), asked, tooSmall("amount_to_capture"));
        }
        int capture = intent.isUncapturable ? 0 : account.note(backend().make(intent.chargeId(), asked, false, 0));
        if (capture == 0 || backend().state(capture).status() == OperationStatus.DECLINED) {
            intent.isUncapturable = true;
            throw new ApiError(402, "card_error", "card_declined", "The issuer declined the capture.")
                    .with("decline_code", "generic_decline")
                    .with("payment_intent", new Views(account).intent(intent));
        }
        intent.capture = capture;
        intent.received = amount;
        label(intent, metadata);
        if (List.of("pm_card_createDispute", "pm_card_createDisputeProductNotReceived")
                .contains(intent.paymentMethod)) {
            labels.keySet().retainAll(List.of("reference", "seller"));
            Backend.Asked dispute = Account.asked(OperationType.CHARGEBACK, amount, intent.currency, capture, labels);
            account.note(backend().make(account.newId("txn_"), dispute, false, 0));
        }
        return intent;
    }

    static Intent label(Intent intent, Map<String, String> metadata) {
        Map<String, String> all = new HashMap<>(intent.metadata);
        all.putAll(metadata);
        intent.metadata = Map.copyOf(all);
        return intent;
    }

    Intent cancel(Intent intent, Form form) {
        Status status = account.status(intent);
        if (status == Status.SUCCEEDED || intent.hasExpired) {
            // Nothing is left to free, but audits expect the true record to show that an undone order asked.
            release(intent);
        }
        if (status == Status.SUCCEEDED || status == Status.CANCELED) {
            throw unexpectedState(intent, "canceled");
        }
        intent.canceledUs = backend().nowUs();
        intent.cancellationReason = form.text("cancellation_reason");
        if (status == Status.REQUIRES_ACTION || status == Status.REQUIRES_CAPTURE) {
            release(intent);
        }
        return intent;
    }

    private void release(Intent intent) {
        if (intent.isReleased) {
            return;
        }
        intent.isReleased = true;
        Map<String, String> labels = Map.of("reference", intent.metadata.getOrDefault(Account.LABEL + "reference", ""));
        Backend.Asked asked = Account.asked(OperationType.VOID, 0, intent.currency, intent.authorization, labels);
        account.note(backend().make(intent.id + ":void", asked, false, 0));
    }

    private ApiError unexpectedState(Intent intent, String verb) {
        String status = account.status(intent).label();
        return ApiError.invalid(
                        "payment_intent_unexpected_state",
                        "An intent with the status %s can't be %s.".formatted(status, verb))
                .with("payment_intent", new Views(account).intent(intent));
    }

    private Backend backend() {
        return account.backend();
    }
}
