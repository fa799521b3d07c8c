package pay.tessaly.gatewaysimulator.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * How the gateway behaves from a given time: one {@code gateway[]} entry of a workload file. Shares are from 0 to 1.
 *
 * @param lateMs the least and the most time for which a late call is held
 * @param capacityX a multiple of the schedule's calls a second, or null for no limit
 */
public record Weather(
        @JsonProperty("at_s") double atS,
        Latency latencyMs,
        double declineAuth,
        double declineCapture,
        double declinePayout,
        double declineRefund,
        double dropRequest,
        double dropResponse,
        double late,
        List<Double> lateMs,
        @JsonProperty("error_500_before") double error500Before,
        @JsonProperty("error_500_after") double error500After,
        double async,
        double echoCallback,
        double duplicateCallback,
        double loseCallback,
        @JsonProperty("capacity_x") @Nullable Double capacityX,
        boolean silent) {
    /** No latency, declines or faults. */
    public static final Weather INSTANT = parse("{}");

    /** The JSON fields that {@link #from} accepts. */
    public static final Set<String> FIELDS =
            Set.copyOf(ControlJson.MAPPER.<JsonNode>valueToTree(INSTANT).propertyNames());

    /** A log-normal distribution of milliseconds. */
    public record Latency(double p50, double p99) {
        public Latency {
            require(p50 >= 0 && p99 >= 0, "latency_ms can't be negative");
            require(p99 == 0 || p99 >= p50, "latency_ms.p99 can't be below p50");
        }
    }

    public Weather {
        latencyMs = Objects.requireNonNullElse(latencyMs, new Latency(0, 0));
        lateMs = List.copyOf(Objects.requireNonNullElse(lateMs, List.of(0.0, 0.0)));
        require(atS >= 0, "at_s can't be negative");
        require(
                lateMs.size() == 2 && lateMs.get(0) >= 0 && lateMs.get(1) >= lateMs.get(0),
                "late_ms must be [min, max]");
        require(capacityX == null || capacityX >= 0, "the capacity can't be negative");
        requireShare(declineAuth, "decline_auth");
        requireShare(declineCapture, "decline_capture");
        requireShare(declinePayout, "decline_payout");
        requireShare(declineRefund, "decline_refund");
        requireShare(dropRequest, "drop_request");
        requireShare(dropResponse, "drop_response");
        requireShare(late, "late");
        requireShare(error500Before, "error_500_before");
        requireShare(error500After, "error_500_after");
        requireShare(async, "async");
        requireShare(echoCallback, "echo_callback");
        requireShare(duplicateCallback, "duplicate_callback");
        requireShare(loseCallback, "lose_callback");
        require(
                dropRequest + dropResponse + late + error500Before + error500After <= 1 + 1e-9,
                "drop_request, drop_response, late, error_500_before and error_500_after add up to more than 1");
    }

    /** @throws IllegalArgumentException naming a field that is invalid, or not in {@link #FIELDS} */
    public static Weather from(JsonNode entry) {
        require(entry.isObject(), "the weather must be a JSON object");
        try {
            return ControlJson.MAPPER.treeToValue(entry, Weather.class);
        } catch (JacksonException e) {
            throw new IllegalArgumentException(ControlJson.explain(e), e);
        }
    }

    public static Weather parse(String json) {
        return from(ControlJson.MAPPER.readTree(json));
    }

    private static void requireShare(double share, String field) {
        require(share >= 0 && share <= 1, field + " must be from 0 to 1");
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
