package pay.tessaly.api.reconcile;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Says whether a reconciliation's figures vouch for the books. The API and the command both go by it. */
public final class Assessment {
    /** With a lag beyond this, the figures say too little about now. */
    private static final long MAX_LAG_MS = 30_000;

    private Assessment() {}

    /** Whether all that is older than this has been looked at, and is in the gateways' balances. */
    public static boolean isCurrent(JsonNode status, long maxLagMs) {
        return status.path("lag_ms").asLong(Long.MAX_VALUE) <= maxLagMs
                && status.path("feeds")
                        .valueStream()
                        .filter(feed -> !isClosed(feed))
                        .allMatch(feed -> feed.path("balances_up_to").asLong(Long.MAX_VALUE)
                                >= feed.path("position").asLong());
    }

    /** A retired gateway's provider may have closed the account. */
    private static boolean isClosed(JsonNode feed) {
        return feed.has("problem") && feed.path("retired").asBoolean(false);
    }

    private static boolean hasUnreadable(JsonNode feeds) {
        return feeds.valueStream().anyMatch(feed -> feed.has("problem") && !isClosed(feed));
    }

    /** For a reader who doesn't wait for the present. */
    static ObjectNode addTo(ObjectNode status) {
        return addTo(status, isCurrent(status, MAX_LAG_MS) && !hasUnreadable(status.path("feeds")));
    }

    /** Sets {@code reconciled}, and the {@code objections} that stand against it. */
    public static ObjectNode addTo(ObjectNode status, boolean isCurrent) {
        ArrayNode objections = status.arrayNode();
        if (!status.path("totals_match").asBoolean()) {
            objections.addObject().put("cause", "totals_differ");
        }
        JsonNode feeds = status.path("feeds");
        for (int index = 0; index < feeds.size(); index++) {
            for (JsonNode balance : feeds.path(index).path("balances")) {
                // A sum over the gateways can hide this.
                if (balance.path("amount").asBigInteger().signum() < 0) {
                    objections
                            .addObject()
                            .put("cause", "overdrawn")
                            .put("gateway", index + 1)
                            .put("currency", balance.path("currency").asString())
                            .put("amount", balance.path("amount").asBigInteger().negate());
                }
            }
        }
        if (status.path("open_breaks").asLong() > 0) {
            objections.addObject().put("cause", "open_breaks");
        }
        if (!isCurrent) {
            objections.addObject().put("cause", hasUnreadable(feeds) ? "feed_unreadable" : "behind");
        }
        return status.put("reconciled", objections.isEmpty()).set("objections", objections);
    }
}
