package pay.tessaly.engine.recovery;

import java.util.Map;
import java.util.Optional;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.StandbySetting;

/** Which release's rules the lost cluster took requests by. */
public final class RestoredRelease {
    private static final Setting<FeatureLevel> LEVEL =
            Setting.of("restored-release", FeatureLevel::valueOf, FeatureLevel::name);

    private RestoredRelease() {}

    /** A cluster whose own restore wasn't finished may lack the requests of a still earlier one. */
    public static Map<String, String> afterRestoreOf(Placement old) {
        return RecoveryStage.of(old) == RecoveryStage.LIVE && !StandbySetting.isOn(old)
                ? LEVEL.to(old.featureLevel())
                : Map.of();
    }

    /** Whether requests are being sent again that an earlier release may have confirmed, and that this one would refuse. */
    public static boolean isEarlier(Placement placement) {
        return RecoveryStage.of(placement) != RecoveryStage.LIVE
                && !LEVEL.findIn(placement).equals(Optional.of(FeatureLevel.LATEST));
    }
}
