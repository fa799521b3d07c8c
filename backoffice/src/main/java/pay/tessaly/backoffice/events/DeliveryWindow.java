package pay.tessaly.backoffice.events;

import pay.tessaly.cluster.host.Loop;

/** When one shard may send a webhook its next request. */
final class DeliveryWindow {
    /** Requests may run this far ahead of the newest that was answered. One that hangs is soon overtaken, and takes no room. */
    private static final int AHEAD = 32;

    private static final int MAX_IN_FLIGHT = 128;
    /** This many failures in a row mean that the receiver is down, and not that it dislikes an event. */
    private static final int FAILURES_WHEN_DOWN = 8;

    private static final long FIRST_PAUSE_MS = 1000;
    private static final long MAX_PAUSE_MS = 30_000;

    private final Loop loop;
    private long sent;
    private long newestAnswered;
    private int inFlight;
    private int failuresInARow;
    private int pauses;
    private long pausedUntilMs = Long.MIN_VALUE;

    DeliveryWindow(Loop loop) {
        this.loop = loop;
    }

    /** While the receiver is down, one request at a time finds out whether it is back. */
    boolean hasRoom() {
        if (loop.nowMs() < pausedUntilMs) {
            return false;
        }
        return failuresInARow >= FAILURES_WHEN_DOWN
                ? inFlight == 0
                : sent - newestAnswered < AHEAD && inFlight < MAX_IN_FLIGHT;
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
