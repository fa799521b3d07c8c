package pay.tessaly.engine.metrics;

import java.util.List;
import pay.tessaly.engine.json.Json;

/** One reactor's requests to one gateway. */
public final class CallMeters {
    private final long[] calls = new long[Meters.CallResult.values().length];
    private final Times times = new Times();

    public void called(Meters.CallResult result, long durationMs) {
        calls[result.ordinal()]++;
        times.add(durationMs);
    }

    public void mismatchedCallback() {
        calls[Meters.CallResult.MISMATCH.ordinal()]++;
    }

    public void addTo(Readings readings, String gateway) {
        for (Meters.CallResult result : Meters.CallResult.values()) {
            readings.add(Metric.GATEWAY_CALLS, calls[result.ordinal()], Json.name(result), gateway);
        }
        readings.add(Metric.GATEWAY_CALL_DURATION, List.of(gateway), times.cells);
    }
}
