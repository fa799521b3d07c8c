package pay.tessaly.gatewaysimulator.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A whole run's weather. A null leaves that setting as it is.
 *
 * @param timeline in order of time; the first entry also holds before its time
 * @param callsPerS what a {@code capacity_x} of 1 means for this gateway process
 * @param startEpochMs the wall time of {@code at_s} 0, or null for now
 * @param callbacks the base URLs of the nodes
 */
public record Schedule(
        List<Weather> timeline,
        @JsonProperty("calls_per_s") double callsPerS,
        @Nullable Long startEpochMs,
        @JsonProperty("key_ttl_s") @Nullable Double keyTtlS,
        @Nullable Long seed,
        @Nullable List<URI> callbacks) {
    public Schedule {
        if (timeline == null || timeline.isEmpty()) {
            throw new IllegalArgumentException("timeline needs at least one entry");
        }
        timeline = List.copyOf(timeline);
        for (int i = 0; i < timeline.size(); i++) {
            if (i > 0 && timeline.get(i).atS() < timeline.get(i - 1).atS()) {
                throw new IllegalArgumentException("timeline must be in order of at_s");
            }
            if (timeline.get(i).capacityX() != null && callsPerS <= 0) {
                throw new IllegalArgumentException("capacity_x needs a positive calls_per_s");
            }
        }
        if (keyTtlS != null && keyTtlS <= 0) {
            throw new IllegalArgumentException("key_ttl_s must be positive");
        }
        for (URI node : callbacks == null ? List.<URI>of() : callbacks) {
            if (node.getRawAuthority() == null
                    || !List.of("http", "https").contains(String.valueOf(node.getScheme()))) {
                throw new IllegalArgumentException("a callback must be an http or https URL, not " + node);
            }
        }
    }

    /** One weather from now on, whose {@code capacity_x} counts calls a second. */
    public static Schedule steady(Weather weather) {
        return new Schedule(List.of(weather), 1, null, null, null, null);
    }
}
