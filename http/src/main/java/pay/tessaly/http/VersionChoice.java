package pay.tessaly.http;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.TimeUnit;

/**
 * Which version of HTTP a client's next connection speaks. With TLS the server says. Without, HTTP/2 is tried first,
 * which risks nothing since no request is written until the server's settings have come. A server that was only
 * restarting looks the same as one without HTTP/2, so each version gets its turn again.
 */
final class VersionChoice {
    private static final long RETRY_HTTP_2_NS = TimeUnit.SECONDS.toNanos(30);

    private final Protocol wanted;
    private long http1UntilNs = System.nanoTime();

    VersionChoice(Protocol wanted) {
        this.wanted = wanted;
    }

    boolean expectsHttp2() {
        return wanted == Protocol.NEGOTIATED ? System.nanoTime() >= http1UntilNs : wanted == Protocol.HTTP_2;
    }

    boolean speaksHttp2(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (wanted == Protocol.NEGOTIATED && tls != null) {
            boolean chosen = ApplicationProtocolNames.HTTP_2.equals(tls.applicationProtocol());
            prefer(chosen);
            return chosen;
        }
        return expectsHttp2();
    }

    /** A connection ended before the server had said anything in its version. Returns whether another is worth a try at once. */
    boolean refused(boolean wasHttp2) {
        prefer(!wasHttp2);
        return wanted == Protocol.NEGOTIATED && wasHttp2;
    }

    private void prefer(boolean http2) {
        http1UntilNs = System.nanoTime() + (http2 ? 0 : RETRY_HTTP_2_NS);
    }
}
