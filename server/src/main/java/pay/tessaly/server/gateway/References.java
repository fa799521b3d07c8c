package pay.tessaly.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.saga.OperationRef;

/** The gateway's reference and idempotency key for an operation: {@code cluster:kind:owner:part:attempt}. */
public record References(String cluster) {
    private static final int MAX_KEY_CHARS = 128;
    private static final List<String> KINDS = List.of("a", "c", "v", "x", "r", "p");
    private static final Pattern FORM = Pattern.compile("([^:]+):([acvxrp]):([^:]+):([^:]*):([0-9]{1,9})");

    public String reference(OperationRef ref) {
        return cluster
                + ':'
                + KINDS.get(ref.kind().ordinal())
                + ':'
                + ref.owner()
                + ':'
                + ref.part()
                + ':'
                + ref.attempt();
    }

    /** The reference itself, unless two long ids make that too long for a key. */
    static String key(String reference) {
        try {
            return reference.length() <= MAX_KEY_CHARS
                    ? reference
                    : HexFormat.of()
                            .formatHex(MessageDigest.getInstance("SHA-256").digest(reference.getBytes(UTF_8)));
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** Null for a reference that this cluster didn't make. */
    public @Nullable OperationRef parse(String reference) {
        Matcher parts = FORM.matcher(reference);
        if (!parts.matches() || !parts.group(1).equals(cluster)) {
            return null;
        }
        return new OperationRef(
                OperationRef.Kind.ALL.get(KINDS.indexOf(parts.group(2))),
                parts.group(3),
                parts.group(4),
                Integer.parseInt(parts.group(5)));
    }
}
