package pay.tessaly.api;

import java.time.Duration;
import java.time.Instant;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutSteps;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.money.checkout.Tender;
import pay.tessaly.money.saga.Step;

/** An order's {@code retry_until}, and a checkout's {@code attempts}. */
public final class AttemptsJson {
    public static final String RETRY_UNTIL = "retry_until";

    private static final int MAX_WAIT_DAYS = 30;

    /** A time may have passed, as in a late repeat. But a language's zero time is a mistake, and would allow no attempt. */
    private static final Instant EARLIEST = Instant.parse("2000-01-01T00:00:00Z");

    private AttemptsJson() {}

    /** 0 for an order that has none. */
    public static long retryUntilMs(Fields order, long nowMs) {
        if (!order.has(RETRY_UNTIL)) {
            return 0;
        }
        long untilMs = Times.timeMs(RETRY_UNTIL, order.text(RETRY_UNTIL), "a time such as 2027-01-31T09:30:00Z");
        if (untilMs < EARLIEST.toEpochMilli()
                || untilMs > nowMs + Duration.ofDays(MAX_WAIT_DAYS).toMillis()) {
            throw order.invalid(
                    RETRY_UNTIL, "must be after the year 1999, and at most " + MAX_WAIT_DAYS + " days ahead");
        }
        return untilMs;
    }

    static void write(Checkout checkout, GatewayRoster roster, boolean showsTokens, JsonBuffer json) {
        long untilMs = checkout.order().retryUntilMs();
        if (untilMs == 0) {
            return;
        }
        json.writeStringProperty(RETRY_UNTIL, Json.time(untilMs)).writeArrayPropertyStart("attempts");
        CheckoutSteps steps = checkout.steps();
        int number = 1;
        for (PaymentAttempts.Declined each : steps.declinedAttempts()) {
            json.writeStartObject().writeNumberProperty("number", number++).writeStringProperty("status", "declined");
            Json.optional(json, "decline_code", each.declineCode());
            GatewayJson.write(each.gateway(), checkout.key(), roster, json);
            end(each.tender(), roster, showsTokens, json);
        }
        Step latest = steps.authorization();
        if (!latest.isUnused()) {
            json.writeStartObject()
                    .writeNumberProperty("number", number)
                    .writeStringProperty("status", statusOfLatest(steps));
            NoteViews.declineCode(latest, json);
            GatewayJson.write(checkout.gateway(), checkout.key(), roster, json);
            end(steps.tender(), roster, showsTokens, json);
        }
        json.writeEndArray();
    }

    private static String statusOfLatest(CheckoutSteps steps) {
        if (steps.isHoldAbandoned()) {
            return "abandoned";
        }
        Step latest = steps.authorization();
        return latest.isOpen() ? "pending" : latest.isDeclined() ? "declined" : "authorized";
    }

    private static void end(Tender tender, GatewayRoster roster, boolean showsTokens, JsonBuffer json) {
        if (showsTokens) {
            Json.optional(json, "payment_method", tender.token());
            GatewayJson.writeMethods(tender.methods(), roster, json);
        }
        json.writeEndObject();
    }
}
