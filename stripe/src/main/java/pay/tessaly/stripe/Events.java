package pay.tessaly.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.connector.Connector.Subject;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Request;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Checks Stripe's events. One may be old or out of order, so it only says what is worth reading. */
final class Events {
    private static final String ALGORITHM = "HmacSHA256";
    private static final long TOLERANCE_S = 300;

    private final byte[] secret;

    /** @param secret empty if no event is to be believed */
    Events(String secret) {
        this.secret = secret.getBytes(UTF_8);
    }

    @Nullable
    Subject subjectOf(Request event, long wallMs) {
        if (!isSigned(event, wallMs)) {
            return null;
        }
        try {
            JsonNode object = Json.MAPPER.readTree(event.body()).at("/data/object");
            boolean mayBeAwaited = object.path("object").asString("").equals("refund")
                    || (object.path("object").asString("").equals(Intent.OBJECT)
                            && !Labels.OWN.get(object, Intent.CHALLENGEABLE).isEmpty());
            return mayBeAwaited ? new Subject(Api.idIn(object), Labels.OWN.reference(object)) : Subject.NONE;
        } catch (JacksonException _) {
            return Subject.NONE;
        }
    }

    /** While a secret is being replaced, the header has a signature for each. */
    private boolean isSigned(Request event, long wallMs) {
        String header = Objects.requireNonNullElse(event.headers().get("stripe-signature"), "");
        List<String> times = valuesOf("t=", header);
        if (secret.length == 0
                || times.size() != 1
                || !times.getFirst().matches("[0-9]{1,12}")
                || Math.abs(Long.parseLong(times.getFirst()) - wallMs / 1000) > TOLERANCE_S) {
            return false;
        }
        byte[] expected = sign(times.getFirst(), event.body()).getBytes(UTF_8);
        return valuesOf("v1=", header).stream()
                .anyMatch(given -> MessageDigest.isEqual(given.getBytes(UTF_8), expected));
    }

    private static List<String> valuesOf(String name, String header) {
        return Stream.of(header.split(","))
                .filter(each -> each.startsWith(name))
                .map(each -> each.substring(name.length()))
                .toList();
    }

    private String sign(String time, byte[] body) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret, ALGORITHM));
            mac.update((time + '.').getBytes(UTF_8));
            return HexFormat.of().formatHex(mac.doFinal(body));
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
