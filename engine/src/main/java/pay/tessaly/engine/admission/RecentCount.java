package pay.tessaly.engine.admission;

import java.util.ArrayDeque;

/** Exactly how many events there were in the last while. In a {@link DecayingRate} they would start to fade at once. */
final class RecentCount {
    private record Events(long atMs, long count) {}

    private final long windowMs;
    private final ArrayDeque<Events> recent = new ArrayDeque<>();
    private long nowMs;
    private long count;

    RecentCount(long windowMs) {
        this.windowMs = windowMs;
    }

    void pass(long elapsedMs) {
        nowMs += elapsedMs;
        while (!recent.isEmpty() && recent.element().atMs + windowMs <= nowMs) {
            count -= recent.remove().count;
        }
    }

    void add(long events) {
        if (events > 0) {
            recent.add(new Events(nowMs, events));
            count += events;
        }
    }

    long count() {
        return count;
    }
}
