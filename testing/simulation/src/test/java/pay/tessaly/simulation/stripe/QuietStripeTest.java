package pay.tessaly.simulation.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.backup.CutOrder;
import pay.tessaly.engine.connector.LogShard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** What takes a cluster at Stripe a long time, or needs no faults of its nodes. */
class QuietStripeTest {
    private static final long MINUTE_MS = 60_000;
    private static final long DAY_MS = 86_400_000;
    private static final String ORDER =
            "{'shopper': 'u', 'currency': '%s', 'payment_method': 'pm_card_visa', 'legs': [{'seller': 's1', 'amount': 900, 'fee': 200}]}";

    private final Timeline time = new Timeline(1, null);

    private World found(int checkoutShards, long keyTtlMs) {
        var world = new World(
                time,
                Shape.small(time)
                        .withNodes(3, 0)
                        .withReplicas(3, 3)
                        .withShards(checkoutShards, 1)
                        .withKeyTtlMs(keyTtlMs));
        world.gateway().playStripe();
        world.found();
        new ConnectedSellers(world);
        assertThat(put(world, "/v1/checkouts/c?wait=9", ORDER.formatted("USD")).text("status"))
                .isEqualTo("completed");
        return world;
    }

    private static Reply put(World world, String target, String json) {
        return world.client().await("PUT", target, json.replace('\'', '"'));
    }

    private static long reads(World world) {
        return Json.MAPPER
                .readTree(world.gateway().control("GET", "/sim/provider", "").body())
                .path("reads")
                .asLong();
    }

    /** Stripe allows 10,000 a month, which is 13 an hour. */
    @Test
    void anIdleClusterStaysWithinItsReadsAndStillBooksADispute() {
        World world = found(1, DAY_MS);
        time.passMs(90 * MINUTE_MS);
        long before = reads(world);
        time.passMs(60 * MINUTE_MS);
        assertThat(reads(world) - before).isBetween(6L, 10L);

        world.gateway().control("PUT", "/sim/schedule", "{\"timeline\": [{\"lose_callback\": 1}]}");
        world.gateway().control("POST", "/sim/chargebacks", "{\"count\": 1}");
        world.client().get("/v1/reconciliation?refresh=true");
        time.passMs(8000);
        assertThat(world.client()
                        .get("/v1/checkouts/c")
                        .at("/legs/0/charged_back")
                        .asLong())
                .isEqualTo(900);
    }

    private static void assertReconciled(World world, int openBreaks) {
        world.client().get("/v1/reconciliation?refresh=true");
        world.time().passMs(MINUTE_MS);
        JsonNode status = world.client().get("/v1/reconciliation");
        assertThat(status.path("open_breaks").asInt()).as("%s", status).isEqualTo(openBreaks);
    }

    private static long balance(World world, String account) {
        JsonNode shown = world.client().get("/v1/accounts/" + account + "?currency=USD");
        return shown.path("debits").asLong() - shown.path("credits").asLong();
    }

    @Test
    void aWonDisputeReturnsItsFee() {
        World world = found(1, DAY_MS);
        world.gateway().control("POST", "/sim/chargebacks", "{\"count\": 1}");
        assertReconciled(world, 0);
        assertThat(balance(world, "platform:gateway_fees")).isEqualTo(1556);
        world.gateway().control("POST", "/sim/chargeback-reversals", "{\"count\": 1}");
        assertReconciled(world, 0);
        assertThat(balance(world, "platform:gateway_fees")).isEqualTo(56);
    }

    @Test
    void aRowWhoseOriginalIsForbiddenOpensABreakAndHoldsUpNoOther() {
        World world = found(1, DAY_MS);
        put(world, "/v1/sellers/s1/payouts/p?wait=9", "{'currency': 'USD', 'amount': 200}");
        world.gateway().setTerms("{\"forbidden\": [\"GET transfers/*\"]}");
        world.gateway().control("POST", "/sim/payout-returns", "{\"count\": 1}");
        put(world, "/v1/checkouts/later?wait=9", ORDER.formatted("USD"));
        assertReconciled(world, 1);
        assertThat(balance(world, "platform:gateway_fees")).isEqualTo(112);
    }

