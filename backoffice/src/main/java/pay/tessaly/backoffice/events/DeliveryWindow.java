package pay.tessaly.backoffice.events;

import static java.util.Objects.requireNonNull;

import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.http.Response;
import pay.tessaly.http.RetryAfter;

/**
 * When one shard may send a webhook its next request. A run of failures may mean a dead receiver, or only events that it
 * can't handle. So it slows the retries, and stops an event's first try only if it can't have been about the events.
 */
final class DeliveryWindow {
    /** Requests may run this far ahead of the newest that was answered. One that hangs is soon overtaken, and takes no room. */
    private static final int MAX_AHEAD = 32;

    /** All shards call the same receiver, so many shards share this out. Each needs two, for one to overtake the other. */
    private static final int AHEAD_IN_CLUSTER = 4096;

    private static final int MIN_AHEAD = 2;
    private static final int IN_FLIGHT_PER_AHEAD = 4;

    /** This many failures in a row suggest that the receiver is down. */
    private static final int FAILURES_WHEN_DOWN = 8;

    /** Between first tries beside those that hang, and between retries whose status may yet be about the event. */
    private static final long GAP_MS = 100;

    /** A 504 that takes this long is a proxy's word that it has stopped waiting, and counts as no answer. */
    private static final long LEAST_PROXY_TIMEOUT_MS = 1000;

    /** By then, a queue from before the last timeout has had time to drain. */
    private static final int ANSWERS_TO_KNOW_PACE = 8;

    private final Loop loop;
    private final IntSupplier shards;

    /** When each request in flight was sent, by its number. Retries get half of the window at most, so those that hang leave room for new events. */
    private final NavigableMap<Long, Long> firstTries = new TreeMap<>();

    private final NavigableMap<Long, Long> retries = new TreeMap<>();
    /** How far retries may run ahead. A receiver whose queue outlasts the timeout handles each request in vain. */
    private double retriesAhead = MAX_AHEAD;

    /** The node's own, or a proxy's. An answer that takes half of it shows a queue that will soon outlast it. */
    private long timeoutMs = Delivery.TIMEOUT_MS;

    private LongSummaryStatistics slowSinceTimeout = new LongSummaryStatistics();
    private final LongSummaryStatistics answers = new LongSummaryStatistics();
    private long lastAnswerMs;

    /** The answers grew slow before the last timeout. An outage begins at once. */
    private boolean hasQueue;

    private long sent;
    private long lastSentMs;
    private long newestAnswered;
    private int failuresInARow;
    private boolean lastHung;

    /** The last failure was a 429 or no answer. Any other shows that the receiver keeps up, as a success does. */
    private boolean lastSwamped;

    private int pauses;
    private long pausedUntilMs = Long.MIN_VALUE;
    private long retriesPausedUntilMs = Long.MIN_VALUE;

    DeliveryWindow(Loop loop, IntSupplier shards) {
        this.shards = shards;
        this.loop = loop;
    }

    boolean hasRoom() {
        return hasRoom(false) || hasRoom(true);
    }

    /** While the receiver seems down, it gets one retry at a time, and one first try if it seems swamped. After a timeout, first tries go on slowly beside requests that hang. */
    boolean hasRoom(boolean isRetry) {
        NavigableMap<Long, Long> inFlight = inFlight(isRetry);
        int ahead = Math.clamp(Math.ceilDiv(AHEAD_IN_CLUSTER, shards.getAsInt()), MIN_AHEAD, MAX_AHEAD);
        if (loop.nowMs() < pausedUntilMs
                || (isRetry && !takesRetries())
                || inFlight.size() >= IN_FLIGHT_PER_AHEAD * ahead) {
            return false;
        }
        int retriesOut = retries.tailMap(newestAnswered).size();
        boolean keepsUp;
        if (failuresInARow < FAILURES_WHEN_DOWN) {
            keepsUp = retriesOut + firstTries.tailMap(newestAnswered).size() < ahead
                    && (!isRetry || retriesOut < Math.min(ahead / 2.0, retriesAhead));
        } else if (isRetry || lastSwamped) {
            keepsUp = inFlight.isEmpty();
        } else {
            // Overtaken requests count too, or prompt failures would widen the window. But they can't take the new
            // events' half.
            keepsUp = retriesOut + firstTries.size() < ahead
                    || firstTries.tailMap(newestAnswered).size() < ahead / 2;
        }
        return keepsUp || (!isRetry && lastHung && loop.nowMs() >= lastSentMs + GAP_MS);
    }

