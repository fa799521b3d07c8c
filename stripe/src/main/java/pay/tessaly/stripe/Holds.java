package pay.tessaly.stripe;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.engine.gateway.OpenHolds;
import tools.jackson.databind.JsonNode;

/**
 * Lists the intents that still reserve money, or whose shoppers may yet. Stripe's list has no filter by status, and its search may be an hour
 * behind. So the newest intents come from the list, and only the open ones among the others from the searches.
 *
 * <p>A cursor has the second that divides the two, the {@link Source} and its own cursor, with colons between them.
 */
record Holds(Api api) {
    /** The search's hour, and room for a shopper to pass a challenge before it. */
    private static final long LISTED_S = 3 * 3600;

    /** Challenges come before holds, so one that is passed meanwhile is among either. */
    enum Source {
        NEWEST(""),
        CHALLENGED("metadata['" + Labels.OWN.key(Intent.CHALLENGEABLE)
                + "']:'true' AND -status:'succeeded' AND -status:'canceled'"),
        HELD("status:'requires_capture'");

        private final String query;

        Source(String query) {
            this.query = query;
        }

        String before(long timeS) {
            return query + " AND created<" + timeS;
        }
    }

    void list(String after, Consumer<OpenHolds> then) {
        String[] cursor = (after.matches("[0-9]{1,12}:[0-2]:.*")
                        ? after
                        : Math.max(0, api.errand().nowMs() / 1000 - LISTED_S) + ":0:")
                .split(":", 3);
        long sinceS = Long.parseLong(cursor[0]);
        Source source = Source.values()[Integer.parseInt(cursor[1])];
        if (source == Source.NEWEST) {
            Form form = Form.pageAfter(cursor[2]).with("created[gte]", sinceS);
            api.get(
                    "payment_intents",
                    form,
                    "list",
                    page -> then.accept(show(page, sinceS, source, Api.cursorAfter(page))));
        } else {
            Form form = new Form()
                    .with("query", source.before(sinceS))
                    .with("limit", 100)
                    .with("page", cursor[2]);
            api.get(
                    "payment_intents/search",
                    form,
                    "search_result",
                    page -> then.accept(
                            show(page, sinceS, source, page.path("next_page").asString(""))));
        }
    }

    /** An intent that waits for its shopper has no charge, and so is found only by its id. */
    private static OpenHolds show(JsonNode page, long sinceS, Source source, String next) {
        List<String> open = page.path("data")
                .valueStream()
                .map(Intent::new)
                .filter(intent -> intent.mayReserve() && !intent.reference().isEmpty())
                .map(intent -> intent.is("requires_capture")
                        ? intent.reference()
                        : OpenHolds.withId(intent.reference(), intent.id()))
                .toList();
        int nextSource = source.ordinal() + (next.isEmpty() ? 1 : 0);
        return new OpenHolds(open, nextSource == Source.values().length ? "" : sinceS + ":" + nextSource + ":" + next);
    }
}
