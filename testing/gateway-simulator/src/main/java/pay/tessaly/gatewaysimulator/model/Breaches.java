package pay.tessaly.gatewaysimulator.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * How the gateway breaks its protocol's promises, on top of any {@link Weather}.
 *
 * @param searchLagMs the search shows no operation sooner than this
 * @param keyTtlMs keys are dropped after this long, whatever was promised; null for no sooner than that
 * @param lateX multiplies the time for which a late call is held; null for 1
 * @param proxy500 the share of calls for which a proxy answers with a 500 of its own, while the call runs late
 * @param wrongAnswer the share of calls that get an earlier call's answer. The feed's never do
 * @param captureLagMs a read of an authorization lists no capture sooner than this
 * @param errorCompletesMs a call that made nothing and stored a 500 makes its operation after this long; null for never
 * @param voidSparesChallenge a shopper can still pass the challenge of an authorization that is voided
 */
public record Breaches(
        long searchLagMs,
        @Nullable Long keyTtlMs,
        @JsonProperty("late_x") @Nullable Double lateX,
        @JsonProperty("proxy_500") double proxy500,
        double wrongAnswer,
        long captureLagMs,
        @Nullable Long errorCompletesMs,
        boolean voidSparesChallenge) {
    public static final Breaches NONE = new Breaches(0, null, null, 0, 0, 0, null, false);

    public Breaches {
        if (searchLagMs < 0 || (keyTtlMs != null && keyTtlMs < 0) || (lateX != null && lateX < 0)) {
            throw new IllegalArgumentException("search_lag_ms, key_ttl_ms and late_x can't be negative");
        }
        if (captureLagMs < 0 || (errorCompletesMs != null && errorCompletesMs < 0)) {
            throw new IllegalArgumentException("capture_lag_ms and error_completes_ms can't be negative");
        }
        if (Math.min(proxy500, wrongAnswer) < 0 || Math.max(proxy500, wrongAnswer) > 1) {
            throw new IllegalArgumentException("proxy_500 and wrong_answer must be from 0 to 1");
        }
    }
}
