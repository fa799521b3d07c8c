package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Restarts;
import pay.tessaly.simulation.world.Reply;

/** A run of the lost cluster's has payouts pending that nobody sends again, and the restored cluster's next run has another id. */
class LostScheduleTest {
    private static final String SCHEDULE = "/v1/payout-schedules/often";
    private static final Pattern SEARCHED = Pattern.compile(":([a-d]):run-often-([0-9]+T[0-9]+)Z");
    private static final Weather SLOW_BANK =
            Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 400000, \"p99\": 400000}}");
    private static final Weather SLOWER_BANK =
            Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 4000000, \"p99\": 4000000}}");

    private final Shop shop = new Shop();

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void itsPendingPayoutsAreNotPaidAgain(boolean leaderCrashes, boolean byCron) {
        shop.sell("first", "a");
        if (byCron) {
            shop.call("PUT", SCHEDULE, "{\"currency\": \"USD\", \"cron\": \"* * * * *\"}");
        } else {
            schedule(60);
        }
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

    /** A restored cluster's runs start beside the payouts that it has found, so a later run that paid says nothing of those. Before
     * the next time it makes the lost run itself again, whose pending payouts hold no later run up.
     */
    @ParameterizedTest
    @ValueSource(longs = {100_000, 130_000})
    void norAfterASecondRestoreFromTheSameBackup(long lostAfterMs) {
        for (int sale = 0; sale < 8; sale++) {
            shop.sell("first" + sale, sellers(50 * sale));
        }
        schedule(60);
        shop.backUp();
        shop.world.gateway().setWeather(SLOWER_BANK);
        shop.world.time().passMs(lostAfterMs);
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(400);
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.world.time().passMs(30_000);
        shop.sell("later", sellers(0));
        shop.world.time().passMs(70_000);
        assertThat(shop.made(OperationType.PAYOUT)).hasSize(450);

        shop.restoreAndPromote();
        shop.order("later", "", sellers(0));
        shop.steps.await("can_resume");
        shop.steps.book();
        shop.steps.resume("{}");
        shop.world.time().passMs(130_000);

        assertThat(shop.made(OperationType.PAYOUT).size()).isEqualTo(450);
        assertThat(shop.payable("s0")).isZero();
        assertThat(shop.payable("s399")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norFromABackupOfAClusterThatHadNotResumed(boolean isPromoted) {
        shop.sell("first", "a");
        schedule(60);
        shop.backUp();
        shop.world.gateway().setWeather(SLOWER_BANK);
        shop.world.time().passMs(190_000);
        shop.restore();
        if (isPromoted) {
            shop.steps.promote();
        }
        shop.backUp();
        shop.restoreAndPromote();
        shop.steps.resume("{}");
        shop.world.time().passMs(70_000);

        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
        assertThat(shop.payable("a")).isZero();
    }

    private static String[] sellers(int from) {
        return IntStream.range(from, from + 50).mapToObj(each -> "s" + each).toArray(String[]::new);
    }

    /** The operator repeats the request as it was, and adds the old first time only if that is refused. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aScheduleThatIsMadeAgainIsSearchedForAtItsOldTimes(boolean isPromotedFirst) {
        shop.sell("first", "a");
        shop.backUp();
        shop.world.gateway().setWeather(SLOW_BANK);
        schedule(60);
        String firstAt = shop.world.client().get(SCHEDULE).path("next_at").asString();
        shop.world.time().passMs(75_000);
        shop.restore();
        if (isPromotedFirst) {
            shop.steps.promote();
        }
        Reply repeated = shop.call("PUT", SCHEDULE, "{\"currency\": \"USD\", \"every_s\": 60}");
        if (!repeated.isSuccess()) {
            shop.call("PUT", SCHEDULE, "{\"currency\": \"USD\", \"every_s\": 60, \"first_at\": \"" + firstAt + "\"}");
        }
        shop.steps.promote();
        shop.steps.resume("{}");
        shop.world.time().passMs(70_000);

        assertThat(shop.made(OperationType.PAYOUT)).hasSize(1);
        assertThat(shop.payable("a")).isZero();
        assertThat(repeated.status()).isEqualTo(422);
        assertThat(repeated.text("detail")).contains("first_at");
    }

    @Test
    void oneThatIsInTheBackupOrIsMadeAfterTheResumeNeedsNoFirstTime() {
        schedule(60);
        shop.backUp();
        shop.restoreAndPromote();
        schedule(60);
        shop.steps.resume("{}");

        assertThat(shop.call("PUT", "/v1/payout-schedules/new", "{\"currency\": \"USD\", \"every_s\": 60}")
                        .status())
                .isEqualTo(200);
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
    void eachTimeSinceTheBackupIsSearchedForOnceForEachSellerAndTheLatestFirst() {
        shop.world.time().passMs(300_000);
        shop.sell("first", "a", "b", "c");
        shop.call("PUT", SCHEDULE, """
                {"currency": "USD", "minimum": 5000, "every_s": 1, "first_at": "2020-01-01T00:00:00Z"}""");
        shop.backUp();
        long backedUpMs = shop.world.time().nowMs();
        shop.sell("second", "d");
        shop.world.time().passMs(300_000);
        shop.restore();
        // A leader searches up to when it first saw the promotion, so the leaders are spread before that.
        shop.world.time().passMs(30_000);
        shop.steps.promote();
        int times = (int) (shop.world.time().nowMs() - backedUpMs) / 1000;
        Map<String, List<String>> bySeller = new TreeMap<>();
        Map<Integer, List<String>> byShard = new TreeMap<>();
        Placement placement = shop.world.placement().orElseThrow();
        shop.world.gateway().onCall((_, request) -> {
            Matcher payout = SEARCHED.matcher(request.target());
            if (payout.find()) {
                int shard = placement.owner(ShardKinds.LEDGER, payout.group(1)).id();
                bySeller.computeIfAbsent(payout.group(1), _ -> new ArrayList<>())
                        .add(payout.group(2));
                byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(payout.group(2));
            }
        });
        shop.steps.await("can_resume");
        assertThat(byShard.values())
                .allSatisfy(each -> assertThat(each).isSortedAccordingTo(Comparator.reverseOrder()));
        shop.order("second", "", "d");
        shop.world.time().passMs(10_000);
        shop.steps.await("can_resume");

        assertThat(bySeller).containsOnlyKeys("a", "b", "c", "d");
        assertThat(bySeller.values())
                .allSatisfy(each -> assertThat(each).doesNotHaveDuplicates().hasSizeBetween(times - 2, times + 4));
    }

    private void schedule(int everyS) {
        assertThat(shop.call("PUT", SCHEDULE, "{\"currency\": \"USD\", \"every_s\": " + everyS + '}')
                        .isSuccess())
                .isTrue();
    }
}
