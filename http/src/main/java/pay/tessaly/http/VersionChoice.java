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

    /** Silences in a row that count as a refusal: before HTTP/2 has ever worked, and after. Each takes about 5 s. */
    private static final int SILENCES_AT_FIRST = 3;

    private static final int SILENCES_LATER = 12;

    private final Protocol wanted;
    private int silencesLeft = SILENCES_AT_FIRST;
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

    /**
     * The same for a connection that got no answer at all. That is most likely a busy server, which would now get a
     * connection for every call and fall further behind.
     */
    boolean silentInHttp2() {
        silencesLeft = Math.max(0, silencesLeft - 1);
        return silencesLeft == 0 && refused(true);
    }

    void heardHttp2() {
        silencesLeft = SILENCES_LATER;
    }

    private void prefer(boolean http2) {
        http1UntilNs = System.nanoTime() + (http2 ? 0 : RETRY_HTTP_2_NS);
    }
}
