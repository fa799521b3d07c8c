package pay.tessaly.client;

import java.util.HashMap;
import java.util.Map;

/** Why a refund is made, and your own labels for it. A repeat of the refund must give the same. */
public record RefundNote(String reason, Map<String, String> metadata) {
    public static final RefundNote NONE = because("");

    public RefundNote {
        metadata = Map.copyOf(metadata);
    }

    public static RefundNote because(String reason) {
        return new RefundNote(reason, Map.of());
    }

    /** A refund's body: these fields and the note's. */
    public String toJson(Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        if (!reason.isEmpty()) {
            body.put("refund_reason", reason);
        }
        if (!metadata.isEmpty()) {
            body.put("metadata", metadata);
        }
        return Tessaly.JSON.writeValueAsString(body);
    }
}
