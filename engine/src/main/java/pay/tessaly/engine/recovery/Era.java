package pay.tessaly.engine.recovery;

import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Placement;

/**
 * Names the time since the resume of a restore that lost history. The repeat of a request that failed without a trace looks just like a
 * new request, so from then on a new one must say that it is new, by naming the era.
 */
public final class Era {
    private static final String SETTING = "era";

    private static final String BEGAN_AT = "era-began";
    public static final Map<String, String> NONE = Map.of(SETTING, "", BEGAN_AT, "");

    private static final Function<Placement, String> READER = Era::read;

    private Era() {}

    /** Empty until such a resume. A restore that loses nothing keeps it. */
    public static String of(Placement placement) {
        return placement.derive(READER);
    }

    private static String read(Placement placement) {
        return placement.settings().getOrDefault(SETTING, "");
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
    static long beganAtMs(Placement placement) {
        return Long.parseLong(placement.settings().getOrDefault(BEGAN_AT, "0"));
    }

    public static Map<String, String> begunIn(Placement placement, long wallMs) {
        return Map.of(
                SETTING, Long.toString(placement.clusterId(), Character.MAX_RADIX), BEGAN_AT, Long.toString(wallMs));
    }
}
