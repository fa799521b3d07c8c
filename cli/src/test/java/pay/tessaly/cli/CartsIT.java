package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.client.Checkout;
import pay.tessaly.client.Connection;
import pay.tessaly.client.Event;
import pay.tessaly.client.EventPage;
import pay.tessaly.client.EventSelection;
import pay.tessaly.client.Retries;
import pay.tessaly.client.Tessaly;
import pay.tessaly.client.TessalyException;
import pay.tessaly.client.Wait;
import tools.jackson.databind.JsonNode;

/** Funded orders, the audit feed and the limits of keys, against {@code up}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CartsIT {
    private static final String ORDER = "{'shopper':'u','currency':'USD','payment_method':'tok_visa','legs':[%s]}";

    private Tpay up;
    private List<URI> urls;
    private Connection admin;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException, InterruptedException {
        up = Tpay.up(folder);
        urls = Stream.of(up.await("export TPAY_URL=(\\S+)\\s").split(","))
                .map(URI::create)
                .toList();
        admin = new Connection(urls, up.await("export TPAY_KEY=(\\S+)\\s"), Retries.DEFAULT);
    }

    @AfterAll
    void stop() {
        admin.close();
        up.close();
    }

    @Test
    void whatDoesNotAddUpIsRefusedAndLeavesItsIdFree() throws Exception {
        for (String fieldAndLeg : List.of(
                "funding {'seller':'a','amount':100,'funding':[{'source':'gift','amount':101}]}",
                "funding[0].amount {'seller':'a','amount':100,'funding':[{'source':'gift','amount':0}]}",
                "funding[0].code {'seller':'a','amount':100,'funding':[{'source':'gift','amount':1,'code':'x'}]}",
                "platform {'seller':'a','platform':'shipping','amount':100}",
                "fee {'platform':'shipping','amount':100,'fee':1}")) {
            String[] words = fieldAndLeg.split(" ", 2);
            assertThatThrownBy(() -> admin.send("PUT", "/v1/checkouts/sum", json(ORDER.formatted(words[1]))))
                    .hasMessageContaining(words[0]);
            assertRefused(422, admin, "PUT", "/v1/checkouts/sum", ORDER.formatted(words[1]));
        }
        put(
                admin,
                "/v1/checkouts/sum",
                ORDER.formatted("{'seller':'a','amount':1000,'fee':100,'funding':[{'source':'gift','amount':400}]}"));
        assertRefused(422, admin, "PUT", "/v1/checkouts/sum/refunds/r", "{'seller':'a','amount':500,'fee':101}");
        assertRefused(
                422, admin, "PUT", "/v1/checkouts/sum/refunds/r", "{'seller':'a','amount':500,'platform_share':501}");

        JsonNode refund =
                put(admin, "/v1/checkouts/sum/refunds/r", "{'seller':'a','amount':500,'fee':0,'platform_share':200}");

        assertThat(refund.path("card_amount").asLong()).isEqualTo(300);
    }

    @Test
    void eachActIsListedOnceUnderWhoFirstAskedForIt() throws Exception {
        Connection ann = admin.actingFor("ann");
        assertThat(put(ann, "/v1/checkouts/seen", ORDER.formatted("{'seller':'b','amount':1000}"))
                        .path("actor")
                        .asString())
                .isEqualTo("ann");
        for (Connection asker : List.of(ann, admin.actingFor("bob"))) {
            for (JsonNode made : List.of(
                    put(asker, "/v1/checkouts/seen/refunds/r", "{'seller':'b','amount':100}"),
                    put(asker, "/v1/sellers/b/payouts/p", "{'currency':'USD','amount':200}"))) {
                assertThat(made.path("actor").asString()).isEqualTo("ann");
            }
        }
        ann.send("POST", "/v1/keys", json("{'name':'gone','scope':'support'}"));
        ann.send("DELETE", "/v1/keys/gone", "");
        ann.send("POST", "/v1/intake/payouts/pause", "");
        ann.send("POST", "/v1/intake/payouts/resume", "");

        SmallCluster.await(
                "the settings' changes are filed", () -> typesBy("ann").size() >= 6);
        assertThat(typesBy("ann"))
                .startsWith("refund.created", "payout.created")
                .containsExactlyInAnyOrder(
                        "refund.created",
                        "payout.created",
                        "key.created",
                        "key.revoked",
                        "intake.paused",
                        "intake.resumed");
        assertThat(typesBy("bob")).isEmpty();
    }

    @Test
    void anActorMayBeginAsAnEncodedOneDoes() throws Exception {
        admin.actingFor("UTF-8''x").send("PUT", "/v1/sellers/literal/payout-holds/h", json("{'reason':'papers'}"));

        SmallCluster.await(
                "the hold is listed under that name",
                () -> typesBy("UTF-8%27%27x").contains("hold.placed"));
    }

    @Test
    void financesActsAndChangesOfSettingsAreListed() throws Exception {
        Connection eve = admin.actingFor("Ève M+");
        for (String call : List.of(
                "PUT /v1/sellers/e/adjustments/a {'debit':'platform:fees','credit':'seller:e:payable','currency':'CHF','amount':1,'reason':'x'}",
                "PUT /v1/sellers/e/payout-holds/h {'reason':'papers'}",
                "DELETE /v1/sellers/e/payout-holds/h ",
                "PUT /v1/payout-runs/run {'currency':'CHF','minimum':1}",
                "PUT /v1/webhooks/w {'url':'" + urls.getFirst() + "/healthz','types':['break.opened']}",
                "DELETE /v1/webhooks/w ")) {
            String[] words = call.split(" ", 3);
            eve.send(words[0], words[1], json(words[2]));
        }

        SmallCluster.await(
                "the settings' changes are filed",
                () -> typesBy("%C3%88ve%20M%2B").size() >= 6);
        assertThat(typesBy("%C3%88ve%20M%2B"))
                .containsExactlyInAnyOrder(
                        "adjustment.posted",
                        "hold.placed",
                        "hold.released",
                        "run.started",
                        "webhook.changed",
                        "webhook.removed");
    }

    @Test
    void aKeyMovesNoMoreThanItsLimit() throws Exception {
        put(admin, "/v1/checkouts/big", ORDER.formatted("{'seller':'c','amount':5000}"));
        try (Connection limited = withKey("{'name':'limited','scope':'admin','max_amount':{'usd':500}}")) {
            assertRefused(403, limited, "PUT", "/v1/checkouts/big/refunds/r", "{'seller':'c','amount':501}");
            assertRefused(403, limited, "PUT", "/v1/checkouts/big/full-refunds/all", "{}");
            assertRefused(403, limited, "PUT", "/v1/sellers/c/payouts/p", "{'currency':'USD','amount':501}");
            assertRefused(403, limited, "PUT", "/v1/sellers/c/payouts/p", "{'currency':'EUR','amount':1}");
            assertRefused(403, limited, "POST", "/v1/keys", "{'name':'free','scope':'admin'}");
            assertThat(put(limited, "/v1/checkouts/big/refunds/r", "{'seller':'c','amount':500}")
                            .path("key")
                            .asString())
                    .isEqualTo("limited");
        }
        assertThat(admin.send("GET", "/v1/audit?key=limited", "").json().path("events"))
                .hasSize(1);
    }

    @Test
    void anExportKeyReadsOneTypeInPartsAndSeesNoToken() throws Exception {
        String hold = ORDER.formatted("{'seller':'h','amount':700}").replace("'legs'", "'capture':'manual','legs'");
        admin.sendAndWait("PUT", "/v1/checkouts/held", "", json(hold), Wait.untilAuthorized(Duration.ofMinutes(2)));
        try (Connection export = withKey("{'name':'warehouse','scope':'export'}")) {
            List<Event> events = new ArrayList<>();
            for (int part = 0; part < 3; part++) {
                var wanted = EventSelection.ofTypes("checkout.authorized", "leg.declined")
                        .part(part, 3);
                var page = new EventPage(List.of(), "", true);
                while (page.more()) {
                    page = new Tessaly(export).readEvents(wanted, page.next());
                    events.addAll(page.events());
                }
            }
            assertThat(events)
                    .extracting(event -> event.dataAs(Checkout.class).id())
                    .containsExactly("held");
            assertThat(events.toString()).doesNotContain("tok_visa");
            assertRefused(403, export, "GET", "/v1/checkouts/held", "");
            assertRefused(422, export, "GET", "/v1/events?types=checkout.authorised", "");
            assertRefused(422, export, "GET", "/v1/events?parts=2&part=2", "");
        }
    }

    @Test
    void aKeyStopsWorkingAtItsTime() throws Exception {
        Instant end = Instant.now().plusSeconds(15);
        try (Connection brief = withKey("{'name':'brief','scope':'read-only','expires_at':'" + end + "'}")) {
            brief.send("GET", "/v1/audit", "");
            Thread.sleep(Duration.between(Instant.now(), end.plusSeconds(1)));
            assertRefused(401, brief, "GET", "/v1/audit", "");
        }
    }

    /** It calls the node that made the key, since the others hear of it a little later. */
    private Connection withKey(String request) throws Exception {
        try (var first = new Connection(urls.subList(0, 1), up.await("export TPAY_KEY=(\\S+)\\s"), Retries.DEFAULT)) {
            return new Connection(
                    urls.subList(0, 1),
                    first.send("POST", "/v1/keys", json(request))
                            .json()
                            .path("key")
                            .asString(),
                    Retries.DEFAULT);
        }
    }

    private List<String> typesBy(String actor) throws TessalyException, InterruptedException {
        List<String> types = new ArrayList<>();
        for (String after = ""; ; ) {
            JsonNode page = admin.send("GET", "/v1/audit?limit=2&actor=" + actor + after, "")
                    .json();
            page.path("events").forEach(event -> types.add(event.path("type").asString()));
            if (!page.path("more").asBoolean()) {
                return types;
            }
            after = "&after=" + page.path("next").asString();
        }
    }

    private static JsonNode put(Connection by, String path, String body) throws TessalyException, InterruptedException {
        return by.sendAndWait("PUT", path, "", json(body), Wait.untilFinal(Duration.ofMinutes(2)));
    }

    private static void assertRefused(int status, Connection by, String method, String path, String body) {
        assertThatThrownBy(() -> by.send(method, path, json(body)), "%s %s", path, body)
                .isInstanceOfSatisfying(
                        TessalyException.Rejected.class,
                        refusal -> assertThat(refusal.status())
                                .as(refusal.getMessage())
                                .isEqualTo(status));
    }

    private static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