    @Test
    void aStoredErrorThatIsCompletedLongAfterItsKeyIsForgottenPaysOnce() {
        World world = found(1, 2 * MINUTE_MS);
        List<String> paths = storeErrors(world, 10 * MINUTE_MS);
        time.passMs(4 * MINUTE_MS);
        world.machines().forEach(machine -> {
            machine.kill();
            machine.start();
        });
        time.passMs(4 * MINUTE_MS);
        assertThat(paths)
                .allMatch(path ->
                        world.client().get(path).path("status").asString().equals("pending"));

        time.passMs(15 * MINUTE_MS);
        assertPaidOnce(world, paths);
    }

    /** A copy that is held up can only meet the stored error, so the operator's word needn't outwait it. */
    @Test
    void aStoredErrorThatIsMetLongAfterARestartStillEndsInTheMinute() {
        World world = found(1, DAY_MS);
        world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        world.gateway().holdAnswers(request -> request.target().equals("/v1/refunds") ? 3000 : 0);
        put(world, "/v1/checkouts/c/refunds/r", "{'seller': 's1', 'amount': 100}");
        time.passMs(1000);
        world.machines().forEach(Machine::kill);
        world.gateway().setWeather(Weather.INSTANT);
        time.passMs(3000);
        // A busy account's log takes as long to catch up.
        long caughtUpMs = time.nowMs() + 28_000;
        world.gateway()
                .holdAnswers(request ->
                        request.target().contains("balance_transactions") ? Math.max(0, caughtUpMs - time.nowMs()) : 0);
        world.machines().forEach(Machine::start);
        time.passMs(36_000);
        failTheFirstOf(world, "transfers");
        time.passMs(23_000);
        assertThat(statusOf(world, "/v1/checkouts/c/refunds/r")).isEqualTo("failed");
    }

    @Test
    void andALaterLeaderOutwaitsNoCopyOfThatKey() {
        World world = found(1, DAY_MS);
        List<String> paths = storeErrors(world, DAY_MS);
        time.passMs(10_000);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(10_000);
        failTheFirstOf(world, "transfers");
        time.passMs(6000);
        assertThat(paths).map(path -> statusOf(world, path)).containsExactly("failed", "pending");
    }

    private static void failTheFirstOf(World world, String kind) {
        JsonNode waiting = world.client().get("/v1/stuck-" + kind + "?for_s=0").findPath("waiting");
        assertThat(waiting.path("cause").asString()).isEqualTo("needs_operator");
        String word = "{\"reference\": %s, \"outcome\": \"failed\"}".formatted(waiting.at("/references/0"));
        world.client().call("POST", "/v1/stuck-calls/settle", word, _ -> {});
    }

    /** Asks for a refund and a payout, which each store a 500 that Stripe completes so much later. Returns their paths. */
    private List<String> storeErrors(World world, long completesMs) {
        world.gateway().control("PUT", "/sim/breaches", "{\"error_completes_ms\": %d}".formatted(completesMs));
        world.gateway().setWeather(Weather.parse("{\"error_500_before\": 1}"));
        List<String> paths = List.of("/v1/checkouts/c/refunds/r", "/v1/sellers/s1/payouts/p");
        put(world, paths.getFirst(), "{'seller': 's1', 'amount': 100}");
        put(world, paths.getLast(), "{'currency': 'USD', 'amount': 200}");
        time.passMs(1000);
        world.gateway().setWeather(Weather.INSTANT);
        return paths;
    }

    private static String statusOf(World world, String path) {
        return world.client().get(path).path("status").asString();
    }

    private static void assertPaidOnce(World world, List<String> paths) {
        assertThat(paths).map(path -> statusOf(world, path)).containsExactly("succeeded", "paid");
        assertThat(world.gateway().operations())
                .map(OperationRecord::type)
                .containsOnlyOnce(OperationType.REFUND, OperationType.PAYOUT);
    }

    /** No shard elects a leader before the clocks are confirmed, so Stripe's date must not wait for a shard. */
    @Test
    void aClusterIsFoundedAlthoughStripeFirstAnswersAfterInit() {
        var world = new World(time, Shape.small(time).withNodes(3, 0).withReplicas(3, 3));
        world.gateway().playStripe();
        world.gateway().setWeather(Weather.parse("{\"drop_request\": 1}"));
        time.afterMs(3000, () -> world.gateway().setWeather(Weather.INSTANT));
        world.found();
        assertThat(put(world, "/v1/checkouts/c?wait=9", ORDER.formatted("USD")).text("status"))
                .isEqualTo("completed");
    }

