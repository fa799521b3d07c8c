package pay.tessaly.http;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SSLException;

/** A folder with a certificate chain and its key, in PEM. Whatever is wrong with it throws {@link IllegalArgumentException}. */
public record Identity(Path folder) {
    public static final String CERTIFICATE = "tls.crt";
    public static final String KEY = "tls.key";
    public static final String AUTHORITY = "ca.crt";

    /** For {@link HttpServer}. */
    public SslContext forHttp() {
        return checked(() -> Tls.forServer(server()));
    }

    /** Accepts only peers with a certificate from the folder's own authority. */
    public SslContext forAcceptingPeers() {
        return checked(() -> betweenPeers(server().clientAuth(ClientAuth.REQUIRE)));
    }

    /** Also checks that the peer's certificate names the host that was dialled. */
    public SslContext forDiallingPeers() {
        return checked(() -> betweenPeers(SslContextBuilder.forClient()
                .keyManager(file(CERTIFICATE), file(KEY))
                .endpointIdentificationAlgorithm("HTTPS")));
    }

    public Instant expiry() {
        return certificate().getNotAfter().toInstant();
    }

    private SslContext betweenPeers(SslContextBuilder builder) throws SSLException {
        return builder.trustManager(Trust.certificates(folder.resolve(AUTHORITY)))
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
    }

    private SslContextBuilder server() {
        return SslContextBuilder.forServer(file(CERTIFICATE), file(KEY));
    }

    private X509Certificate certificate() {
        return Trust.certificates(folder.resolve(CERTIFICATE)).getFirst();
    }

    private File file(String name) {
        return folder.resolve(name).toFile();
    }

    private interface Build {
        SslContext run() throws SSLException;
    }

    private SslContext checked(Build build) {
        try {
            certificate().checkValidity();
            return build.run();
        } catch (GeneralSecurityException | SSLException e) {
            throw new IllegalArgumentException("the certificate in " + folder + " can't be used: " + e, e);
        }
    }
}
