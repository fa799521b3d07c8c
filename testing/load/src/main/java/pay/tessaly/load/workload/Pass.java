package pay.tessaly.load.workload;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;

/** The limits that a run must meet. The audit must be clean whether or not a file asks for it. */
public record Pass(
        double healAtS,
        double finalWithinS,
        OptionalDouble maxUnforcedCompensation,
        OptionalDouble maxGatewayThrottledShare,
        OptionalDouble maxAtLaterGatewayS,
        List<Window> windows) {

    /** Only the audit and the time to finish count. */
    public Pass withoutLimits(double newHealAtS) {
        OptionalDouble none = OptionalDouble.empty();
        return new Pass(newHealAtS, finalWithinS, none, none, none, List.of());
    }

    public record Window(double fromS, double toS, Map<Measure, Double> limits) {
        public boolean covers(long timeUs) {
            return timeUs >= fromS * 1e6 && timeUs < toS * 1e6;
        }
    }

    /** What a window may limit. */
    public enum Measure {
        MIN_COMPLETED_X,
        MIN_ACCEPTED_SHARE,
        MAX_SUBMIT_P99_MS,
        MAX_READ_P99_MS,
        MAX_OVERHEAD_P99_MS,
        MAX_ADDED_ONCE_TAKEN_P99_MS,
        MIN_PAYOUT_GROUPS_ACCEPTED;

        public String field() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** When something accepted at the given time must be final. */
    public long dueUs(long acceptedUs) {
        return Math.max(acceptedUs, (long) (healAtS * 1e6)) + (long) (finalWithinS * 1e6);
    }
}