    @Test
    void aRunPaysWhatIsAvailableAndWaitsForWhatIsPending() {
        var world = new World(
                time, Shape.small(time).withNodes(3, 0).withReplicas(3, 3).withShards(1, 2));
        world.gateway().playStripe();
        world.found();
        for (int seller = 0; seller < 12; seller++) {
            world.gateway().setTerms("{\"pending_ms\": %d}".formatted(seller < 5 ? 0 : 20 * MINUTE_MS));
            put(world, "/v1/sellers/m" + seller + "/destination", "{'account': 'acct_m'}");
            put(
                    world,
                    "/v1/checkouts/c" + seller + "?wait=9",
                    ORDER.formatted("USD").replace("s1", "m" + seller));
        }
        long before = reads(world);
        put(world, "/v1/payout-runs/r", "{'currency': 'USD'}");
        time.passMs(10 * MINUTE_MS);
        // Five sales have left 844 each, and each seller is owed 700.
        assertThat(payouts(world)).containsExactlyElementsOf(Collections.nCopies(6, OperationStatus.SUCCEEDED));
        assertThat(reads(world) - before).isLessThan(150);

        time.passMs(21 * MINUTE_MS);
        assertThat(payouts(world)).containsExactlyElementsOf(Collections.nCopies(12, OperationStatus.SUCCEEDED));
        assertThat(world.client().get("/v1/payout-runs/r").has("finished_at")).isTrue();
    }

