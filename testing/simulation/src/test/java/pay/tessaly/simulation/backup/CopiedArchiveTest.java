package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;

/** A take-over that may have sealed only a snapshot of the store, which the old nodes never read. */
class CopiedArchiveTest extends ArchivedShop {
    @BeforeEach
    void archiveASale() {
        world.watchGateway();
        restartAll();
        time.passMs(15_000);
        Enabling.atOnce(world);
        sell(1);
        time.passMs(5000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5000, 3_600_000})
    void everyPromotionNamesTheLastWriteAndAsks(long laterMs) {
        long snapshotMs = Timeline.EPOCH_MS + time.nowMs();
        standByOnSnapshot(() -> shop.order("held", Shop.MANUAL, "a"), laterMs);

        Reply question = operator.tryToPromote();

        assertThat(question.text("code")).isEqualTo("end_unconfirmed");
        String named = question.text("detail").replaceFirst(".* was at (\\S+Z).*", "$1");
        assertThat(Instant.parse(named).toEpochMilli()).isBetween(snapshotMs - 2000, snapshotMs + 1000);
        Reply promoted = operator.tryToPromote("{\"recover\": true}");
        assertThat(promoted.text("stage")).isEqualTo("replaying");
        assertThat(promoted.text("last_write_at")).isEqualTo(named);
    }

    @Test
    void noneIsLiveWhileTheOldKeyWorks() {
        Runnable payOut = () -> {
            world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
            shop.payOut("a", "by-old", 1);
            world.gateway().setWeather(Weather.INSTANT);
        };
        standByOnSnapshot(payOut, 5000);

        assertThat(operator.tryToPromote("{\"recover\": false}").text("code")).isEqualTo("old_nodes_unfenced");
        assertThat(promote(false, CardGateway.KEY).text("code")).isEqualTo("old_key_works");
        assertThat(promote(false, "mistyped").text("code")).isEqualTo("old_key_works");

        assertThat(once("PUT", "/v1/sellers/a/payouts/by-new", "{\"currency\": \"USD\", \"amount\": 1000}")
                        .status())
                .isEqualTo(503);
        assertThat(shop.made(OperationType.PAYOUT)).hasSizeLessThan(2);
    }

    @Test
    void itIsOnceThatIsRevoked() {
        world.machines().forEach(Machine::destroy);
        world.gateway().replaceKey();
        loseAllAndStandBy();

        assertThat(promote(false, CardGateway.KEY).text("stage")).isEqualTo("live");
        assertThat(shop.payOut("a", "p", 5).text("status")).isEqualTo("paid");
    }

    @Test
    void aRecoveryIsNotResumedBeforeThen() {
        loseAllAndStandBy();
        operator.tryToPromote("{\"recover\": true}");
        shop.steps.await("can_resume");

        assertThat(promote(true, CardGateway.KEY).text("code")).isEqualTo("old_key_works");
        assertThat(shop.call("POST", "/v1/restore/resume", "{}").text("code")).isEqualTo("old_nodes_unfenced");

        operator.tryToPromote();
        assertThat(shop.steps.resumeSales("{}").text("stage")).isEqualTo("searching");
    }

    @Test
    void aWrongAnswerIsRefusedIfAFeedExposesIt() {
        standByOnSnapshot(() -> sell(1), 0);

        assertThat(operator.tryToPromote(ArchiveOperator.AS_WHOLE).text("code")).isEqualTo("payments_missing");
    }

    @Test
    void aFeedThatIsDownCanBeLeftOut() {
        loseAllAndStandBy();
        time.passMs(10_000);
        world.gateway().intercept(_ -> new Response(503, Headers.JSON, new byte[0]));

        assertThat(once("POST", "/v1/restore/promote", ArchiveOperator.AS_WHOLE).text("detail"))
                .contains("last write was at", "--without-feeds");
        assertThat(operator.tryToPromote(ArchiveOperator.AS_WHOLE.replace("{", "{\"without_feeds\": true, "))
                        .text("stage"))
                .isEqualTo("live");
    }

    /** The one store plays the original first, and then the snapshot. */
    private void standByOnSnapshot(Runnable afterSnapshot, long laterMs) {
        Map<String, byte[]> snapshot = Map.copyOf(store.objects());
        afterSnapshot.run();
        world.machines().forEach(Machine::destroy);
        time.passMs(laterMs + 1000);
        store.replaceByCopyOf(snapshot);
        loseAllAndStandBy();
    }

    private Reply promote(boolean recovers, String oldKey) {
        return operator.tryToPromote("{\"recover\": %b, \"old_keys\": [\"%s\"]}".formatted(recovers, oldKey));
    }
}
