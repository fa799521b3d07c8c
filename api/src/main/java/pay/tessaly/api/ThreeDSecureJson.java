package pay.tessaly.api;

import java.util.Set;
import java.util.regex.Pattern;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.ThreeDSecure;
import tools.jackson.core.JsonGenerator;

/** An order's {@code three_d_secure}, and a checkout's {@code action}. */
public final class ThreeDSecureJson {
    public static final String FIELD = "three_d_secure";

    /** Any scheme, since an app's own is as good as https. */
    private static final Pattern URL = Pattern.compile("(?=.{1,2048}$)[A-Za-z][A-Za-z0-9+.-]*://[!-~]+");

    private ThreeDSecureJson() {}

    public static ThreeDSecure read(Fields order) {
        Fields asked = order.object(FIELD, Set.of("return_url", "timeout_s"));
        String url = asked.text("return_url");
        if (!URL.matcher(url).matches()) {
            throw asked.invalid("return_url", "must be an absolute URL of up to 2048 ASCII characters");
        }
        return new ThreeDSecure(
                url, (int) asked.whole("timeout_s", 1, ThreeDSecure.MAX_TIMEOUT_S, ThreeDSecure.DEFAULT_TIMEOUT_S));
    }

    static void write(Checkout checkout, JsonGenerator json) {
        ThreeDSecure allowed = checkout.order().threeDSecure();
        if (allowed != null) {
            json.writeObjectPropertyStart(FIELD)
                    .writeStringProperty("return_url", allowed.returnUrl())
                    .writeNumberProperty("timeout_s", allowed.timeoutS())
                    .writeEndObject();
        }
    }

    static void writeAction(Checkout checkout, JsonGenerator json) {
        Challenge challenge = checkout.challenge();
        if (challenge != null) {
            json.writeObjectPropertyStart("action")
                    .writeStringProperty("type", "redirect")
                    .writeStringProperty("url", challenge.url())
                    .writeStringProperty("expires_at", Json.time(challenge.expiresAtMs()))
                    .writeEndObject();
        }
    }
}
