package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.fault.Restarts;

/** A call that a leader has stopped sending stays stopped, and its wait goes on, whoever has it next. */
class GivenUpCallsTest extends DoubtWorld {
    private static final Response REJECTION = json(422, "{}");

    /** Of checkouts on both sides of a split. Each has been sent for the first time when this returns. */
    private List<String> refundsThatGet(Response answer) {
        List<String> sales =
                IntStream.range(0, 8).mapToObj(number -> CHECKOUT + number).toList();
        sales.forEach(sale -> order(sale, "tok"));
        time.passMs(5000);
        answer(request -> request.target().equals("/v1/refunds"), answer);
        List<String> refunds = sales.stream().map(sale -> sale + "/refunds/r").toList();
        refunds.forEach(this::refund);
        time.passMs(100);
        return refunds;
    }

    private void split() {
        world.client().await("PUT", "/v1/cluster/checkout-shards", "{\"count\": 2}");
    }

    @Test
    void theWaitAfterAStoredErrorGoesOnAcrossASplitAndACrash() {
        List<String> refunds = refundsThatGet(STORED_ERROR);
        time.passMs(20_000);
        split();
        time.passMs(13_000);
        heal();
        time.passMs(700_000);
        crashLeaders();
        time.passMs(60_000);

        assertThat(world.client().get("/v1/stuck-transfers").findValuesAsString("cause"))
                .hasSameSizeAs(refunds)
                .containsOnly("needs_operator");
        assertThat(sent("/v1/refunds")).isEqualTo(2L * refunds.size());
    }

    @Test
    void rejectedRefundsFailAcrossASplitAndACrash() {
        List<String> refunds = refundsThatGet(REJECTION);
        time.passMs(20_000);
        split();
        time.passMs(10_000);
        crashLeaders();
        time.passMs(29_000);

        assertThat(refunds).extracting(this::status).containsOnly("failed");
    }

