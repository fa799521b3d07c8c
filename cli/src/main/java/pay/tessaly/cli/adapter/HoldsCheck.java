package pay.tessaly.cli.adapter;

import java.util.HashSet;
import java.util.Set;
import pay.tessaly.engine.gateway.OpenHolds;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/** Whether the list of open authorizations has those that a restore would have to void. It may have more. */
record HoldsCheck(Adapter adapter, Sandbox sandbox) {
    private static final int MAX_PAGES = 10_000;

    Finding run() {
        if (page("").status() == 404) {
            return Finding.limited(
                    "it isn't offered, so after a restore lost orders stay on their cards until you list them");
        }
        JsonNode whole = sandbox.hold(adapter);
        JsonNode partial = sandbox.hold(adapter);
        adapter.expect("succeeded", sandbox.capture(partial, Sandbox.AMOUNT / 2), "a partial capture");
        Set<String> due =
                sandbox.oneCapture ? Set.of(referenceOf(whole)) : Set.of(referenceOf(whole), referenceOf(partial));
        Adapter.sleepUntil(Adapter.nowMs() + adapter.profile().searchLagMs());
        Breach.unless(
                listed().containsAll(due),
                () -> "GET /v1/holds lacks an authorization that still reserves money, of " + due);
        return Finding.passed(
                "open authorizations are listed" + (sandbox.oneCapture ? "" : ", also after a partial capture"));
    }

    private static String referenceOf(JsonNode operation) {
        return operation.path("reference").asString();
    }

    private Set<String> listed() {
        Set<String> references = new HashSet<>();
        Set<String> cursors = new HashSet<>();
        String after = "";
        do {
            Breach.unless(cursors.add(after) && cursors.size() <= MAX_PAGES, () -> "GET /v1/holds never ends");
            Response answer = page(after);
            OpenHolds page = OpenHolds.in(answer);
            if (page == null) {
                throw new Breach("GET /v1/holds got status %d, and no list `references`".formatted(answer.status()));
            }
            page.references().forEach(each -> references.add(OpenHolds.referenceIn(each)));
            after = page.next();
        } while (!after.isEmpty());
        return references;
    }

    private Response page(String after) {
        return adapter.get(OpenHolds.request(adapter.key(), after).target());
    }
}
