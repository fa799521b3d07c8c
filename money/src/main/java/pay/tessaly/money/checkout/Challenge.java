package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;

/**
 * What an authorization waits for its shopper to do.
 *
 * @param operation the gateway's id of the authorization
 * @param dueMs when the gateway is next asked, or else when it expires
 */
public record Challenge(String operation, String url, long expiresAtMs, long dueMs) implements Encodable {
    /** A pass may bring neither a callback nor a client's call, and its checkout must still end within a minute. */
    public static final long LOOK_EVERY_MS = 30_000;

    /**
     * How long before the deadline levels V0_4 to V0_6 read it too, since their adapters needn't date a pass. Their logs are replayed so.
     */
    private static final long[] LAST_LOOKS_MS = {5000, 1000};

    static Challenge begin(String operation, String url, int timeoutS, Context context) {
        return new Challenge(operation, url, context.nowMs() + timeoutS * 1000L, 0).lookedAt(context);
    }

    Challenge lookedAt(Context context) {
        long nextMs = Math.min(expiresAtMs, context.nowMs() + LOOK_EVERY_MS);
        if (context.level().atLeast(FeatureLevel.V0_4) && !context.level().atLeast(FeatureLevel.V0_7)) {
            for (long beforeMs : LAST_LOOKS_MS) {
                if (expiresAtMs - beforeMs > context.nowMs()) {
                    nextMs = Math.min(nextMs, expiresAtMs - beforeMs);
                }
            }
        }
        return new Challenge(operation, url, expiresAtMs, nextMs);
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
