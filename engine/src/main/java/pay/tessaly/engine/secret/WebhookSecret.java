package pay.tessaly.engine.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import pay.tessaly.http.Request;

/** Signs and checks messages as the Standard Webhooks specification says. */
public final class WebhookSecret {
    private static final String PREFIX = "whsec_";
    private static final long TOLERANCE_S = 300;
    private static final Pattern SECONDS = Pattern.compile("[0-9]{1,15}");

    private final SecretKeySpec key;

    @SuppressWarnings("ThreadLocalUsage") // There are a few secrets at most, and each lasts long.
    private final ThreadLocal<Mac> macs = ThreadLocal.withInitial(this::newMac);

    public WebhookSecret(String written) {
        if (!written.matches(PREFIX + "[A-Za-z0-9+/]{8,}={0,2}")) {
            throw new IllegalArgumentException("a webhook secret is whsec_ and then its bytes in base64");
        }
        key = new SecretKeySpec(Base64.getDecoder().decode(written.substring(PREFIX.length())), "HmacSHA256");
    }

    public String written() {
        return PREFIX + Base64.getEncoder().encodeToString(key.getEncoded());
    }

    public int bytes() {
        return key.getEncoded().length;
    }

    public String sign(String id, String timestamp, byte[] body) {
        Mac mac = macs.get();
        mac.update((id + '.' + timestamp + '.').getBytes(UTF_8));
        return "v1," + Base64.getEncoder().encodeToString(mac.doFinal(body));
    }

    public boolean hasSigned(Request request, long wallMs) {
        String id = request.headers().get("webhook-id");
        String timestamp = request.headers().get("webhook-timestamp");
        String signatures = request.headers().get("webhook-signature");
        if (id == null
                || timestamp == null
                || signatures == null
                || !SECONDS.matcher(timestamp).matches()
                || Math.abs(Long.parseLong(timestamp) - wallMs / 1000) > TOLERANCE_S) {
            return false;
        }
        byte[] expected = sign(id, timestamp, request.body()).getBytes(UTF_8);
        return Arrays.stream(signatures.split(" "))
                .anyMatch(signature -> MessageDigest.isEqual(expected, signature.getBytes(UTF_8)));
    }

    private Mac newMac() {
        try {
            Mac mac = Mac.getInstance(key.getAlgorithm());
            mac.init(key);
            return mac;
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
