package pay.tessaly.backoffice.events;

import java.util.function.IntSupplier;
import pay.tessaly.cluster.host.Loop;

/** When one shard may send a webhook its next request. */
final class DeliveryWindow {
    /** Requests may run this far ahead of the newest that was answered. One that hangs is soon overtaken, and takes no room. */
    private static final int MAX_AHEAD = 32;

    /** All shards call the same receiver, so many shards share this out. Each needs two, for one to overtake the other. */
    private static final int AHEAD_IN_CLUSTER = 4096;

    private static final int MIN_AHEAD = 2;
    private static final int IN_FLIGHT_PER_AHEAD = 4;

    /** This many failures in a row mean that the receiver is down, and not that it dislikes an event. */
    private static final int FAILURES_WHEN_DOWN = 8;

    private static final long FIRST_PAUSE_MS = 1000;
    private static final long MAX_PAUSE_MS = 30_000;

    private final Loop loop;
    private final IntSupplier shards;
    private long sent;
    private long newestAnswered;
    private int inFlight;
    private int failuresInARow;
    private int pauses;
    private long pausedUntilMs = Long.MIN_VALUE;

    DeliveryWindow(Loop loop, IntSupplier shards) {
        this.shards = shards;
        this.loop = loop;
    }

    /** While the receiver is down, one request at a time finds out whether it is back. */
    boolean hasRoom() {
        if (loop.nowMs() < pausedUntilMs) {
            return false;
        }
        int ahead = Math.clamp(Math.ceilDiv(AHEAD_IN_CLUSTER, shards.getAsInt()), MIN_AHEAD, MAX_AHEAD);
        return failuresInARow >= FAILURES_WHEN_DOWN
                ? inFlight == 0
                : sent - newestAnswered < ahead && inFlight < IN_FLIGHT_PER_AHEAD * ahead;
    }

    /** Returns the request's number. */
    long enter() {
        inFlight++;
        return ++sent;
    }

    /** @param retryAfterMs how long the receiver asked to be left alone, or 0 */
    void leave(long number, int status, long retryAfterMs) {
        inFlight--;
        boolean overtaken = status == 0 && newestAnswered > number;
        newestAnswered = Math.max(newestAnswered, number);
        if (status / 100 == 2 || isAboutTheEvent(status)) {
            failuresInARow = 0;
            pauses = 0;
        } else if (!overtaken && ++failuresInARow >= FAILURES_WHEN_DOWN && loop.nowMs() >= pausedUntilMs) {
            long pauseMs = Math.min(MAX_PAUSE_MS, FIRST_PAUSE_MS << Math.min(pauses++, Byte.SIZE));
            pausedUntilMs = loop.nowMs() + loop.random().nextLong(pauseMs / 2, pauseMs);
        }
        if (retryAfterMs > 0) {
            pausedUntilMs = Math.max(pausedUntilMs, loop.nowMs() + Math.min(retryAfterMs, MAX_PAUSE_MS));
        }
    }

    private static boolean isAboutTheEvent(int status) {
        return status == 400 || status == 409 || status == 413 || status == 415 || status == 422;
    }
}