    @Test
    void rejectedRefundsFailAcrossASplitInTheirFirstTenSeconds() {
        List<String> refunds = refundsThatGet(REJECTION);
        split();
        time.passMs(59_000);

        assertThat(refunds).extracting(this::status).containsOnly("failed");
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 2000, 4000})
    void slowlyRejectedRefundsFailAcrossASplit(long delayMs) {
        world.gateway().delayIntercepted(delayMs);
        List<String> refunds = refundsThatGet(REJECTION);
        split();
        time.passMs(90_000);

        assertThat(refunds).extracting(this::status).containsOnly("failed");
    }

    @Test
    void slowlyRejectedRefundsFailAcrossTwoSplits() {
        world.gateway().delayIntercepted(4000);
        List<String> refunds = refundsThatGet(REJECTION);
        world.client().await("PUT", "/v1/cluster/checkout-shards", "{\"count\": 4}");
        time.passMs(90_000);

        assertThat(refunds).extracting(this::status).containsOnly("failed");
    }

    /** The first two owners each send a copy, and the third has the refunds before either is answered. */
    @ParameterizedTest
    @CsvSource({"422, 422, failed", "429, 429, failed", "502, 422, pending", "422, 502, pending"})
    void afterTwoSplitsRefundsFailOnlyIfEachOwnersCopyWasRefused(int first, int second, String ending) {
        world.gateway().delayIntercepted(4900);
        List<String> refunds = refundsThatGet(json(first, "{}"));
        answer(DoubtWorld::isWrite, json(second, "{}"));
        split();
        assertThat(time.passUntil(() -> sent("/v1/refunds") == 2L * refunds.size(), 4000))
                .isTrue();
        answer(DoubtWorld::isWrite, REJECTION);
        world.client().await("PUT", "/v1/cluster/checkout-shards", "{\"count\": 4}");
        time.passMs(90_000);

        assertThat(refunds).extracting(this::status).containsOnly(ending);
    }

    @Test
    void aSlowlyRejectedPayoutFailsAcrossAPlannedRestart() {
        world.gateway().delayIntercepted(2000);
        answer(DoubtWorld::isWrite, REJECTION);
        payOut();
        time.passMs(100);
        Restarts.ofLeaderOnceAnswered(world, ShardKinds.LEDGER, "a");
        time.passMs(90_000);

        assertThat(status(PAYOUT)).isEqualTo("failed");
    }

    @Test
    void refundsThatWereOnlyThrottledBeforeAPlannedRestartFailWhenTheyAreRejected() {
        List<String> refunds = refundsThatGet(json(429, "{}"));
        Restarts.ofLeader(world, ShardKinds.CHECKOUT, "order0");
        time.passMs(10_000);
        answer(request -> request.target().equals("/v1/refunds"), REJECTION);
        time.passMs(90_000);

        assertThat(refunds).extracting(this::status).containsOnly("failed");
    }

    @Test
    void aRefundWhoseLastCopyGoesUnansweredAfterTheHandOverDoesNotFail() {
        world.gateway().delayIntercepted(2000);
        List<String> refunds = refundsThatGet(json(502, ""));
        answer(request -> request.target().equals("/v1/refunds"), REJECTION);
        Restarts.ofLeaderOnceAnswered(world, ShardKinds.CHECKOUT, "order0");
        time.passMs(90_000);

        assertThat(refunds).extracting(this::status).containsOnly("pending");
    }

    @Test
    @ExpectedToFail(value = "slow-rejections-strand-refunds", withExceptions = AssertionError.class)
    void slowlyRejectedRefundsFailAcrossACrash() {
        world.gateway().delayIntercepted(2000);
        List<String> refunds = refundsThatGet(REJECTION);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(90_000);

        assertThat(refunds).extracting(this::status).containsOnly("failed");
    }

    @Test
    void slowlyRejectedRefundsFailAcrossAPlannedRestart() {
        world.gateway().delayIntercepted(2000);
        List<String> refunds = refundsThatGet(REJECTION);
        Restarts.ofLeaderOnceAnswered(world, ShardKinds.CHECKOUT, "order0");
        time.passMs(90_000);

        assertThat(refunds).extracting(this::status).containsOnly("failed");
    }

    @Test
    void rejectedRefundsFailAcrossAPlannedRestartInTheirFirstTenSeconds() {
        List<String> refunds = refundsThatGet(REJECTION);
        Restarts.ofLeader(world, ShardKinds.CHECKOUT, "order0");
        time.passMs(70_000);

        assertThat(refunds).extracting(this::status).containsOnly("failed");
    }

    @Test
    void aStoredErrorThatIsFirstHeardHalfAMinuteAfterARestartIsListedInTime() {
        loseAStoredErrorInALongCrash();
        time.passMs(32_000);

        assertThat(world.client().get("/v1/stuck-transfers").findValuesAsString("cause"))
                .containsExactly("needs_operator");
        settleAsFailed("p:a:p:1");
        time.passMs(40_000);
        assertThat(status(PAYOUT)).isEqualTo("failed");
    }

    /** The nodes see just what they see in that one, until a minute after the first request. */
    @Test
    void oneThatWasHeldUpAndStaysPendingBehindALaggingSearchIsMadeOnce() {
        time.passMs(40_000);
        breach("\"search_lag_ms\": 30000");
        answer(DoubtWorld::isWrite, Response.NO_ANSWER);
        payOut();
        time.passMs(500);
        Request first =
                requests.stream().filter(DoubtWorld::isWrite).findFirst().orElseThrow();
        String key = first.headers().get("idempotency-key");
        world.machines().forEach(Machine::kill);
        time.passMs(28_000);
        heal();
        in(
                "\"async\": 1, \"latency_ms\": {\"p50\": 40000, \"p99\": 40000}",
                () -> world.gateway().repeat(first, key));
        answer(request -> key.equals(request.headers().get("idempotency-key")), STORED_ERROR);

        world.machines().forEach(Machine::start);
        time.passMs(90_000);

        assertThat(made(OperationType.PAYOUT)).hasSize(1);
    }

    @Test
    void noLaterLeaderSendsWhatAnOperatorHasFailed() {
        answer(DoubtWorld::isWrite, json(502, ""));
        payOut();
        time.passMs(15_000);

        assertThat(settleAsFailed("p:a:p:1").status()).isEqualTo(202);
        crashLeaders();
        heal();
        time.passMs(50_000);

        assertThat(made(OperationType.PAYOUT)).isEmpty();
        assertThat(status(PAYOUT)).isEqualTo("failed");
    }

    @Test
    void anOperatorsWordOnOneReversalSettlesNoOther() {
        declare(NO_BOUNDS);
        world.gateway().intercept(request -> {
            if (!request.target().equals("/v1/refunds")) {
                return null;
            }
            weather("\"decline_refund\": 1");
            return sent("/v1/refunds") == 1 ? null : json(502, "");
        });
        order(CHECKOUT, "tok_decline_second_capture");
        time.passMs(10_000);
        assertThat(refundKeys()).isEqualTo(2);

        for (String seller : List.of("a", "b")) {
            assertThat(settleAsFailed("x:order:" + seller + ":1").status()).isIn(200, 404);
        }
        time.passMs(50_000);

        assertThat(refundKeys()).isEqualTo(2);
    }
}
