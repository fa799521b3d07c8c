package pay.tessaly.http;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;

/** A key, and a chain whose first certificate is for that key. TLS itself would notice a mismatch only at a handshake. */
record CertifiedKey(PrivateKey key, List<X509Certificate> chain) {
    static CertifiedKey read(Path chainFile, Path keyFile) throws GeneralSecurityException, IOException {
        List<X509Certificate> chain = Trust.certificates(chainFile);
        PrivateKey key = ReloadingSslContext.readKey(keyFile);
        PublicKey certified = chain.getFirst().getPublicKey();
        String algorithm = certified.getAlgorithm();
        Signature proof = Signature.getInstance(
                switch (algorithm) {
                    case "RSA" -> "SHA256withRSA";
                    case "EC" -> "SHA256withECDSA";
                    default -> algorithm;
                });
        // Netty may give a key of Bouncy Castle's, which the JDK doesn't sign with.
        proof.initSign(KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded())));
        byte[] signed = proof.sign();
        proof.initVerify(certified);
        if (!proof.verify(signed)) {
            throw new InvalidKeyException(keyFile.getFileName() + " is not the key of " + chainFile.getFileName());
        }
        return new CertifiedKey(key, chain);
    }
}
