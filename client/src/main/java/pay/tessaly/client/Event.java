package pay.tessaly.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One outcome. Its id is the same in the feed and in every webhook.
 *
 * @param type such as {@code checkout.completed}. A later release may add types
 */
public record Event(String id, String type, @Nullable Instant timestamp, JsonNode data) {
    /** @param resource such as {@link Checkout}, or {@link JournalEntry} for an adjustment */
    public <T> T dataAs(Class<T> resource) {
        return Tessaly.JSON.treeToValue(data, resource);
    }
}
