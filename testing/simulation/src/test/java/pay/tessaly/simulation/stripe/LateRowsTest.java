package pay.tessaly.simulation.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.api.reconcile.Assessment;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A dispute is booked although Stripe lists it late, or something between has told a wrong time. */
class LateRowsTest {
    private static final String ORDER = """
        {"shopper": "u", "currency": "USD", "payment_method": "pm_card_visa", "legs": [{"seller": "s", "amount": 900}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withReplicas(3, 3).withShards(1, 1));

    @BeforeEach
    void sell() {
        world.gateway().playStripe();
        world.found();
        world.client().await("PUT", "/v1/checkouts/c?wait=9", ORDER);
        time.passMs(30_000);
    }

    /** The cluster is made to look while the dispute is still missing. */
    private void disputeListedAfter(long lateMs) {
        long listedMs = time.nowMs() + lateMs;
        world.gateway()
                .rewriteAnswers(
                        (request, answer) -> time.nowMs() < listedMs ? withoutDisputes(request, answer) : answer);
        world.gateway().control("POST", "/sim/chargebacks", "{\"count\": 1}");
        world.client().get("/v1/reconciliation?refresh=true");
        time.passMs(lateMs);
    }

    private static Response withoutDisputes(Request request, Response answer) {
        if (answer.status() != 200 || !isList(request)) {
            return answer;
        }
        var page = (ObjectNode) Json.MAPPER.readTree(answer.body());
        ((ArrayNode) page.path("data"))
                .removeIf(row -> row.path("reporting_category").asString().equals("dispute"));
        return new Response(200, answer.headers(), Json.MAPPER.writeValueAsBytes(page));
    }

    private static boolean isList(Request request) {
        return request.target().startsWith("/v1/balance_transactions");
    }

    private long chargedBack() {
        return world.client().get("/v1/checkouts/c").at("/legs/0/charged_back").asLong(0);
    }

    private void loseEvents() {
        world.gateway().control("PUT", "/sim/schedule", "{\"timeline\": [{\"lose_callback\": 1}]}");
    }

    @Test
    void itsEventSetsTheSweepsGoing() {
        time.passMs(600_000);
        disputeListedAfter(4000);
        time.passMs(8000);
        assertThat(chargedBack()).isEqualTo(900);
    }

    @Test
    void withoutItsEventTheNextLookFindsIt() {
        loseEvents();
        disputeListedAfter(8000);
        time.passMs(15_000);
        assertThat(chargedBack()).isEqualTo(900);
    }

    /** It asks as {@code tpay reconcile} does. */
    @ParameterizedTest
    @ValueSource(longs = {9000, 200_000})
    void noVerdictComesWithoutIt(long lateMs) {
        disputeListedAfter(lateMs);
        assertBookedByTheVerdict();
    }

    @Test
    void norWithoutOneThatWasListedAfterTheLastSweep() {
        disputeListedAfterTheLastSweep(0);
        assertBookedByTheVerdict();
    }

    @Test
    @ExpectedToFail(value = "row-after-the-last-sweep-is-missed", withExceptions = AssertionError.class)
    void evenIfManyRowsAreNewer() {
        disputeListedAfterTheLastSweep(100);
        assertBookedByTheVerdict();
    }

    @Test
    void butALaterSweepFindsThatOne() {
        disputeListedAfterTheLastSweep(100);
        world.machines().forEach(Machine::kill);
        time.passMs(70 * 3_600_000L);
        world.machines().forEach(Machine::start);
        time.passMs(30_000);
        assertThat(chargedBack()).isEqualTo(900);
    }

    /** The nodes are down for most of that time, which spares the build from simulating it. */
    private void disputeListedAfterTheLastSweep(int newerRows) {
        world.gateway().rewriteAnswers(LateRowsTest::withoutDisputes);
        world.gateway().control("POST", "/sim/chargebacks", "{\"count\": 1}");
        time.passMs(5000);
        for (int row = 0; row < newerRows; row++) {
            world.gateway().control("POST", "/sim/fees", "{\"currency\": \"USD\", \"amount\": 1}");
        }
        world.machines().forEach(Machine::kill);
        time.passMs(40 * 3_600_000L);
        world.machines().forEach(Machine::start);
        time.passMs(60_000);
        world.gateway().rewriteAnswers((_, answer) -> answer);
    }

    private void assertBookedByTheVerdict() {
        long startMs = time.nowMs();
        for (long elapsedMs = 0; !isCurrent(elapsedMs); elapsedMs = time.nowMs() - startMs) {
            assertThat(elapsedMs).isLessThan(10_000);
            time.passMs(200);
        }
        assertThat(chargedBack()).isEqualTo(900);
    }

    private boolean isCurrent(long elapsedMs) {
        return Assessment.isCurrent(
                world.client().get("/v1/reconciliation?refresh=true&recheck_ms=" + elapsedMs), elapsedMs);
    }

    /** Only the second stays long enough to be believed, since a proxy's own errors never are. */
    @ParameterizedTest
    @CsvSource({"502, 300000, 20", "200, 31536000000, 0"})
    void aWrongDateBlindsNoReaderForGood(int status, long aheadMs, int disputeAfterS) {
        loseEvents();
        var page = new Response(status, Headers.NONE, "<h1>Bad Gateway</h1>".getBytes(UTF_8));
        world.gateway().intercept(request -> status != 200 && isList(request) ? page : null);
        world.gateway().setDateErrorMs(aheadMs);
        refreshFor(15);
        world.gateway().intercept(_ -> null);
        world.gateway().setDateErrorMs(0);
        refreshFor(disputeAfterS);
        world.gateway().control("POST", "/sim/chargebacks", "{\"count\": 1}");
        refreshFor(30);
        assertThat(chargedBack()).isEqualTo(900);
    }

    private void refreshFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            world.client().get("/v1/reconciliation?refresh=true");
            time.passMs(1000);
        }
    }
}