    private static Stream<OperationStatus> payouts(World world) {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.PAYOUT)
                .map(OperationRecord::status);
    }

    @Test
    void aChallengesLinkReachesTheShopAndIsSealedForEverythingElse() {
        World world = found(1, DAY_MS);
        List<String> givenToNodes = new ArrayList<>();
        world.gateway().onExchange(new CardGateway.Exchanges() {
            @Override
            public void asked(Machine caller, Request request) {}

            @Override
            public void answered(Machine caller, Request request, Response response) {
                givenToNodes.add(response.bodyText());
            }
        });
        String order = ORDER.formatted("USD")
                .replace(
                        "'pm_card_visa'",
                        "'pm_card_authenticationRequired', 'three_d_secure': {'return_url': 'https://shop/'}");
        String url = put(world, "/v1/checkouts/challenged?wait=9", order)
                .body()
                .at("/action/url")
                .asString();
        assertThat(world.client()
                        .get("/v1/events")
                        .findPath("action")
                        .path("url")
                        .asString())
                .isEqualTo(url);
        assertThat(world.gateway()
                        .control("POST", URI.create(url).getPath() + "/pass", "")
                        .status())
                .isEqualTo(303);
        assertThat(givenToNodes)
                .anyMatch(answer -> answer.contains("action_url"))
                .noneMatch(answer -> answer.contains("/challenges/"));
    }

    /** The nodes are down for most of the days, which spares the build from simulating them. */
    @Test
    void aStoredErrorThatIsCompletedThreeDaysLaterPaysOnce() {
        World world = found(1, DAY_MS);
        List<String> paths = storeErrors(world, 3 * DAY_MS);
        for (int day = 1; day <= 3; day++) {
            assertThat(paths).map(path -> statusOf(world, path)).containsOnly("pending");
            world.machines().forEach(Machine::kill);
            time.passMs(DAY_MS);
            world.machines().forEach(Machine::start);
            time.passMs(3 * MINUTE_MS);
        }
        assertPaidOnce(world, paths);
    }

    @Test
    void aCaptureThatStripeFindsFaultWithKeepsItsHoldForAnOperatorOnlyIfItsLegHasShipped() {
        World world = found(1, DAY_MS);
        shipWithFaultyCapture(world, "odd");
        put(world, "/v1/checkouts/unshipped", ORDER.formatted("USD"));
        time.passMs(MINUTE_MS);
        assertThat(statusOf(world, "/v1/checkouts/unshipped")).isEqualTo("compensated");
        time.passMs(MINUTE_MS);
        assertThat(world.gateway().operations())
                .filteredOn(each -> "odd".equals(each.checkout()))
                .map(OperationRecord::type)
                .containsExactly(OperationType.AUTHORIZATION);

        failTheFirstOf(world, "checkouts");
        time.passMs(MINUTE_MS);
        assertThat(statusOf(world, "/v1/checkouts/odd")).isEqualTo("compensated");
    }

    private static void shipWithFaultyCapture(World world, String id) {
        var refusal =
                new Response(400, Headers.JSON, "{\"error\": {\"type\": \"invalid_request_error\"}}".getBytes(UTF_8));
        world.gateway().intercept(request -> request.target().endsWith("/capture") ? refusal : null);
        put(world, "/v1/checkouts/" + id, ORDER.formatted("USD").replace("'legs'", "'capture': 'manual', 'legs'"));
        world.client().await("POST", "/v1/checkouts/" + id + "/legs/s1/capture", "{}");
    }

    @Test
    void theFewThatNeedAnOperatorCanBeListedAlone() {
        World world = found(2, DAY_MS);
        storeErrors(world, DAY_MS);
        shipWithFaultyCapture(world, "odd");
        time.passMs(MINUTE_MS);
        world.gateway().setWeather(Weather.parse("{\"drop_request\": 1}"));
        put(world, "/v1/checkouts/slow", ORDER.formatted("USD"));
        put(world, "/v1/checkouts/c/refunds/slow", "{'seller': 's1', 'amount': 1}");
        time.passMs(20_000);

        assertThat(stuck(world, "checkouts", "")).containsExactly("odd", "slow");
        assertThat(stuck(world, "checkouts", "?cause=needs_operator")).containsExactly("odd");
        assertThat(stuck(world, "transfers", "")).containsExactly("r", "p", "slow");
        assertThat(stuck(world, "transfers", "?cause=needs_operator")).containsExactly("r", "p");
        String first = "?cause=needs_operator&limit=1";
        String next =
                world.client().get("/v1/stuck-transfers" + first).path("next").asString();
        assertThat(stuck(world, "transfers", first + "&after=" + next)).containsExactly("p");
        assertThat(world.client()
                        .await("GET", "/v1/stuck-checkouts?cause=ledger", "")
                        .status())
                .isEqualTo(422);
    }

    private static Stream<String> stuck(World world, String kind, String query) {
        JsonNode page = world.client().get("/v1/stuck-" + kind + query);
        return page.path(kind).valueStream().map(each -> each.path("id").asString());
    }

    /** Stripe lists no charge for a challenge, so a search for the void finds only the first card's intent, which is canceled too. */
    @Test
    void aLostVoidOfASecondCardIsSentAgain() {
        World world = found(1, DAY_MS);
        String options = "'tok_decline', 'three_d_secure': {'return_url': 'https://shop/'}, 'retry_until': '%s'"
                .formatted(Instant.ofEpochMilli(Timeline.EPOCH_MS + DAY_MS));
        put(world, "/v1/checkouts/two?wait=9", ORDER.formatted("USD").replace("'pm_card_visa'", options));
        assertThat(put(world, "/v1/checkouts/two/attempts/2?wait=9", "{'payment_method': 'tok_3ds'}")
                        .text("status"))
                .isEqualTo("requires_action");
        world.gateway().setWeather(Weather.parse("{\"drop_request\": 1}"));
        world.client().await("POST", "/v1/checkouts/two/cancel", "");
        time.passMs(15_000);
        world.gateway().setWeather(Weather.INSTANT);
        time.passMs(30_000);
        assertThat(statusOf(world, "/v1/checkouts/two")).isEqualTo("compensated");
    }

    @Test
    void whatStripeCantDoIsRefusedByName() {
        World world = found(2, DAY_MS);
        assertThat(put(world, "/v1/checkouts/francs?wait=9", ORDER.formatted("CHF"))
                        .text("decline_code"))
                .isEqualTo("currency_not_settled");
        put(world, "/v1/checkouts/bo?wait=9", ORDER.formatted("USD").replace("s1", "bo"));
        assertThat(put(world, "/v1/sellers/bo/payouts/p?wait=9", "{'currency': 'USD', 'amount': 100}")
                        .text("decline_code"))
                .isEqualTo("no_destination");
        world.gateway().setTerms("{\"pending_ms\": 86400000}");
        put(world, "/v1/checkouts/fresh?wait=9", ORDER.formatted("EUR"));
        assertThat(put(world, "/v1/sellers/s1/payouts/p?wait=9", "{'currency': 'EUR', 'amount': 100}")
                        .text("decline_code"))
                .isEqualTo("balance_insufficient");
        assertThat(put(world, "/v1/gateways/second", "{'url': 'https://gateway-1', 'key': 'k'}")
                        .text("code"))
                .isEqualTo("one_gateway");

        Placement placement = world.placement().orElseThrow();
        assertThat(CutOrder.of(placement).getLast()).containsExactly(LogShard.in(placement));
    }

    /** Stripe lists no charge for a challenge, so no search ever shows its void. */
    @Test
    void anAbandonedChallengeHoldsUpNoRefundThatIsInDoubt() {
        World world = found(1, DAY_MS);
        String options = "'tok_3ds', 'three_d_secure': {'return_url': 'https://shop/', 'timeout_s': 5}";
        put(world, "/v1/checkouts/left", ORDER.formatted("USD").replace("'pm_card_visa'", options));
        time.passMs(15_000);
        assertThat(statusOf(world, "/v1/checkouts/left")).isEqualTo("compensated");
        world.gateway().setWeather(Weather.parse("{\"drop_request\": 1}"));
        put(world, "/v1/checkouts/c/refunds/r", "{'seller': 's1', 'amount': 100}");
        time.passMs(15_000);
        world.gateway().setWeather(Weather.INSTANT);
        time.passMs(MINUTE_MS);
        assertThat(statusOf(world, "/v1/checkouts/c/refunds/r")).isEqualTo("succeeded");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, MINUTE_MS})
    void moneyFromBeforeTheClusterIsItsOpeningBalance(long agoMs) {
        var world = new World(
                time, Shape.small(time).withNodes(3, 0).withReplicas(3, 3).withShards(1, 1));
        world.gateway().playStripe();
        world.gateway().control("POST", "/sim/bank-transfers", "{\"currency\": \"USD\", \"amount\": 5000}");
        time.passMs(agoMs);
        world.found();
        put(world, "/v1/checkouts/c?wait=9", ORDER.formatted("USD"));
        world.gateway().control("POST", "/sim/bank-transfers", "{\"currency\": \"USD\", \"amount\": -5000}");
        assertReconciled(world, 0);
        assertThat(balance(world, "gateway:clearing")).isEqualTo(844);
    }

    @ParameterizedTest
    @ValueSource(longs = {25_000, 2 * MINUTE_MS})
    void aShippedLegOutlastsAMissingPermission(long missingMs) {
        World world = found(1, DAY_MS);
        put(world, "/v1/checkouts/m?wait=2", ORDER.formatted("USD").replace("'legs'", "'capture': 'manual', 'legs'"));
        world.gateway().setTerms("{\"forbidden\": [\"POST payment_intents/*/capture\"]}");
        world.client().await("POST", "/v1/checkouts/m/legs/s1/capture", "{}");
        time.passMs(missingMs);
        assertThat(stuck(world, "checkouts", "?for_s=0&cause=needs_operator")).containsExactly("m");
        world.gateway().setTerms("{\"forbidden\": []}");
        time.passMs(MINUTE_MS);
        assertThat(statusOf(world, "/v1/checkouts/m")).isEqualTo("completed");
    }

    /** Stripe completes the first refund before the second key is taken, or long after. */
    @ParameterizedTest
    @ValueSource(longs = {4000, 2 * MINUTE_MS})
    void aWholeReversalThatStoredAnErrorNeedsNoOperator(long completesMs) {
        World world = found(1, DAY_MS);
        world.gateway().control("PUT", "/sim/breaches", "{\"error_completes_ms\": %d}".formatted(completesMs));
        world.gateway().holdAnswers(request -> request.target().endsWith("/capture") ? 3000 : 0);
        List<Request> refunds = new ArrayList<>();
        world.gateway().intercept(request -> {
            if (request.target().equals("/v1/refunds") && refunds.add(request)) {
                world.gateway()
                        .setWeather(refunds.size() == 1 ? Weather.parse("{\"error_500_before\": 1}") : Weather.INSTANT);
            }
            return null;
        });
        put(world, "/v1/checkouts/undone?wait=1", ORDER.formatted("USD"));
        world.client().await("POST", "/v1/checkouts/undone/cancel", "");
        time.passMs(MINUTE_MS);
        assertThat(statusOf(world, "/v1/checkouts/undone")).isEqualTo("compensated");
        time.passMs(completesMs);
        assertThat(refunds).hasSizeGreaterThan(1);
        assertThat(world.gateway().operations())
                .filteredOn(each -> each.type() == OperationType.REFUND && each.status() == OperationStatus.SUCCEEDED)
                .hasSize(1);
        assertReconciled(world, 0);
    }
}
