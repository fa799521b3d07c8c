package pay.tessaly.api;

import java.util.Set;
import java.util.regex.Pattern;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.SealedLinks;
import pay.tessaly.http.WebUrls;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.ThreeDSecure;

/** An order's {@code three_d_secure}, and a checkout's {@code action}. */
public final class ThreeDSecureJson {
    public static final String FIELD = "three_d_secure";

    /** Any scheme, since an app's own is as good as https. An app's may have one slash, as RFC 8252 advises. */
    private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:/(/.|[^/]).*");

    private static final int MAX_URL_CHARS = 2048;

    private ThreeDSecureJson() {}

    public static ThreeDSecure read(Fields order) {
        Fields asked = order.object(FIELD, Set.of("return_url", "timeout_s"));
        String url;
        try {
            url = WebUrls.toAscii(asked.text("return_url"));
        } catch (IllegalArgumentException wrong) {
            throw asked.invalid("return_url", String.valueOf(wrong.getMessage()));
        }
        if (!URL.matcher(url).matches()) {
            throw asked.invalid("return_url", "must be an absolute URL, such as https://shop.example/paid");
        }
        if (url.length() > MAX_URL_CHARS) {
            throw asked.invalid("return_url", "must be at most " + MAX_URL_CHARS + " characters, once it is escaped");
        }
        return new ThreeDSecure(
                url, (int) asked.whole("timeout_s", 1, ThreeDSecure.MAX_TIMEOUT_S, ThreeDSecure.DEFAULT_TIMEOUT_S));
    }

    static void write(Checkout checkout, JsonBuffer json) {
        ThreeDSecure allowed = checkout.order().threeDSecure();
        if (allowed != null) {
            json.writeObjectPropertyStart(FIELD)
                    .writeStringProperty("return_url", allowed.returnUrl())
                    .writeNumberProperty("timeout_s", allowed.timeoutS())
                    .writeEndObject();
        }
    }

    static void writeAction(Checkout checkout, Seal seal, JsonBuffer json) {
        Challenge challenge = checkout.challenge();
        String url = challenge == null ? null : SealedLinks.open(challenge.url(), seal);
        if (challenge != null && url != null) {
            json.writeObjectPropertyStart("action")
                    .writeStringProperty("type", "redirect")
                    .writeStringProperty("url", url)
                    .writeStringProperty("expires_at", Json.time(challenge.expiresAtMs()))
                    .writeEndObject();
        }
    }
}
