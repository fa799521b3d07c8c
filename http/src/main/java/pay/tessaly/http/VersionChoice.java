package pay.tessaly.http;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.TimeUnit;

/**
 * Which version of HTTP a client's next connection speaks. With TLS the server says. Without, HTTP/2 is tried first,
 * which risks nothing since no request is written until the server's settings have come. A server that was only
 * restarting looks the same as one without HTTP/2, so each version gets its turn again.
 *
 * <p>A server that has spoken HTTP/2 and then drops a new connection is most likely struggling, and a connection for each call would finish it.
 * So the versions then take turns, one connection at a time, until it speaks HTTP/2 again or has answered several in HTTP/1.1.
 */
final class VersionChoice {
    private static final long RETRY_HTTP_2_NS = TimeUnit.SECONDS.toNanos(30);

    /** Silences in a row that count as a refusal, and that end all doubt. Each takes about 5 s. */
    private static final int SILENCES_TO_TRY = 3;

    private static final int SILENCES_TO_GIVE_UP = 12;

    /** A server that answers HTTP/1.1 this soon between two silences isn't busy, so that counts for half of the proofs. */
    private static final long PROMPT_NS = TimeUnit.SECONDS.toNanos(1);

    /** A server that drops connections at random answers this many in HTTP/1.1 before one in HTTP/2 about once in 65,000 times. */
    private static final int PROOFS_OF_HTTP_1 = 16;

    private final Protocol wanted;
    private int proofsLeft;
    private boolean hasHttp2;
    private int silences;
    private long silenceCountedNs = System.nanoTime();
    private long http1UntilNs = System.nanoTime();

    VersionChoice(Protocol wanted) {
        this.wanted = wanted;
    }

    boolean expectsHttp2() {
        return wanted == Protocol.NEGOTIATED ? System.nanoTime() >= http1UntilNs : wanted == Protocol.HTTP_2;
    }

    /** Whether the last new connection that tried HTTP/2 was answered in it. */
    boolean hasHttp2() {
        return hasHttp2;
    }

    boolean isInDoubt() {
        return wanted == Protocol.NEGOTIATED && !hasHttp2 && proofsLeft > 0;
    }

    boolean speaksHttp2(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (wanted == Protocol.NEGOTIATED && tls != null) {
            boolean chosen = ApplicationProtocolNames.HTTP_2.equals(tls.applicationProtocol());
            prefer(chosen);
            hasHttp2 &= chosen;
            proofsLeft = chosen ? proofsLeft : 0;
            return chosen;
        }
        boolean http2 = expectsHttp2();
        if (isInDoubt()) {
            prefer(true);
        }
        return http2;
    }

    /** A connection ended before the server had said anything in its version. Returns whether another is worth a try at once. */
    boolean refused(boolean wasHttp2) {
        hasHttp2 &= !wasHttp2;
        prefer(!wasHttp2);
        return wanted == Protocol.NEGOTIATED && wasHttp2;
    }

    /**
     * The same for a connection that got no answer at all. That is most likely a busy server, which would now get a
     * connection for every call and fall further behind. Connections that waited side by side met one silence.
     */
    boolean silentInHttp2(long connectedNs) {
        if (connectedNs < silenceCountedNs) {
            return false;
        }
        silenceCountedNs = System.nanoTime();
        silences = Math.min(SILENCES_TO_GIVE_UP, silences + 1);
        proofsLeft = silences == SILENCES_TO_GIVE_UP ? Math.min(1, proofsLeft) : proofsLeft;
        return silences >= SILENCES_TO_TRY && refused(true);
    }

    /** The server has spoken on a new connection. */
    void heard(boolean inHttp2, long connectedNs) {
        if (inHttp2) {
            hasHttp2 = true;
            silences = 0;
            proofsLeft = PROOFS_OF_HTTP_1;
            prefer(true);
        } else {
            boolean isIdle = silences >= SILENCES_TO_TRY && System.nanoTime() - connectedNs < PROMPT_NS;
            proofsLeft = Math.max(0, proofsLeft - (isIdle ? PROOFS_OF_HTTP_1 / 2 : 1));
        }
    }

    private void prefer(boolean http2) {
        http1UntilNs = System.nanoTime() + (http2 ? 0 : RETRY_HTTP_2_NS);
    }
}
