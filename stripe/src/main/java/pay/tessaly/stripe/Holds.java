package pay.tessaly.stripe;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.engine.gateway.OpenHolds;
import tools.jackson.databind.JsonNode;

/**
 * Lists the intents that still reserve money. Stripe's list has no filter by status, and its search may be an hour behind. So the newest
 * intents come from the list, and only the open ones among the others from the search.
 *
 * <p>A cursor is the second that divides the two, a colon, and then the list's cursor, or {@link #SEARCHING} and the search's.
 */
record Holds(Api api) {
    /** The search's hour, and room for a shopper to pass a challenge before it. */
    private static final long LISTED_S = 3 * 3600;

    private static final String SEARCHING = "search:";

    void list(String after, Consumer<OpenHolds> then) {
        String[] cursor = after.split(":", 2);
        boolean isFirst = cursor.length < 2 || !cursor[0].matches("[0-9]{1,12}");
        long sinceS = isFirst ? Math.max(0, api.errand().nowMs() / 1000 - LISTED_S) : Long.parseLong(cursor[0]);
        String place = isFirst ? "" : cursor[1];
        if (place.startsWith(SEARCHING)) {
            Form form = new Form()
                    .with("query", query(sinceS))
                    .with("limit", 100)
                    .with("page", place.substring(SEARCHING.length()));
            api.get("payment_intents/search", form, "search_result", page -> {
                String next = page.path("next_page").asString("");
                then.accept(new OpenHolds(heldIn(page), next.isEmpty() ? "" : sinceS + ":" + SEARCHING + next));
            });
        } else {
            api.get("payment_intents", Form.pageAfter(place).with("created[gte]", sinceS), "list", page -> {
                String next = Api.cursorAfter(page);
                then.accept(new OpenHolds(heldIn(page), sinceS + ":" + (next.isEmpty() ? SEARCHING : next)));
            });
        }
    }

    static String query(long beforeS) {
        return "status:'requires_capture' AND created<" + beforeS;
    }

    private static List<String> heldIn(JsonNode page) {
        return page.path("data")
                .valueStream()
                .map(Intent::new)
                .filter(intent ->
                        intent.is("requires_capture") && !intent.reference().isEmpty())
                .map(Intent::reference)
                .toList();
    }
}
