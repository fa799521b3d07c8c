package pay.tessaly.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Operations failed late under release 0.6, at an adapter that wrote no rows for that, and no callback arrived. */
class RereadingTest {
    private final Shop shop = new Shop(FeatureLevel.V0_6);
    private final World world = shop.world;
    private final Timeline time = world.time();
    private final List<String> reads = new ArrayList<>();

    @Test
    void eachKindOfFailureIsBookedAndNothingIsReadTwice() {
        shop.sell("c", "a", "b");
        shop.sell("d", "e");
        shop.refund("c", "a", 100);
        shop.payOut("b", "p", 5);
        failSilently(
                shop.made(OperationType.PAYOUT).getFirst(),
                shop.made(OperationType.REFUND).getFirst(),
                shop.made(OperationType.CAPTURE).getLast());
        assertThat(coversLateFailures()).isFalse();

        upgrade();
        time.passMs(30_000);
        assertThat(lateFacts()).containsExactlyInAnyOrder("payout_failure", "refund_failure", "capture_failure");
        assertThat(coversLateFailures()).isTrue();
        shop.assertBooksAgree();

        shop.sell("later", "a");
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(120_000);
        assertThat(reads).hasSize(5).doesNotHaveDuplicates();
    }

    @Test
    void aClusterThatBeganWithFailureRowsReadsNothing() {
        Shop young = new Shop();
        young.world.gateway().onCall((_, request) -> note(request));
        young.sell("c", "a");
        young.world.time().passMs(120_000);

        assertThat(reads).isEmpty();
        assertThat(young.call("GET", "/v1/reconciliation", "").text("covers_late_failures"))
                .isEqualTo("true");
    }

    @Test
    void aFailureHasItsOperationsAmountThoughItsRowIsWrong() {
        world.gateway().rewriteAnswers((_, answer) -> replacing(answer, ",USD,1000,", ",USD,990,"));
        shop.sell("c", "a");
        world.gateway()
                .rewriteAnswers((request, answer) -> isRead(request)
                        ? replacing(answer, "succeeded", "declined")
                        : replacing(answer, ",USD,1000,", ",USD,990,"));

        upgrade();
        time.passMs(30_000);

        assertThat(lateFacts()).containsExactly("capture_failure");
    }

    @Test
    void aLongReadingKeepsItsPaceAndTheNextLeaderGoesOnWithIt() {
        String[] sellers = IntStream.range(0, 50).mapToObj(each -> "s" + each).toArray(String[]::new);
        IntStream.range(0, 24).forEach(number -> shop.sell("c" + number, sellers));
        failSilently(shop.made(OperationType.CAPTURE).getLast());
        upgrade();

        time.passMs(215_000);
        assertThat(reads).hasSizeBetween(1001, 5 * 220);
        assertThat(coversLateFailures()).isFalse();
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(70_000);

        assertThat(lateFacts()).containsExactly("capture_failure");
        assertThat(coversLateFailures()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {429, 502})
    void aReadThatFailsIsRepeatedAfterAPause(int status) {
        shop.sell("c", "a", "b");
        failSilently(shop.made(OperationType.CAPTURE).getFirst());
        failReads(status);
        upgrade();
        time.passMs(60_000);
        assertThat(reads).hasSizeBetween(2, status == 429 ? 14 : 130);
        assertThat(coversLateFailures()).isFalse();

        world.gateway().intercept(_ -> null);
        time.passMs(20_000);

        assertThat(lateFacts()).containsExactly("capture_failure");
    }

    @Test
    void payoutsWaitForItAfterARestore() {
        shop.sell("c", "a");
        shop.backUp();
        failSilently(shop.made(OperationType.CAPTURE).getFirst());
        world.machines().forEach(Machine::upgrade);
        shop.restoreAndPromote();
        failReads(502);
        shop.steps.resumeSales("{}");
        time.passMs(30_000);
        assertThat(world.client().get("/v1/restore").path("rereading_shards").asInt())
                .isPositive();

        world.gateway().intercept(_ -> null);
        shop.steps.openPayouts();

        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("failed");
        assertThat(shop.payable("a")).isZero();
        assertThat(shop.made(OperationType.PAYOUT)).isEmpty();
    }

    private void failReads(int status) {
        world.gateway().intercept(request -> isRead(request) ? new Response(status, Headers.NONE, new byte[0]) : null);
    }

    private void upgrade() {
        world.gateway().onCall((_, request) -> note(request));
        for (Machine machine : world.machines()) {
            machine.kill();
            machine.upgrade();
            machine.start();
            assertThat(time.passUntil(world::isReady, 60_000)).isTrue();
        }
    }

    private void note(Request request) {
        if (isRead(request)) {
            reads.add(request.target());
        }
    }

    private void failSilently(OperationRecord... operations) {
        world.gateway()
                .rewriteAnswers((request, answer) ->
                        Stream.of(operations).anyMatch(each -> request.target().endsWith("/" + each.id()))
                                ? replacing(answer, "succeeded", "declined")
                                : answer);
    }

    private static Response replacing(Response answer, String text, String with) {
        return new Response(
                answer.status(),
                answer.headers(),
                answer.bodyText().replace(text, with).getBytes(UTF_8));
    }

    private static boolean isRead(Request request) {
        return request.target().startsWith("/v1/operations/");
    }

    private List<String> lateFacts() {
        return world.client().get("/v1/late-facts").findValuesAsString("type");
    }

    private boolean coversLateFailures() {
        return world.client()
                .get("/v1/reconciliation")
                .get("covers_late_failures")
                .asBoolean();
    }
}
