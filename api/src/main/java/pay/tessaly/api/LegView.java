package pay.tessaly.api;

import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.HiddenUndoing;
import pay.tessaly.money.checkout.PerLeg;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Step;

/** How far a checkout's leg has got, in JSON. */
public final class LegView {
    private LegView() {}

    static void progress(Checkout checkout, int leg, JsonBuffer json) {
        json.writeConstantProperty("status", status(checkout, leg));
        PerLeg legs = checkout.perLeg();
        if (legs == null || checkout.hidesUndoing()) {
            return;
        }
        Split terms = legs.terms(leg);
        if (terms != null) {
            Views.split(terms, json.writeObjectPropertyStart("capture"));
            FundingJson.write(checkout.sold(leg).funding(), terms.amount(), json);
            Json.optional(json, "id", legs.captureId(leg));
            json.writeEndObject();
        }
        if (legs.state(leg).hasEnded()) {
            if (terms == null) {
                json.writeStringProperty("reason", legs.state(leg) == PerLeg.State.EXPIRED ? "timed_out" : "canceled");
            }
            json.writeStringProperty("finished_at", Json.time(legs.endedAtMs(leg)));
        }
    }

    public static String status(Checkout checkout, int leg) {
        PerLeg legs = checkout.perLeg();
        return legs == null
                ? statusInWhole(checkout, leg)
                : switch (legs.state(leg)) {
                    case WAITING -> "pending";
                    case CAPTURING, POSTING -> "capturing";
                    case CAPTURED -> "captured";
                    case DECLINED -> "declined";
                    case CANCELED, EXPIRED -> checkout.hidesUndoing() ? "pending" : "canceled";
                    case UNDONE -> statusWhileUndone(checkout, leg);
                };
    }

    /** Here {@code captured} would promise a sale, so a capture stays under way until it is reversed. */
    private static String statusWhileUndone(Checkout checkout, int leg) {
        String status = statusInWhole(checkout, leg);
        return status.equals("pending") || status.equals("captured") ? "capturing" : status;
    }

    private static String statusInWhole(Checkout checkout, int leg) {
        if (!checkout.order().needsCard(leg)) {
            return checkout.isSold(leg)
                    ? "captured"
                    : HiddenUndoing.shownReason(checkout) == Checkout.Reason.NONE ? "pending" : "canceled";
        }
        Step capture = checkout.steps().capture(leg);
        if (capture.hasSucceeded()) {
            Step reversal = checkout.steps().reversal(leg);
            // A status never goes back. The checkout isn't final until a reversal that is due again has succeeded.
            return reversal.hasSucceeded() || reversal.isWaived() || reversal.wasDoneBefore() ? "reversed" : "captured";
        }
        if (capture.isDeclined()) {
            return checkout.hidesUndoing() ? "pending" : "declined";
        }
        return capture.isWaived() || (capture.isUnused() && checkout.rulesOutCaptures() && !checkout.hidesUndoing())
                ? "canceled"
                : "pending";
    }
}
