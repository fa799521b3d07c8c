package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import pay.tessaly.backoffice.audit.SettingActs;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.Schedule;
import pay.tessaly.money.finance.Terms;
import pay.tessaly.money.ledger.LedgerCommand;

class CronScheduleTest {
    private static String put(String id, String cron, String zone) {
        return "PUT /v1/payout-schedules/%s {'currency':'USD','cron':'%s','time_zone':'%s'}".formatted(id, cron, zone);
    }

    @Test
    void aZoneMayBeWrittenInAnyUsualWay() {
        ApiWorld api = new ApiWorld();

        assertThat(Stream.of("asia/kolkata", "Z", "utc", "+05:30"))
                .map(zone ->
                        api.takes(put("s" + zone.length(), "0 6 * * MON", zone)).text("time_zone"))
                .containsExactly("Asia/Kolkata", "UTC", "UTC", "+05:30");
        api.takes("GET /v1/ledger-summary?from=2020-01-01&to=2020-01-02&time_zone=asia/kolkata");
        assertThat(api.call(put("other", "0 6 * * MON", "Asia/Atlantis")).status())
                .isEqualTo(422);
    }

    @Test
    void anUnclearExpressionIsRefused() {
        ApiWorld api = new ApiWorld();

        assertThat(Stream.of("0 6 */2 * MON", "0|1 6|7|8 * * *", "0 0 30 2 *"))
                .map(cron -> api.call(put("s", cron, "UTC")).status())
                .containsOnly(422);
    }

    @Test
    void butNotInTheRepeatOfAnEarlierReleasesRequest() {
        ApiWorld api = new ApiWorld();
        var plan = new Schedule.Plan(new Terms("USD", 0), 0, 0, "0 6 */2 * MON", "UTC");
        var add = new LedgerCommand.OfFinance(new FinanceCommand.AddSchedule("s", plan, Long.MAX_VALUE / 1_000_000));
        Reactor reactor = api.world.machine("n0").node().reactors().getFirst();
        reactor.loop()
                .execute(() -> reactor.router()
                        .write(SettingActs.homeShard(reactor.view().placement()), add, _ -> {}));
        api.time.passMs(1000);

        assertThat(api.takes(put("s", plan.cron(), "UTC")).text("cron")).isEqualTo(plan.cron());
    }

    /** A leader of 0.7 would throw as the schedule fell due. */
    @Test
    void aRangeFromSundayWaitsForTheUpgrade() {
        ApiWorld api = new ApiWorld(3, FeatureLevel.V0_7);
        String workingWeek = put("s", "0 6 * * SUN-THU", "Asia/Jerusalem");

        assertThat(api.call(workingWeek).status()).isEqualTo(503);
        api.upgrade();
        assertThat(api.takes(workingWeek).text("cron")).isEqualTo("0 6 * * SUN-THU");
    }
}
