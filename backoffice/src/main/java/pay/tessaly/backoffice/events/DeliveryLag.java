package pay.tessaly.backoffice.events;

import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * Tells how long ago the first undelivered position of an archive was written, from samples of the archive's end. A new
 * leader has none of the past, so it counts from when it began.
 */
final class DeliveryLag {
    static final int MAX_SAMPLES = 512;

    private record Sample(long atMs, long end) {}

    /** Oldest first. Each ends past all that is delivered. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private long everyMs;

    /** @param delivered no event before this position is owed */
    void note(long nowMs, long end, long delivered) {
        while (!samples.isEmpty() && samples.getFirst().end <= delivered) {
            samples.removeFirst();
        }
        if (samples.size() < MAX_SAMPLES / 4) {
            everyMs = 0;
        }
        Sample last = samples.peekLast();
        if (end > delivered && (last == null || (end > last.end && nowMs - last.atMs >= everyMs))) {
            samples.add(new Sample(nowMs, end));
        }
        if (samples.size() > MAX_SAMPLES) {
            dropEveryOther();
            everyMs = (nowMs - samples.getFirst().atMs) / samples.size();
        }
    }

    private void dropEveryOther() {
        boolean drop = false;
        for (Iterator<Sample> each = samples.iterator(); each.hasNext(); drop = !drop) {
            each.next();
            if (drop) {
                each.remove();
            }
        }
    }

    long lagMs(long nowMs) {
        return samples.isEmpty() ? 0 : nowMs - samples.getFirst().atMs;
    }
}
