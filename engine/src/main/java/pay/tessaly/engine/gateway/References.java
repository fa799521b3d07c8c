package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Text;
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
        Parsed parsed = parse(Text.of(reference));
        return parsed == null
                ? null
                : new OperationRef(parsed.kind, parsed.owner.toString(), parsed.part.toString(), parsed.attempt);
    }

    /** Like {@link #parse}, for a reference of any cluster's. */
    public static @Nullable OperationRef parseAny(String reference) {
        return new References(reference.split(":", 2)[0]).parse(reference);
    }

    /** What the references of all of a checkout's operations have in common. Providers store its hash, so it can never change. */
    public static String checkoutOf(String reference) {
        OperationRef ref = parseAny(reference);
        return ref == null ? reference : reference.split(":", 2)[0] + ':' + ref.owner();
    }

    /** That of the one capture of an authorization's order, or empty if no cluster made the reference. */
    public static String captureOf(String reference) {
        OperationRef ref = parseAny(reference);
        return ref == null
                ? ""
                : new References(reference.split(":", 2)[0])
                        .reference(new OperationRef(OperationRef.Kind.CAPTURE, ref.owner(), "", 1));
    }

    /** The name of the cluster that made a reference, or empty if none did. */
    static String clusterOf(String reference) {
        String name = reference.split(":", 2)[0];
        return name.matches("[0-9a-z]{1,13}") && new References(name).parse(reference) != null ? name : "";
    }

    /** An {@link OperationRef} whose ids lie in its reference. */
    public record Parsed(OperationRef.Kind kind, Text owner, Text part, int attempt) {}

    public @Nullable Parsed parse(Text reference) {
        byte[] bytes = reference.bytes();
        int end = reference.from() + reference.length();
        int kindAt = reference.from() + cluster.length() + 1;
        int partAt = afterColon(bytes, kindAt + 2, end);
        int attemptAt = afterColon(bytes, partAt, end);
        if (attemptAt > end || !startsWithCluster(reference) || bytes[kindAt - 1] != ':' || bytes[kindAt + 1] != ':') {
            return null;
        }
        int kind = KINDS.indexOf(bytes[kindAt]);
        Text owner = new Text(bytes, kindAt + 2, partAt - kindAt - 3);
        Text part = new Text(bytes, partAt, attemptAt - partAt - 1);
        int sign = Party.isSignOfPlatform(bytes[partAt]) ? 1 : 0;
        long attempt = FeedRows.wholeNumber(new Text(bytes, attemptAt, end - attemptAt));
        return kind >= 0
                        && attempt >= 0
                        && attempt <= Integer.MAX_VALUE
                        && Ids.isValid(owner)
                        && (part.isEmpty() || Ids.isValid(new Text(bytes, partAt + sign, part.length() - sign)))
                ? new Parsed(OperationRef.Kind.ALL.get(kind), owner, part, (int) attempt)
                : null;
    }

    /** It is beyond the end if there is none. */
    private static int afterColon(byte[] bytes, int from, int end) {
        int at = from;
        while (at < end && bytes[at] != ':') {
            at++;
        }
        return at + 1;
    }

    /** A cluster's name is in ASCII. */
    private boolean startsWithCluster(Text reference) {
        boolean agrees = true;
        for (int i = 0; i < cluster.length(); i++) {
            agrees &= reference.bytes()[reference.from() + i] == cluster.charAt(i);
        }
        return agrees;
    }

    /**
     * A reversal is tried again when it is declined. Other steps get a new key only when the last made no operation (a void is never declined), so all their attempts can share one reference.
     * A restored cluster, which can't know how many attempts were made, then finds the operation with one search.
     */
    public static boolean isRetriedWhenDeclined(OperationRef ref) {
        return ref.kind() == OperationRef.Kind.REVERSAL;
    }
}
