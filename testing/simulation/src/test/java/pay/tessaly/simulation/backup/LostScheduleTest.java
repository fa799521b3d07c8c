package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Restarts;

/** A run of the lost cluster's has payouts pending that nobody sends again, and the restored cluster's next run has another id. */
class LostScheduleTest {
    private static final String SCHEDULE = "/v1/payout-schedules/often";
    private static final Weather SLOW_BANK =
            Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 400000, \"p99\": 400000}}");

    private final Shop shop = new Shop();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsPendingPayoutsAreNotPaidAgain(boolean leaderCrashes) {
        shop.sell("first", "a");
        schedule(60);
        shop.backUp();
        shop.sell("second", "b");
        shop.world.gateway().setWeather(SLOW_BANK);
        shop.world.time().passMs(190_000);
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(2);
        shop.restoreAndPromote();
        shop.steps.await("can_fail");
        shop.order("second", "", "b");
        if (leaderCrashes) {
            Restarts.ofLeader(shop.world, ShardKinds.LEDGER, "a");
        }
        shop.steps.resume("{}");
        shop.world.time().passMs(400_000);

        assertThat(shop.made(OperationType.PAYOUT)).map(OperationRecord::seller).containsExactlyInAnyOrder("a", "b");
        assertThat(shop.payable("a")).isZero();
        assertThat(shop.payable("b")).isZero();
        shop.assertBooksAgree();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false"})
    void norAreThoseOfARunThatWasOpenInTheBackupAndIsCanceledAgain(boolean isScheduled, boolean leaderCrashes) {
        shop.sell("first", "a");
        shop.call("PUT", "/v1/payout-holds/audit", "{\"reason\": \"audit\"}");
        if (isScheduled) {
            schedule(60);
        } else {
            shop.call("PUT", "/v1/payout-runs/monday", "{\"currency\": \"USD\"}");
        }
        shop.world.time().passMs(130_000);
        shop.backUp();
        String cancel = "/v1/payout-runs/%s/cancel"
                .formatted(shop.world
                        .client()
                        .get("/v1/payout-runs")
                        .at("/runs/0/id")
                        .asString());
        shop.world.gateway().setWeather(SLOW_BANK);
        shop.call("DELETE", "/v1/payout-holds/audit", "");
        shop.world.time().passMs(5000);
        shop.call("POST", cancel, "");
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
        shop.restore();
        shop.call("DELETE", "/v1/payout-holds/audit", "");
        shop.steps.promote();
        shop.call("POST", cancel, "");
        shop.world.time().passMs(5000);
        if (leaderCrashes) {
            Restarts.ofLeader(shop.world, ShardKinds.LEDGER, "a");
        }
        shop.steps.resume("{}");

        assertThat(shop.payOut("a", "next", 5).text("reason")).isEqualTo("insufficient_funds");
        shop.world.time().passMs(400_000);
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
        shop.assertBooksAgree();
    }

    @Test
    void aScheduleThatIsMadeAgainWithItsFirstTimeIsSearchedFor() {
        assertThat(payoutsOfRemadeSchedule(true)).isEqualTo(1);
    }

    @Test
    @ExpectedToFail(value = "resume-pays-beside-pending-payout", withExceptions = AssertionError.class)
    void andWithout() {
        assertThat(payoutsOfRemadeSchedule(false)).isEqualTo(1);
    }

    private int payoutsOfRemadeSchedule(boolean keepsTimes) {
        shop.sell("first", "a");
        shop.backUp();
        shop.world.gateway().setWeather(SLOW_BANK);
        schedule(60);
        String firstAt = shop.world.client().get(SCHEDULE).path("next_at").asString();
        shop.world.time().passMs(75_000);
        shop.restore();
        if (keepsTimes) {
            shop.call("PUT", SCHEDULE, "{\"currency\": \"USD\", \"every_s\": 60, \"first_at\": \"" + firstAt + "\"}");
        } else {
            schedule(60);
        }
        shop.steps.promote();
        shop.steps.resume("{}");
        shop.world.time().passMs(70_000);
        return shop.made(OperationType.PAYOUT).size();
    }

    @Test
    void stoppingTheScheduleEndsTheSearch() {
        shop.sell("first", "a");
        schedule(60);
        shop.backUp();
        shop.restoreAndPromote();
        shop.world.gateway().intercept(request -> request.target().contains("run-often") ? Shop.DOWN : null);
        shop.world.time().passMs(100_000);
        assertThat(shop.world.client().get("/v1/restore").path("can_resume").asBoolean())
                .isFalse();

        shop.call("DELETE", SCHEDULE, "");
        assertThat(shop.steps.resume("{}").text("stage")).isEqualTo("searching");
    }

    @Test
    void timesBeforeTheLastRunThatPaidAreNotSearchedFor() {
        shop.sell("first", "a");
        schedule(1);
        shop.backUp();
        shop.world.time().passMs(300_000);
        shop.sell("second", "a");
        shop.world.time().passMs(3000);
        shop.restoreAndPromote();
        AtomicInteger searches = new AtomicInteger();
        shop.world.gateway().intercept(request -> {
            searches.addAndGet(request.target().contains("run-often") ? 1 : 0);
            return null;
        });
        shop.steps.await("can_resume");

        assertThat(searches.get()).isBetween(1, 200);
    }

    private void schedule(int everyS) {
        assertThat(shop.call("PUT", SCHEDULE, "{\"currency\": \"USD\", \"every_s\": " + everyS + '}')
                        .isSuccess())
                .isTrue();
    }
}
