package pay.tessaly.cli.local;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX500NameUtil;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import pay.tessaly.http.Identity;
import pay.tessaly.http.Trust;

/** A private certificate authority in a folder. It is made on first use. */
public final class Authority {
    private static final String KEY = "ca.key";
    private static final Duration LIFE = Duration.ofDays(3650);
    private static final Duration CLOCK_SKEW = Duration.ofHours(1);
    private static final int SERIAL_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path folder;
    private final X509Certificate certificate;
    private final PrivateKey key;

    public Authority(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        if (!Files.exists(certificateFile())) {
            create();
        }
        certificate = Trust.certificates(certificateFile()).getFirst();
        try (PEMParser pem = new PEMParser(Files.newBufferedReader(folder.resolve(KEY)))) {
            if (!(pem.readObject() instanceof PrivateKeyInfo info)) {
                throw new CommandFailure(folder.resolve(KEY) + " must be a PKCS #8 key without a password");
            }
            key = new JcaPEMKeyConverter().getPrivateKey(info);
        }
    }

    public Path certificateFile() {
        return folder.resolve(Identity.AUTHORITY);
    }

    private void create() throws IOException {
        if (Files.exists(folder.resolve(KEY))) {
            throw new CommandFailure(folder + " has " + KEY + " but no " + Identity.AUTHORITY
                    + "; put that back, or use another folder");
        }
        KeyPair pair = newKeys();
        X500Name name = name("Tessaly Pay authority " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
        X509v3CertificateBuilder own = draft(name, name, pair, LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        writeKey(folder.resolve(KEY), pair);
        Files.writeString(certificateFile(), sign(own, pair.getPrivate()));
    }

    /** Makes or replaces the subfolder's certificate, which serves to accept connections and to make them. */
    public Path issue(String name, List<String> hosts, Duration life) throws IOException {
        KeyPair pair = newKeys();
        GeneralName[] names = hosts.stream()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        X509v3CertificateBuilder draft = draft(JcaX500NameUtil.getSubject(certificate), name(name), pair, life)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        extensions().createAuthorityKeyIdentifier(certificate.getPublicKey()))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                    KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                }))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        Path own = Files.createDirectories(folder.resolve(name));
        writeKey(own.resolve(Identity.KEY), pair);
        Files.writeString(own.resolve(Identity.CERTIFICATE), sign(draft, key));
        Files.copy(certificateFile(), own.resolve(Identity.AUTHORITY), StandardCopyOption.REPLACE_EXISTING);
        return own;
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair pair, Duration life)
            throws IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_BITS, RANDOM),
                        Date.from(now.minus(CLOCK_SKEW)),
                        Date.from(now.plus(life)),
                        subject,
                        pair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        extensions().createSubjectKeyIdentifier(pair.getPublic()));
    }

    private static X500Name name(String common) {
        return new X500NameBuilder().addRDN(BCStyle.CN, common).build();
    }

    private static String sign(X509v3CertificateBuilder draft, PrivateKey by) throws IOException {
        try {
            return pem(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(by)));
        } catch (OperatorCreationException e) {
            throw new CommandFailure("the authority's key must be an EC key", e);
        }
    }

    private static void writeKey(Path file, KeyPair pair) throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, pem(new JcaPKCS8Generator(pair.getPrivate(), null)));
    }

    private static String pem(Object item) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(item);
        }
        return text.toString();
    }

    private static KeyPair newKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private static JcaX509ExtensionUtils extensions() {
        try {
            return new JcaX509ExtensionUtils();
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
