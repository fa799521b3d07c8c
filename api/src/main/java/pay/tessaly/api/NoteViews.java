package pay.tessaly.api;

import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Metadata;
import pay.tessaly.money.checkout.RefundNote;
import pay.tessaly.money.checkout.Returns;
import pay.tessaly.money.saga.Step;

/** The fields that say what became of a payment, and why. Each is left out while it has nothing to say. */
public final class NoteViews {
    private NoteViews() {}

    /** Its decline code is the authorization's, or else that of its first leg that has one. */
    static void checkout(Checkout checkout, JsonBuffer json) {
        Step declined = checkout.steps().authorization();
        for (int leg = 0;
                leg < checkout.order().legCount()
                        && !checkout.hidesUndoing()
                        && declined.declineCode().isEmpty();
                leg++) {
            declined = checkout.steps().capture(leg);
        }
        declineCode(declined, json);
        returns(checkout.returns().total(), json);
        if (checkout.steps().hasOneCapture()) {
            json.writeBooleanProperty("one_capture", true);
        }
        if (!checkout.requester().actor().isEmpty()) {
            Requesters.write(checkout.requester(), json);
        }
        metadata(checkout.order().metadata(), json);
    }

    static void leg(Checkout checkout, int leg, JsonBuffer json) {
        if (!checkout.hidesUndoing()) {
            declineCode(checkout.steps().capture(leg), json);
        }
        returns(checkout.returns().leg(leg), json);
    }

    public static void declineCode(Step step, JsonBuffer json) {
        Json.optional(json, "decline_code", step.declineCode());
    }

    public static void refundNote(RefundNote note, JsonBuffer json) {
        Json.optional(json, "refund_reason", note.reason());
        Requesters.write(note.requester(), json);
        metadata(note.metadata(), json);
    }

    private static void returns(Returns.Amounts amounts, JsonBuffer json) {
        if (amounts.refunded() != 0) {
            json.writeNumberProperty("refunded", amounts.refunded());
        }
        if (amounts.chargedBack() != 0) {
            json.writeNumberProperty("charged_back", amounts.chargedBack());
        }
    }

    private static void metadata(Metadata metadata, JsonBuffer json) {
        if (!metadata.isEmpty()) {
            json.writeObjectPropertyStart("metadata");
            metadata.forEachText(json::writeStringProperty);
            json.writeEndObject();
        }
    }
}
