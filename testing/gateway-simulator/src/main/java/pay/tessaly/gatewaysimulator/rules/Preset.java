package pay.tessaly.gatewaysimulator.rules;

import java.util.Arrays;
import java.util.Locale;
import pay.tessaly.gatewaysimulator.model.Weather;

/** Named weather, for trying things out by hand. */
public enum Preset {
    HEALTHY("""
            {"latency_ms": {"p50": 20, "p99": 100}}"""),
    SLOW("""
            {"latency_ms": {"p50": 2000, "p99": 12000}, "async": 0.2}"""),
    FLAKY("""
            {"latency_ms": {"p50": 150, "p99": 1000}, "drop_request": 0.08, "drop_response": 0.08, "late": 0.04,
             "late_ms": [2000, 20000], "error_500_before": 0.05, "error_500_after": 0.05, "async": 0.2,
             "lose_callback": 0.2}"""),
    DUPLICATING("""
            {"latency_ms": {"p50": 20, "p99": 100}, "async": 0.5, "echo_callback": 1, "duplicate_callback": 1}"""),
    SILENT("""
            {"silent": true}""");

    private final String json;

    Preset(String json) {
        this.json = json;
    }

    public static Preset named(String name) {
        for (Preset preset : values()) {
            if (preset.name().equalsIgnoreCase(name)) {
                return preset;
            }
        }
        throw new IllegalArgumentException(
                "preset must be one of " + Arrays.toString(values()).toLowerCase(Locale.ROOT));
    }

    public Weather weather() {
        return Weather.parse(json);
    }
}
