package pay.tessaly.simulation.world;

import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Serves a settlement feed that a test has written. */
public final class FeedPages {
    private FeedPages() {}

    /** Null for any other request. */
    public static @Nullable Response of(String feed, Request request) {
        return DoubtWorld.pageOf(feed, request);
    }
}
