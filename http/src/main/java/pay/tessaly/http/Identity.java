package pay.tessaly.http;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A folder with a certificate chain and its key, in PEM. Whatever is wrong with it throws {@link IllegalArgumentException}.
 *
 * @param peerHost where peers dial this node, if they are shown this certificate. It must then be from the folder's authority
 */
public record Identity(Path folder, @Nullable String peerHost) {
    public static final String CERTIFICATE = "tls.crt";
    public static final String KEY = "tls.key";
    public static final String AUTHORITY = "ca.crt";

    /** One that only clients see. */
    public Identity(Path folder) {
        this(folder, null);
    }

    /** For {@link HttpServer}. */
    public ReloadingSslContext forHttp() {
        return reloading(keys -> Tls.forServer(server(keys)));
    }

    /** Accepts only peers with a certificate from the folder's own authority. */
    public ReloadingSslContext forAcceptingPeers() {
        return reloading(keys -> betweenPeers(server(keys).clientAuth(ClientAuth.REQUIRE)));
    }

    /** Also checks that the peer's certificate names the host that was dialled. */
    public ReloadingSslContext forDiallingPeers() {
        return reloading(keys -> betweenPeers(SslContextBuilder.forClient()
                .keyManager(keys.key(), keys.chain())
                .endpointIdentificationAlgorithm("HTTPS")));
    }

    List<Long> changedAt() {
        return Stream.of(CERTIFICATE, KEY, AUTHORITY)
                .map(name -> file(name).lastModified())
                .toList();
    }

    private SslContext betweenPeers(SslContextBuilder builder) throws SSLException {
        return builder.trustManager(Trust.certificates(folder.resolve(AUTHORITY)))
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
    }

    private static SslContextBuilder server(CertifiedKey keys) {
        return SslContextBuilder.forServer(keys.key(), keys.chain());
    }

    private File file(String name) {
        return folder.resolve(name).toFile();
    }

    private interface Build {
        SslContext run(CertifiedKey keys) throws SSLException;
    }

    private ReloadingSslContext reloading(Build build) {
        return new ReloadingSslContext(this, () -> checked(build));
    }

    private ReloadingSslContext.Loaded checked(Build build) {
        try {
            CertifiedKey keys = CertifiedKey.read(folder.resolve(CERTIFICATE), folder.resolve(KEY));
            X509Certificate certificate = keys.chain().getFirst();
            certificate.checkValidity();
            if (peerHost != null) {
                keys.requireAuthority(folder.resolve(AUTHORITY));
            }
            return new ReloadingSslContext.Loaded(
                    build.run(keys), certificate.getNotAfter().toInstant(), peerHost != null && keys.names(peerHost));
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException("the certificate in " + folder + " can't be used: " + e, e);
        }
    }
}
