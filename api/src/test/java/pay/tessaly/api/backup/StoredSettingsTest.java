package pay.tessaly.api.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cluster.placement.LastCut;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.engine.recovery.LaterGateways;
import pay.tessaly.engine.recovery.PayoutGate;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.Intake;
import pay.tessaly.engine.shard.Pause;

/** The names and texts here are those that released folders and backups hold. */
class StoredSettingsTest {
    @ParameterizedTest
    @CsvSource({"'', false, false", "yes, false, true", "restore, true, false", "'restore,yes', true, true"})
    void aPauseSaysWhoMadeIt(String text, boolean byRestore, boolean byOperator) {
        Map<String, String> stored = Map.of("paused/refunds", text);
        var pause = new Pause(byRestore, byOperator);

        assertThat(Intake.REFUNDS.pause().in(stored)).isEqualTo(pause);
        assertThat(Intake.REFUNDS.pause().to(pause)).isEqualTo(stored);
    }

    @Test
    void aRecoveryPassesThroughItsStagesAndKeepsAnOperatorsPause() {
        Placement old = with(Map.of("paused/refunds", "yes", "gateways-expected", "allowed", "feature-level", "5"));
        Placement now = old.configured(RestoredSettings.forRecovery(old, 1234));
        assertThat(now.settings())
                .containsAllEntriesOf(Map.of(
                        "restored-from", "1234",
                        "restored-release", "V0_6",
                        "restore-gateways", "open",
                        "webhook-secret", "? ? 0",
                        "paused/checkouts", "restore",
                        "paused/refunds", "restore,yes",
                        "paused/payouts", "restore"));
        assertThat(RecoveryStage.of(now)).isEqualTo(RecoveryStage.STANDBY);
        assertThat(LaterGateways.areInDoubt(now)).isTrue();

        now = now.configured(RestoredSettings.lifting(now, Intake.CHECKOUTS, 5678));
        now = now.configured(RestoredSettings.lifting(now, Intake.REFUNDS, 5678));
        assertThat(RecoveryStage.of(now)).isEqualTo(RecoveryStage.REPLAYING);

        now = now.configured(RestoredSettings.lifting(now, Intake.PAYOUTS, 5678));
        assertThat(RecoveryStage.of(now)).isEqualTo(RecoveryStage.SEARCHING);
        assertThat(now.settingsUnder("paused/")).isEqualTo(Map.of("paused/refunds", "yes"));
        assertThat(now.settings())
                .containsAllEntriesOf(Map.of("era", "10", "era-began", "5678", "restore-payouts", "wait"));

        now = now.configured(PayoutGate.finishing(now));
        assertThat(now.settings()).containsEntry("restore-finish", "yes");
        assertThat(RecoveryStage.of(now.configured(PayoutGate.opening(now)))).isEqualTo(RecoveryStage.LIVE);
    }

    @Test
    void aStandbyNamesItsPredecessorUnlessItIsADrill() {
        assertThat(StandbySetting.DRILL).isEqualTo(Map.of("standby", "drill"));
        assertThat(StandbySetting.predecessor(with(StandbySetting.DRILL))).isEmpty();

        Map<String, String> successor = StandbySetting.succeeding(new StandbySetting.Predecessor(7, 100), 120);
        assertThat(successor).isEqualTo(Map.of("standby", "7 100", "standby-last-write", "120"));
        assertThat(StandbySetting.predecessor(with(successor))).hasValue(7);
        assertThat(StandbySetting.lastWriteMs(with(Map.of("standby", "7 100")))).isEqualTo(100);
    }

    @Test
    void theLastCutCountsOnlyInItsOwnClusterAndEpoch() {
        Placement trailing = with(Map.of("archive", "36 2 TRAILING 1024 file:/a"));
        assertThat(LastCut.noting(trailing, 99)).isEqualTo(Map.of("archive-last-cut", "36 2 99"));
        assertThat(LastCut.of(trailing.configured("archive-last-cut", "36 2 99")))
                .hasValue(99);
        assertThat(LastCut.of(trailing.configured("archive-last-cut", "36 1 99")))
                .isEmpty();
        assertThat(LastCut.of(trailing.configured("archive-last-cut", "35 2 99")))
                .isEmpty();
    }

    /** A restore by release 0.5 left such. */
    @Test
    void anEmptyTextCountsAsNoSetting() {
        Placement restored = with(Map.of("archive-keep-local", "", "archive-earlier-stores", ""));
        assertThat(Tiering.isUsed(restored)).isFalse();
        assertThat(Tiering.stores(restored)).isEmpty();
    }

    @Test
    void aReaderOfSettingsMayUseOthers() {
        assertThat(depth(with(Map.of()), 100)).isEqualTo(100);
    }

    private static int depth(Placement placement, int left) {
        return left == 0 ? 0 : placement.derive(same -> depth(same, left - 1) + 1);
    }

    private static Placement with(Map<String, String> settings) {
        return new Placement(36, 1, true, List.of(), List.of(), settings);
    }
}
