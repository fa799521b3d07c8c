package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * A few operations that a leader has lately seen made. A search that misses one of them is further behind than the
 * gateway promises, and then its missing another proves nothing.
 */
final class SearchCanary {
    private static final long SAMPLE_EVERY_MS = 1000;
    private static final int SAMPLES = 16;

    private record Sample(GatewayCall call, long madeByMs) {}

    private final Gateway gateway;
    private final ArrayDeque<Sample> newestFirst = new ArrayDeque<>();
    private long nextSampleMs = Long.MIN_VALUE;

    SearchCanary(Gateway gateway) {
        this.gateway = gateway;
    }

    boolean wantsSample(long nowMs) {
        return nowMs >= nextSampleMs;
    }

    void add(GatewayCall succeeded, long nowMs) {
        nextSampleMs = nowMs + SAMPLE_EVERY_MS;
        newestFirst.addFirst(new Sample(succeeded, nowMs));
        if (newestFirst.size() > SAMPLES) {
            newestFirst.removeLast();
        }
    }

    /** The newest call whose operation the search of this ref's gateway must show by now, if there is one. */
    @Nullable
    GatewayCall due(OperationRef ref, long nowMs) {
        for (Sample sample : newestFirst) {
            if (sample.madeByMs + gateway.profile().searchLagMs() < nowMs
                    && gateway.placeOf(sample.call.ref()) == gateway.placeOf(ref)) {
                return sample.call;
            }
        }
        return null;
    }
}
