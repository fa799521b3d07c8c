package pay.tessaly.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a search.
 *
 * @param complete false if recent checkouts may be missing, since the index is behind
 * @param next the cursor of the next page, if there may be one
 */
public record Found(
        List<Checkout> checkouts,
        boolean complete,
        @Nullable String next) {}
