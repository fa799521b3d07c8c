package pay.tessaly.gatewaysimulator.rules;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import pay.tessaly.http.Request;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A real provider's API, played on top of the gateway's book. Whatever moves money is an operation there, so the audits and the
 * control calls serve every provider alike. All threads share one.
 */
public interface Provider {
    /** What the ids of the operations that the gateway starts by itself begin with. */
    String idPrefix();

    Dialect dialect(Backend backend);

    /** The signed callback about an operation. */
    Request event(Backend backend, String eventId, int operation);

    /**
     * Asks its staff about a refund or payout that has stored an error. If that has made nothing, they see to it that it never will, and
     * the true record shows it as declined. Returns whether that is so.
     */
    boolean abandon(Backend backend, String reference);

    /** How often the challenge of this authorization has started anew. Only the latest one's page works. */
    int challengeRestarts(String authorization);

    /** Its own settings and counts, for the control API. */
    JsonNode settings();

    /** @throws IllegalArgumentException naming a field that is wrong */
    JsonNode change(ObjectNode fields);

    void save(DataOutput out) throws IOException;

    void load(DataInput in) throws IOException;
}
