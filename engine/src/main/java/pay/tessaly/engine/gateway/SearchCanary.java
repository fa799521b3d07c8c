package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.money.saga.OperationRef;

/**
 * A few operations that a leader knows to exist at one gateway: some that it has lately seen made, and the last of the settlement feed. A
 * search that misses one of them is further behind than the gateway promises, and then its missing another proves nothing.
 */
final class SearchCanary {
    private static final long SAMPLE_EVERY_MS = 1000;
    private static final int SAMPLES = 16;

    /** The feed is asked only by a leader that has seen nothing made for this long. */
    private static final long IDLE_MS = 4000;

    /** A row is of no operation only once its id is disowned twice, this far apart. */
    private static final long DISOWNED_FOR_MS = 2000;

    /** @param operation its id, if that is from a row */
    record Known(OperationRef ref, String operation) {}

    static final class Sample {
        /** Newest first. Each stands in if those before it are rows of no operation. */
        private final List<Known> candidates;

        private int current;
        private long firstDisownedMs = Long.MAX_VALUE;
        final long madeAfterMs;
        private final long madeByMs;
        boolean exists;

        /** Or it has nothing left to show. */
        boolean shown;

        private Sample(List<Known> candidates, boolean exists, long madeAfterMs, long madeByMs) {
            this.candidates = candidates;
            this.exists = exists;
            this.madeAfterMs = madeAfterMs;
            this.madeByMs = madeByMs;
        }

        Known known() {
            return candidates.get(current);
        }

        /**
         * Takes what a read by id has shown. Another proof's read may have come first.
         *
         * @return whether the search must still show that row
         */
        boolean judge(Known read, boolean found, long nowMs) {
            if (!read.equals(known())) {
                return false;
            }
            exists |= found;
            firstDisownedMs = Math.min(firstDisownedMs, nowMs);
            if (exists || nowMs - firstDisownedMs < DISOWNED_FOR_MS) {
                return true;
            }
            if (current + 1 < candidates.size()) {
                current++;
                firstDisownedMs = Long.MAX_VALUE;
            } else {
                shown = true;
            }
            return false;
        }
    }

    private final Gateway gateway;
    private final ArrayDeque<Sample> seenMade = new ArrayDeque<>();
    private final ArrayDeque<Sample> fromFeed = new ArrayDeque<>();
    private long feedDueMs = Long.MIN_VALUE;
    private long nextSampleMs = Long.MIN_VALUE;

    SearchCanary(Gateway gateway) {
        this.gateway = gateway;
    }

    boolean wantsSample(long nowMs) {
        return nowMs >= nextSampleMs;
    }

    /**
     * Without bounds, a search may never show a void, and a proof that awaited one would never end.
     *
     * @param madeAfterMs {@link ShardFeed#NEVER} if that isn't known
     */
    void add(OperationRef succeeded, long madeAfterMs, long nowMs) {
        if (succeeded.kind() == OperationRef.Kind.VOID && !gateway.profile().promisesBounds()) {
            return;
        }
        nextSampleMs = nowMs + SAMPLE_EVERY_MS;
        feedDueMs = nowMs + IDLE_MS;
        keep(new Sample(List.of(new Known(succeeded, "")), true, madeAfterMs, nowMs), seenMade);
    }

    /** Whether the caller should now fetch the last row of this gateway's feed. */
    boolean takeTurnAtFeed(long nowMs) {
        boolean due = nowMs >= feedDueMs;
        if (due) {
            feedDueMs = nowMs + SAMPLE_EVERY_MS;
        }
        return due;
    }

    /** @param settled the feed's last operations, newest first */
    void addFromFeed(List<Known> settled, long nowMs) {
        if (!settled.isEmpty()
                && fromFeed.stream()
                        .noneMatch(sample -> sample.candidates.getFirst().equals(settled.getFirst()))) {
            keep(new Sample(settled, false, ShardFeed.NEVER, nowMs), fromFeed);
        }
    }

    /** Those that aren't due yet don't count, or a long lag would leave none that is. */
    private void keep(Sample sample, ArrayDeque<Sample> newestFirst) {
        newestFirst.addFirst(sample);
        long due = newestFirst.stream()
                .filter(each -> isDue(each, sample.madeByMs))
                .count();
        for (; due > SAMPLES; due--) {
            newestFirst.removeLast();
        }
    }

    private boolean isDue(Sample sample, long nowMs) {
        return sample.madeByMs + gateway.profile().searchLagMs() < nowMs;
    }

    /** The newest of each sort that the search of this gateway must show by now. */
    List<Sample> due(long nowMs) {
        return Stream.of(seenMade, fromFeed)
                .flatMap(
                        newestFirst -> newestFirst.stream().filter(sample -> isDue(sample, nowMs)).findFirst().stream())
                .toList();
    }
}
