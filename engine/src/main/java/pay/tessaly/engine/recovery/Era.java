package pay.tessaly.engine.recovery;

import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;

/**
 * Names the time since the resume of a restore that lost history. The repeat of a request that failed without a trace looks just like a
 * new request, so from then on a new one must say that it is new, by naming the era.
 */
public final class Era {
    private static final Setting<String> NAME = Setting.text("era").withDefault("");

    private static final Setting<Long> BEGAN_AT = Setting.number("era-began").withDefault(0L);
    public static final Map<String, String> NONE = Setting.together(NAME.removal(), BEGAN_AT.removal());

    private static final Function<Placement, String> READER = NAME::in;

    private Era() {}

    /** Empty until such a resume. A restore that loses nothing keeps it. */
    public static String of(Placement placement) {
        return placement.derive(READER);
    }

    /** Whether a request that names this era, or none, may be about something that a restore lost. */
    public static boolean mayBeBeforeLoss(Placement placement, @Nullable String named) {
        return !RecoveryStage.of(placement).hasResumed()
                || !(of(placement).isEmpty() || of(placement).equals(named));
    }

    /** Whether a restore may have lost something that happened after this time of day. */
    public static boolean mayHaveLostSince(Placement placement, long wallMs) {
        return !RecoveryStage.of(placement).hasResumed() || beganAtMs(placement) > wallMs;
    }

    /** The time of day of the resume, or 0 if there was none. */
    public static long beganAtMs(Placement placement) {
        return BEGAN_AT.in(placement);
    }

    public static Map<String, String> begunIn(Placement placement, long wallMs) {
        return Setting.together(
                NAME.to(Long.toString(placement.clusterId(), Character.MAX_RADIX)), BEGAN_AT.to(wallMs));
    }
}
