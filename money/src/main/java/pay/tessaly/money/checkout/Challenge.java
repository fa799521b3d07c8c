package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What an authorization waits for its shopper to do.
 *
 * @param operation the gateway's id of the authorization
 * @param dueMs when the gateway is next asked, or else when it expires
 */
public record Challenge(String operation, String url, long expiresAtMs, long dueMs) implements Encodable {
    /** A pass may bring neither a callback nor a client's call, and its checkout must still end within a minute. */
    private static final long LOOK_EVERY_MS = 30_000;

    static Challenge begin(String operation, String url, int timeoutS, long nowMs) {
        return new Challenge(operation, url, nowMs + timeoutS * 1000L, nowMs).lookedAt(nowMs);
    }

    Challenge lookedAt(long nowMs) {
        return new Challenge(operation, url, expiresAtMs, Math.min(expiresAtMs, nowMs + LOOK_EVERY_MS));
    }

    public boolean hasExpired(long nowMs) {
        return nowMs >= expiresAtMs;
    }

    @Override
    public void write(Encoder out) {
        out.text(operation).text(url).number(expiresAtMs).number(dueMs);
    }

    static Challenge read(Decoder in) {
        return new Challenge(in.text(), in.text(), in.number(), in.number());
    }
}
