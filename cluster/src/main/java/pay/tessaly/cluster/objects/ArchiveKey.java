package pay.tessaly.cluster.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Optional;
import java.util.function.UnaryOperator;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import pay.tessaly.base.SecretSpellings;

/** The secret that the archive is encrypted under. Each object has a key of its own, which is derived from it. */
public final class ArchiveKey {
    public static final String VARIABLE = "TPAY_ARCHIVE_KEY";
    private static final String FALLBACK_VARIABLE = "TPAY_CLUSTER_SECRET";
    private static final int KEY_BYTES = 32;

    private final byte[] secret;
    private final String source;
    private final long id;

    /** @param source where the secret comes from, for messages */
    public ArchiveKey(String secret, String source) {
        this.secret = secret.getBytes(UTF_8);
        this.source = source;
        id = ByteBuffer.wrap(derive(new byte[KEY_BYTES], "archive key id")).getLong();
    }

    /** @param secrets gives the value of a variable, or throws if it is missing or too weak */
    public static ArchiveKey fromEnvironment(UnaryOperator<String> secrets) {
        String variable = System.getenv().getOrDefault(VARIABLE, "").isEmpty() ? FALLBACK_VARIABLE : VARIABLE;
        return new ArchiveKey(secrets.apply(variable), variable);
    }

    /** Tells a wrong key from a damaged object. */
    long id() {
        return id;
    }

    /** The spelling of this secret that has that id. */
    Optional<ArchiveKey> withId(long wanted) {
        return id == wanted
                ? Optional.of(this)
                : SecretSpellings.of(new String(secret, UTF_8))
                        .map(spelling -> new ArchiveKey(spelling, source))
                        .filter(key -> key.id == wanted)
                        .findFirst();
    }

    String source() {
        return source;
    }

    /** The name is part of it, so that one object can't stand in for another. */
    SecretKey forObject(String name, byte[] salt) {
        return new SecretKeySpec(derive(salt, "archive object " + name), "AES");
    }

    private byte[] derive(byte[] salt, String purpose) {
        try {
            return KDF.getInstance("HKDF-SHA256")
                    .deriveData(HKDFParameterSpec.ofExtract()
                            .addIKM(secret)
                            .addSalt(salt)
                            .thenExpand(purpose.getBytes(UTF_8), KEY_BYTES));
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