    private boolean takesRetries() {
        return loop.nowMs() >= retriesPausedUntilMs;
    }

    private NavigableMap<Long, Long> inFlight(boolean isRetry) {
        return isRetry ? retries : firstTries;
    }

    /** Returns the request's number. */
    long enter(boolean isRetry) {
        lastSentMs = loop.nowMs();
        inFlight(isRetry).put(++sent, lastSentMs);
        return sent;
    }

    void leave(long number, Response response, boolean wasRetry) {
        long tookMs = loop.nowMs() - requireNonNull(inFlight(wasRetry).remove(number));
        boolean proxyGaveUp = response.status() == 504 && tookMs >= LEAST_PROXY_TIMEOUT_MS;
        int status = proxyGaveUp ? 0 : response.status();
        boolean overtaken = status == 0 && newestAnswered > number;
        lastHung = status == 0 && (lastHung || !overtaken);
        if (status == 0) {
            hasQueue = lastAnswerMs >= tookMs / 2 && lastAnswerMs > answers.getAverage() * 1.5;
            slowSinceTimeout = new LongSummaryStatistics();
        }
        newestAnswered = Math.max(newestAnswered, number);
        if (status / 100 == 2 || isAboutTheEvent(status)) {
            // An answer that the proxy's timeout would have cut off shows that it was one for connecting.
            timeoutMs = tookMs > timeoutMs * 5 / 4 ? Delivery.TIMEOUT_MS : timeoutMs;
            failuresInARow = 0;
            pauses = 0;
            if (tookMs >= timeoutMs / 2) {
                slowSinceTimeout.accept(tookMs);
            }
            lastAnswerMs = tookMs;
            answers.accept(tookMs);
            retriesAhead = Math.clamp(retriesAhead + (tookMs < slowFromMs() ? 1 / retriesAhead : -0.5), 1, MAX_AHEAD);
            retriesPausedUntilMs = Long.MIN_VALUE;
        } else if (!overtaken && ++failuresInARow >= FAILURES_WHEN_DOWN) {
            timeoutMs = proxyGaveUp ? tookMs : status == 0 ? Delivery.TIMEOUT_MS : timeoutMs;
            slowDown(status, response.equals(Response.NOT_SENT), wasRetry);
        }
        if (status == 429 || status == 503) {
            long askedMs = Math.min(RetryAfter.ms(response.headers(), loop.wallMs()), Pauses.MAX_MS);
            pausedUntilMs = Math.max(pausedUntilMs, loop.nowMs() + askedMs);
        }
    }

    /** A receiver that is often slow may just take that long. Then only an answer that takes clearly longer shows a queue. */
    private long slowFromMs() {
        return hasQueue || slowSinceTimeout.getCount() < ANSWERS_TO_KNOW_PACE
                ? timeoutMs / 2
                : Math.max(timeoutMs / 2, slowSinceTimeout.getMin() * 5 / 4);
    }

    private void slowDown(int status, boolean wasNotSent, boolean wasRetry) {
        lastSwamped = status == 0 || status == 429;
        retriesAhead = status == 0 ? 1 : retriesAhead;
        boolean takesNothing = wasNotSent || status == 429;
        boolean isUnavailable = takesNothing || status == 0 || (status >= 502 && status <= 504);
        if (takesRetries() && isUnavailable) {
            // After timeouts the retries start from one at a time, so the longest pause on top would keep a receiver
            // that is back waiting for over a minute.
            long pauseMs =
                    Math.min(Pauses.afterMs(pauses++), status == 0 && !wasNotSent ? Pauses.MAX_MS / 2 : Pauses.MAX_MS);
            retriesPausedUntilMs = loop.nowMs() + loop.random().nextLong(pauseMs / 2, pauseMs);
        } else if (takesRetries() && wasRetry) {
            retriesPausedUntilMs = loop.nowMs() + GAP_MS;
        }
        if (takesNothing) {
            pausedUntilMs = Math.max(pausedUntilMs, retriesPausedUntilMs);
        }
    }

    private static boolean isAboutTheEvent(int status) {
        return status == 400 || status == 409 || status == 413 || status == 415 || status == 422;
    }
}
