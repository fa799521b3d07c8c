package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The authorities that this process's clients trust: the JDK's, and any that were added. */
public final class Trust {
    public static final String VARIABLE = "TPAY_CA";

    private static final List<X509Certificate> ADDED = new CopyOnWriteArrayList<>();

    /** Shared, since making one reads every authority, which is too slow to repeat on an event loop. */
    private static final Map<Protocol, SslContext> CONTEXTS = new ConcurrentHashMap<>();

    private static final Pattern OTHER_BLOCK =
            Pattern.compile("(?s)-----BEGIN ([A-Z0-9 ]*(?:KEY|PARAMETERS))-----.*?-----END \\1-----\\s*");

    private Trust() {}

    /** Clients that are made from now on, the JDK's included, also trust the certificates in this PEM file. */
    public static void add(Path file) {
        ADDED.addAll(certificates(file));
        CONTEXTS.clear();
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, managers().getTrustManagers(), null);
            SSLContext.setDefault(context);
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    static SslContext forClient(Protocol protocol) {
        return CONTEXTS.computeIfAbsent(protocol, _ -> {
            try {
                return Tls.forClient(SslContextBuilder.forClient().trustManager(managers()), protocol);
            } catch (SSLException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static TrustManagerFactory managers() {
        try {
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init((KeyStore) null);
            List<X509Certificate> all = new ArrayList<>(ADDED);
            all.addAll(List.of(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers()));
            return only(all);
        } catch (GeneralSecurityException | IOException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    static TrustManagerFactory only(List<X509Certificate> authorities) throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (X509Certificate certificate : authorities) {
            store.setCertificateEntry(Integer.toString(store.size()), certificate);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return factory;
    }

    /** @throws IllegalArgumentException unless the file has at least one */
    public static List<X509Certificate> certificates(Path file) {
        try {
            byte[] all = Files.readAllBytes(file);
            // The JDK would try to read a key beside them as a certificate.
            InputStream in = new ByteArrayInputStream(OTHER_BLOCK
                    .matcher(new String(all, ISO_8859_1))
                    .replaceAll("")
                    .getBytes(ISO_8859_1));
            List<X509Certificate> found = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (found.isEmpty()) {
                throw new IllegalArgumentException(file + " has no certificate");
            }
            return found;
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException("can't read a certificate from " + file + " (" + e + ")", e);
        }
    }
}
