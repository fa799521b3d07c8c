package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;

/** Operations fail late at an adapter that writes no rows for that, and no callback arrives. */
class RereadingTest extends DoubtWorld {
    private void failSilently(OperationRecord... operations) {
        world.gateway()
                .rewriteAnswers((request, answer) ->
                        Stream.of(operations).anyMatch(each -> request.target().endsWith("/" + each.id()))
                                ? json(200, answer.bodyText().replace("succeeded", "declined"))
                                : answer);
    }

    private List<String> lateFacts() {
        return world.client().get("/v1/late-facts").findValuesAsString("type");
    }

    private long readsIn(long ms) {
        requests.clear();
        time.passMs(ms);
        return requests.stream().filter(RereadingTest::isRead).count();
    }

    private static boolean isRead(Request request) {
        return request.target().startsWith("/v1/operations/");
    }

    private void sell(int orders) {
        IntStream.range(0, orders).forEach(number -> order(CHECKOUT + number, "tok"));
    }

    @Test
    void eachKindOfFailureIsBookedOnceWithinAMinute() {
        payOut();
        refund(REFUND);
        time.passMs(300_000);

        failSilently(
                made(OperationType.PAYOUT).getFirst(),
                made(OperationType.REFUND).getFirst(),
                made(OperationType.CAPTURE).stream()
                        .filter(each -> "b".equals(each.seller()))
                        .findFirst()
                        .orElseThrow());
        time.passMs(59_000);
        assertThat(lateFacts()).containsExactlyInAnyOrder("payout_failure", "refund_failure", "capture_failure");

        crashLeaders();
        time.passMs(90_000);
        assertThat(lateFacts()).hasSize(3);
        assertThat(world.client()
                        .get("/v1/reconciliation")
                        .at("/currencies/0/clearing")
                        .asLong())
                .isEqualTo(1000);
    }

    @Test
    void aFailureHasItsOperationsAmountThoughItsRowIsWrong() {
        String feed = world.gateway().settlements().replace(",USD,1000,", ",USD,990,");
        world.gateway().intercept(request -> pageOf(feed, request));

        failSilently(made(OperationType.CAPTURE).toArray(OperationRecord[]::new));
        time.passMs(59_000);

        assertThat(lateFacts()).containsExactly("capture_failure", "capture_failure");
    }

    @Test
    void anOldOperationIsReadTooAtALimitedPace() {
        sell(100);
        failSilently(made(OperationType.CAPTURE).getFirst());

        assertThat(readsIn(180_000)).isLessThanOrEqualTo(5 * 181);
        assertThat(lateFacts()).containsExactly("capture_failure");
    }

    @Test
    @ExpectedToFail(value = "late-failure-without-callback-is-unseen", withExceptions = AssertionError.class)
    void failuresAllOverALongFeedAreBookedWithinAMinute() {
        sell(400);
        time.passMs(20_000);
        List<OperationRecord> captures = made(OperationType.CAPTURE);
        failSilently(
                IntStream.range(0, 8).mapToObj(each -> captures.get(100 * each)).toArray(OperationRecord[]::new));
        time.passMs(59_000);

        assertThat(lateFacts()).hasSize(8);
    }

    @Test
    void itKeepsWithinADeclaredRate() {
        sell(100);
        Reply declared = world.client().await("PUT", "/v1/gateways/gateway-1", "{\"rate\": 6}");
        assertThat(declared.isSuccess()).as("%s", declared).isTrue();
        time.passMs(5000);
        failSilently(made(OperationType.CAPTURE).getLast());

        assertThat(readsIn(600_000)).isLessThanOrEqualTo(6 * 600);
        assertThat(lateFacts()).containsExactly("capture_failure");
    }

    @Test
    void itLeavesAGatewayAloneThatRefusesIt() {
        sell(100);
        answer(RereadingTest::isRead, json(429, "{}"));
        time.passMs(60_000);

        assertThat(readsIn(120_000)).isBetween(1L, 20L);
    }
}
