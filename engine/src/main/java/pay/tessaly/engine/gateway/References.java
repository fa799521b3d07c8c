package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.saga.OperationRef;

/** The gateway's reference and idempotency key for an operation: {@code cluster:kind:owner:part:attempt}. */
public record References(String cluster) {
    private static final int MAX_KEY_CHARS = 128;
    private static final String KINDS = "acvxrp";

    public String reference(OperationRef ref) {
        return cluster
                + ':'
                + KINDS.charAt(ref.kind().ordinal())
                + ':'
                + ref.owner()
                + ':'
                + ref.part()
                + ':'
                + (isRetriedWhenDeclined(ref) ? ref.attempt() : 1);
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
        int kindAt = cluster.length() + 1;
        int partAt = reference.indexOf(':', kindAt + 2) + 1;
        int attemptAt = reference.indexOf(':', partAt) + 1;
        if (partAt == 0
                || attemptAt == 0
                || !reference.startsWith(cluster)
                || reference.charAt(kindAt - 1) != ':'
                || reference.charAt(kindAt + 1) != ':') {
            return null;
        }
        int kind = KINDS.indexOf(reference.charAt(kindAt));
        String owner = reference.substring(kindAt + 2, partAt - 1);
        String part = reference.substring(partAt, attemptAt - 1);
        int attempt = attemptIn(reference, attemptAt);
        return kind >= 0
                        && attempt >= 0
                        && Ids.isValid(owner)
                        && (part.isEmpty() || Ids.isValid(Party.isPlatform(part) ? Party.nameOf(part) : part))
                ? new OperationRef(OperationRef.Kind.ALL.get(kind), owner, part, attempt)
                : null;
    }

    /** The number that ends the reference, or -1. */
    private static int attemptIn(String reference, int from) {
        try {
            return Integer.parseInt(reference, from, reference.length(), 10);
        } catch (NumberFormatException _) {
            return -1;
        }
    }

    /**
     * A reversal is tried again when it is declined. Other steps get a new key only when the last made no operation (a void is never declined), so all their attempts can share one reference.
     * A restored cluster, which can't know how many attempts were made, then finds the operation with one search.
     */
    public static boolean isRetriedWhenDeclined(OperationRef ref) {
        return ref.kind() == OperationRef.Kind.REVERSAL;
    }
}
