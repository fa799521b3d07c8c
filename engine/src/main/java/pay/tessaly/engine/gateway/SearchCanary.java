package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import pay.tessaly.money.saga.OperationRef;

/**
 * A few operations that a leader knows to exist: some that it has lately seen made, and the last of the settlement feed. A
 * search that misses one of them is further behind than the gateway promises, and then its missing another proves nothing.
 */
final class SearchCanary {
    private static final long SAMPLE_EVERY_MS = 1000;
    private static final int SAMPLES = 16;

    /** The feed is asked only by a leader that has seen nothing made for this long. */
    private static final long IDLE_MS = 4000;

    static final class Sample {
        final OperationRef ref;
        final long madeAfterMs;
        private final long madeByMs;
        boolean shown;

        private Sample(OperationRef ref, long madeAfterMs, long madeByMs) {
            this.ref = ref;
            this.madeAfterMs = madeAfterMs;
            this.madeByMs = madeByMs;
        }
    }

    private final Gateway gateway;
    private final ArrayDeque<Sample> seenMade = new ArrayDeque<>();
    private final ArrayDeque<Sample> fromFeed = new ArrayDeque<>();
    private final Map<Integer, Long> feedDueMs = new HashMap<>();
    private long nextSampleMs = Long.MIN_VALUE;

    SearchCanary(Gateway gateway) {
        this.gateway = gateway;
    }

    boolean wantsSample(long nowMs) {
        return nowMs >= nextSampleMs;
    }

    /** @param madeAfterMs {@link ShardFeed#NEVER} if that isn't known */
    void add(OperationRef succeeded, long madeAfterMs, long nowMs) {
        nextSampleMs = nowMs + SAMPLE_EVERY_MS;
        feedDueMs.put(gateway.placeOf(succeeded), nowMs + IDLE_MS);
        keep(new Sample(succeeded, madeAfterMs, nowMs), seenMade);
    }

    /** Whether the caller should now fetch the last row of this gateway's feed. */
    boolean takeTurnAtFeed(int place, long nowMs) {
        boolean due = nowMs >= feedDueMs.getOrDefault(place, nowMs);
        if (due) {
            feedDueMs.put(place, nowMs + SAMPLE_EVERY_MS);
        }
        return due;
    }

    void addFromFeed(OperationRef settled, long nowMs) {
        if (fromFeed.stream().noneMatch(sample -> sample.ref.equals(settled))) {
            keep(new Sample(settled, ShardFeed.NEVER, nowMs), fromFeed);
        }
    }

    private static void keep(Sample sample, ArrayDeque<Sample> newestFirst) {
        newestFirst.addFirst(sample);
        if (newestFirst.size() > SAMPLES) {
            newestFirst.removeLast();
        }
    }

    /** The newest of each sort that the search of this ref's gateway must show by now. */
    List<Sample> due(OperationRef ref, long nowMs) {
        return Stream.of(seenMade, fromFeed)
                .flatMap(newestFirst -> newestFirst.stream()
                        .filter(sample -> sample.madeByMs + gateway.profile().searchLagMs() < nowMs
                                && gateway.placeOf(sample.ref) == gateway.placeOf(ref))
                        .findFirst()
                        .stream())
                .toList();
    }
}
