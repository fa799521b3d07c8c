package pay.tessaly.engine.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.SecretSpellings;
import pay.tessaly.base.Sha256;

/**
 * Encrypts a secret that the nodes must be able to read back. Settings are stored, gossiped and backed up in the clear,
 * and the key for this comes from {@code TPAY_CLUSTER_SECRET}, which is in none of those places.
 */
public final class Seal {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;

    /** The first one closes. */
    private final List<SecretKeySpec> keys;

    public Seal(String clusterSecret) {
        keys = SecretSpellings.of(clusterSecret)
                .map(spelling ->
                        new SecretKeySpec(Sha256.newDigest().digest(("seal 1:" + spelling).getBytes(UTF_8)), "AES"))
                .toList();
    }

    public String close(String secret) {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        return close(secret, nonce);
    }

    /** Gives the same text on every node, and so shows which secrets are equal. */
    public String closeAlike(String secret) {
        return close(
                secret,
                Arrays.copyOf(
                        Sha256.newDigest()
                                .digest(new Encoder()
                                        .bytes(keys.getFirst().getEncoded())
                                        .text(secret)
                                        .toBytes()),
                        NONCE_BYTES));
    }

    private String close(String secret, byte[] nonce) {
        try {
            byte[] hidden = cipher(Cipher.ENCRYPT_MODE, keys.getFirst(), nonce).doFinal(secret.getBytes(UTF_8));
            return Base64.getEncoder()
                    .encodeToString(new Encoder().bytes(nonce).bytes(hidden).toBytes());
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** Null if it was closed under another cluster secret. */
    public @Nullable String open(String sealed) {
        return keys.stream()
                .map(key -> open(sealed, key))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private static @Nullable String open(String sealed, SecretKeySpec key) {
        Decoder in = new Decoder(Base64.getDecoder().decode(sealed));
        try {
            return new String(cipher(Cipher.DECRYPT_MODE, key, in.bytes()).doFinal(in.bytes()), UTF_8);
        } catch (GeneralSecurityException _) {
            return null;
        }
    }

    private static Cipher cipher(int mode, SecretKeySpec key, byte[] nonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
        return cipher;
    }
}
