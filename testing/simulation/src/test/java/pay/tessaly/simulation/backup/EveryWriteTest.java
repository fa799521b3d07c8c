package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A new write of the API needs an answer to how it comes back after a restore. */
class EveryWriteTest {
    /** By a pattern of their routes, why {@link LostBooks} doesn't play these writes. */
    private static final Map<String, String> ELSEWHERE = Map.of(
            "\\w+ /v1/(restore|backup|cluster|verifications|sandbox)\\b.*|POST /v1/(gateway/events|checkouts/.id./redrive)",
            "They change no books, or are steps of the restore",
            "\\w+ /v1/(keys|webhooks|gateways|gateway/webhook-secret)\\b.*",
            "Their secrets are withheld, so an operator reinstates them or makes them anew",
            "POST /v1/intake/.*",
            "RepeatFromEventsTest repeats a pause",
            "POST /v1/approvals/.id./approve",
            "What it made is repeated from its own record",
            "POST /v1/stuck-calls/settle",
            "The call is looked up again, and an operator settles it again if it is still stuck",
            "(PUT|POST) /v1/checkouts/.id./(attempts/.number.|resume|confirm)",
            "The suites restored-attempts, restored-challenges and restored-one-capture play them",
            "(PUT|POST) /v1/payout-runs/.*",
            "RepeatedRunTest plays them",
            "PUT /v1/late-facts/.*|POST /v1/reconciliation/breaks/.*",
            "They are repeated once their facts are booked, in the suites carts-restore and restored-one-capture");

    @Test
    void eachIsPlayedOrAccountedFor() {
        var shop = new Shop();
        List<String> writes = new ArrayList<>();
        shop.world
                .client()
                .get("/openapi.json")
                .path("paths")
                .forEachEntry((path, calls) -> calls.propertyNames().stream()
                        .filter(List.of("put", "post", "delete", "patch")::contains)
                        .forEach(method -> writes.add(method.toUpperCase(Locale.ROOT) + ' ' + path)));

        assertThat(writes.stream().filter(route -> ELSEWHERE.keySet().stream().noneMatch(route::matches)))
                .containsExactlyInAnyOrderElementsOf(new EveryWrite(shop.world).routes());
    }
}
