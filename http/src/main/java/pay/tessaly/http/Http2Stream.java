package pay.tessaly.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/** What both ends keep for a stream: the body coming in, and the body going out under flow control. */
class Http2Stream {
    private static final long UNDECLARED = Long.MIN_VALUE;

    /** Set when the stream opens. */
    int id;

    byte[] outgoing = BodyBuffer.EMPTY;
    int sentBytes;
    /** Window updates less bytes sent. Adding the peer's initial window, which may change, gives the stream's. */
    long windowChange;
    /** The incoming body's {@code content-length}. */
    private long declaredBytes = UNDECLARED;

    private @Nullable BodyBuffer incoming;

    /** Made on demand and dropped when taken: a stream spends most of its life waiting, and the collector copies it. */
    final BodyBuffer incoming() {
        if (incoming == null) {
            incoming = new BodyBuffer();
        }
        return incoming;
    }

    final void expectBody(Http2Headers headers) {
        if (headers.contains(HttpHeaderNames.CONTENT_LENGTH)) {
            declaredBytes = headers.getLong(HttpHeaderNames.CONTENT_LENGTH, -1);
        }
    }

    /** A stream can end in order before its body does, and the message is then malformed: RFC 9113, 8.1.1. */
    final boolean hasDeclaredLength() {
        return declaredBytes == UNDECLARED || declaredBytes == incoming().length();
    }

    final byte[] takeIncoming() {
        byte[] body = incoming().take();
        incoming = null;
        return body;
    }

    final int unsentBytes() {
        return outgoing.length - sentBytes;
    }
}
