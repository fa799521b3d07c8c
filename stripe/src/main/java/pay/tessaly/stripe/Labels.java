package pay.tessaly.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import pay.tessaly.engine.connector.Connector.Order;
import tools.jackson.databind.JsonNode;

/** Keeps an operation's reference and metadata in an object's metadata. An intent has those of its authorization, its capture and its void. */
enum Labels {
    OWN("tpay_"),
    CAPTURE("tpay_capture_"),
    VOID("tpay_void_");

    private static final String REFERENCE = "reference";
    static final String SELLER = "seller";

    /** The connector adds these, so they are no part of an operation's metadata. */
    private static final Set<String> OF_CONNECTOR = Set.of(REFERENCE, SELLER, Intent.CHALLENGEABLE);

    private static final int GROUP_BYTES = 16;

    private final String prefix;

    Labels(String prefix) {
        this.prefix = prefix;
    }

    Form add(Order order, Form form) {
        form.with(field(REFERENCE), order.reference());
        order.metadata().forEach((name, value) -> form.with(field(name), value));
        return form;
    }

    String field(String name) {
        return "metadata[" + key(name) + ']';
    }

    String key(String name) {
        return prefix + name;
    }

    /** Empty if it lacks the label. */
    String get(JsonNode object, String name) {
        return object.path("metadata").path(key(name)).asString("");
    }

    /** Empty for an object that no cluster made. */
    String reference(JsonNode object) {
        return get(object, REFERENCE);
    }

    Map<String, String> metadata(JsonNode object) {
        Map<String, String> found = new TreeMap<>();
        object.path("metadata").forEachEntry((name, value) -> {
            if (name.startsWith(prefix)
                    && (this != OWN || !(name.startsWith(CAPTURE.prefix) || name.startsWith(VOID.prefix)))) {
                found.put(name.substring(prefix.length()), value.asString(""));
            }
        });
        found.keySet().removeAll(OF_CONNECTOR);
        return found;
    }

    /**
     * Stripe's search may be an hour behind, but its lists aren't, and charges and transfers can be listed by their transfer group. So
     * each checkout and each payout has a group of its own. The result is stored at Stripe, and so can never change.
     */
    static String groupOf(String subject) {
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(subject.getBytes(UTF_8));
            return OWN.prefix + HexFormat.of().formatHex(hash, 0, GROUP_BYTES);
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
