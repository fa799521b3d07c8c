package pay.tessaly.http;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;

/** A key, and a chain whose first certificate is for that key. TLS itself would notice a mismatch only at a handshake. */
record CertifiedKey(PrivateKey key, List<X509Certificate> chain) {
    /** The key exchange of TLS 1.3, as trust managers know it. */
    private static final String TLS_1_3 = "UNKNOWN";

    private static final Pattern COMMON_NAME = Pattern.compile("(?:^|,)CN=([^,]+)");
    private static final Integer DNS_NAME = 2;
    private static final Integer IP_ADDRESS = 7;

    static CertifiedKey read(Path chainFile, Path keyFile) throws GeneralSecurityException, IOException {
        List<X509Certificate> chain = Trust.certificates(chainFile);
        PublicKey certified = chain.getFirst().getPublicKey();
        String algorithm = certified.getAlgorithm();
        if (algorithm.equals("RSASSA-PSS")) {
            throw new InvalidKeyException(chainFile.getFileName()
                    + " is for an RSA-PSS key, which the TLS library can't use; get one for a plain RSA or an EC key");
        }
        PrivateKey key = ReloadingSslContext.readKey(keyFile);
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

    /** Throws unless a peer that trusts this file would accept the chain, at either end of a connection. */
    void requireAuthority(Path file) throws GeneralSecurityException, IOException {
        var peer = (X509TrustManager) Trust.only(Trust.certificates(file)).getTrustManagers()[0];
        X509Certificate[] shown = chain.toArray(X509Certificate[]::new);
        try {
            peer.checkServerTrusted(shown, TLS_1_3);
            peer.checkClientTrusted(shown, TLS_1_3);
        } catch (CertificateException e) {
            throw new CertificateException(
                    "nodes with this " + file.getFileName() + " would turn it away (" + e.getMessage() + ')', e);
        }
    }

    /** Whether one who dials this host finds it named. A certificate without DNS names is matched by its subject. */
    boolean names(String host) throws CertificateException {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        if (address != null) {
            return alternativeNames(IP_ADDRESS).stream()
                    .anyMatch(name -> Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name)));
        }
        List<String> names = alternativeNames(DNS_NAME);
        if (names.isEmpty()) {
            String subject = chain.getFirst().getSubjectX500Principal().getName();
            names = COMMON_NAME
                    .matcher(subject)
                    .results()
                    .map(name -> name.group(1))
                    .toList();
        }
        String dialled = host.replaceFirst("\\.$", "");
        return names.stream()
                .anyMatch(name -> dialled.matches("(?i)" + Pattern.quote(name).replace("*", "\\E[^.]*\\Q")));
    }

    private List<String> alternativeNames(Integer type) throws CertificateException {
        return Stream.ofNullable(chain.getFirst().getSubjectAlternativeNames())
                .flatMap(Collection::stream)
                .filter(name -> name.getFirst().equals(type))
                .map(name -> (String) name.get(1))
                .toList();
    }
}
