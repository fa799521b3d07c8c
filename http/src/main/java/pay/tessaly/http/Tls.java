package pay.tessaly.http;

import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import javax.net.ssl.SSLException;

/** Builds TLS contexts that negotiate the HTTP version with ALPN. */
public final class Tls {
    private Tls() {}

    public static SslContext forServer(SslContextBuilder keys) throws SSLException {
        return build(keys, ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1);
    }

    public static SslContext forClient(SslContextBuilder trust, Protocol protocol) throws SSLException {
        return switch (protocol) {
            case HTTP_1_1 -> build(trust, ApplicationProtocolNames.HTTP_1_1);
            case HTTP_2 -> build(trust, ApplicationProtocolNames.HTTP_2);
            case NEGOTIATED -> build(trust, ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1);
        };
    }

    private static SslContext build(SslContextBuilder builder, String... protocols) throws SSLException {
        return builder.sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3", "TLSv1.2")
                .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        protocols))
                .build();
    }
}
