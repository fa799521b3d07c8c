package pay.tessaly.engine.gateway;

import pay.tessaly.http.HttpClient;
import pay.tessaly.money.saga.OperationRef;

/**
 * All that is assumed of a gateway. Each adapter declares one.
 *
 * @param heldUpMs a request may still run this long after it was sent
 * @param searchLagMs an operation shows in a search at most this long after it was made
 * @param listsCaptures a read of an authorization shows its captures, with no lag
 * @param promisesBounds the two times are promises, and a key that has stored an error never makes an operation later.
 *     Without that no wait proves anything: a call that may have run gets no second key, and only an operator fails it
 */
public record GatewayProfile(long heldUpMs, long searchLagMs, boolean listsCaptures, boolean promisesBounds) {
    /** Whatever the gateway promises, money moves once if its search lags by this much. */
    static final long TOLERATED_SEARCH_LAG_MS = 30_000;

    /** Whatever it promises, money moves once if it keeps keys for only this long, and holds no request up. */
    static final long TOLERATED_KEY_TTL_MS = 20_000;

    /** From deciding to send a request until it can no longer run. */
    long inFlightMs() {
        return HttpClient.UNWRITTEN_MS_MAX + heldUpMs + 1000;
    }

    /** From deciding to send a request until a search is sure to show whatever it made. */
    public long untilVisibleMs() {
        return inFlightMs() + searchLagMs;
    }

    /**
     * For this long after an empty search, a request arrives before any key that the search missed is forgotten. It is
     * at most half a key's life, since over hours two clocks drift further apart than any fixed slack.
     */
    long replayWindowMs(long keyTtlMs) {
        return Math.min(keyTtlMs / 2, keyTtlMs - untilVisibleMs());
    }

    /** Whether only the search, which lags, can show this kind of operation. */
    boolean needsSearch(OperationRef.Kind kind) {
        return kind != OperationRef.Kind.CAPTURE || !listsCaptures;
    }
}
