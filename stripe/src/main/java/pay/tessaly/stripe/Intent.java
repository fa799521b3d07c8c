package pay.tessaly.stripe;

import java.util.List;
import java.util.Map;
import pay.tessaly.engine.connector.Operation;
import pay.tessaly.engine.gateway.References;
import tools.jackson.databind.JsonNode;

/**
 * A payment intent, and the operations that it stands for.
 *
 * @param charge its latest charge, or no object if it has none
 */
record Intent(JsonNode json, JsonNode charge) {
    static final String OBJECT = "payment_intent";
    static final String VOID_SUFFIX = ":void";

    /** Labels an intent whose client secret may have reached a shopper, inside a challenge's URL. */
    static final String CHALLENGEABLE = "challengeable";

    /** Why an intent is canceled whose challenge failed, or couldn't be shown. That is all that a canceled one keeps of its error. */
    static final String UNAUTHENTICATED = "abandoned";

    /** From an answer with {@code latest_charge} expanded. */
    Intent(JsonNode json) {
        this(json, json.path("latest_charge"));
    }

    String id() {
        return json.path("id").asString("");
    }

    String reference() {
        return Labels.OWN.reference(json);
    }

    boolean is(String status) {
        return json.path("status").asString("").equals(status);
    }

    boolean isCaptured() {
        return is("succeeded");
    }

    boolean isCanceled() {
        return is("canceled");
    }

    /** Stripe gives one of these reasons when it cancels a hold that has run out. */
    boolean hasExpired() {
        return List.of("automatic", "expired")
                .contains(json.path("cancellation_reason").asString(""));
    }

    /** Whether it was canceled while it had a hold. The connector also cancels declined ones by itself. */
    boolean isReleased() {
        return isCanceled() && charge.path("status").asString("").equals("succeeded");
    }

    /**
     * Whether it has failed for us, but could still get a hold: from a shopper who has its client secret, or from a held-up confirmation
     * that falls back on its customer's default source.
     */
    boolean isLeftOpen() {
        return (is("requires_payment_method")
                        && (!Labels.OWN.get(json, CHALLENGEABLE).isEmpty()
                                || !Api.idIn(json.path("customer")).isEmpty()))
                || (is("requires_action") && challengeUrl().isEmpty());
    }

    /** Whether it reserves money, or may come to with no further call of ours. */
    boolean mayReserve() {
        return is("requires_capture") || is("requires_action") || is("processing") || isLeftOpen();
    }

    private String challengeUrl() {
        return json.at("/next_action/redirect_to_url/url").asString("");
    }

    Operation authorization() {
        return operation(id(), "authorization", reference(), holdState(), "amount", "", Labels.OWN.metadata(json));
    }

    private Operation.State holdState() {
        if (is("requires_capture") || isCaptured() || isReleased()) {
            return new Operation.Held(
                    1000 * charge.path("created").asLong(0),
                    1000
                            * charge.at("/payment_method_details/card/capture_before")
                                    .asLong(0));
        } else if (is("requires_payment_method") || isCanceled()) {
            return new Operation.Declined(Api.codeOf(json.path("last_payment_error"), clearedError()));
        }
        return challengeUrl().isEmpty() ? new Operation.Pending() : new Operation.Challenged(challengeUrl());
    }

    /** A cancellation clears the intent's error, and a repeat whose first answer was lost must still give the shop the issuer's code. */
    private String clearedError() {
        if (charge.path("status").asString("").equals("failed")) {
            String code = charge.path("failure_code").asString("card_declined");
            boolean isIssuers = charge.at("/outcome/type").asString("").equals("issuer_declined");
            return isIssuers ? charge.at("/outcome/reason").asString(code) : code;
        } else if (!json.path("cancellation_reason").asString("").equals(UNAUTHENTICATED)) {
            return "canceled";
        }
        return Labels.OWN.get(json, CHALLENGEABLE).isEmpty()
                ? "authentication_required"
                : "payment_intent_authentication_failure";
    }

    /** Only for one that is captured. A capture by hand, in Stripe's dashboard, counts as the order's too. */
    Operation capture() {
        Operation.State state = charge.path("status").asString("").equals("failed")
                ? new Operation.Declined(charge.path("failure_code").asString("failed"))
                : new Operation.Succeeded();
        return operation(
                Api.idIn(charge),
                "capture",
                References.captureOf(reference()),
                state,
                "amount_received",
                id(),
                Labels.CAPTURE.metadata(json));
    }

    /** Stripe keeps no object for it, and a captured intent has nothing left to free. */
    Operation voided(String reference, Map<String, String> metadata) {
        return new Operation(
                id() + VOID_SUFFIX,
                "void",
                reference,
                new Operation.Succeeded(),
                0,
                currency(),
                id(),
                metadata,
                List.of());
    }

    String currency() {
        return Amounts.currencyOf(json);
    }

    private Operation operation(
            String id,
            String type,
            String reference,
            Operation.State state,
            String amount,
            String parent,
            Map<String, String> labels) {
        List<Operation> captures = parent.isEmpty() && isCaptured() ? List.of(capture()) : List.of();
        return new Operation(
                id, type, reference, state, Amounts.in(json, amount), currency(), parent, labels, captures);
    }
}
