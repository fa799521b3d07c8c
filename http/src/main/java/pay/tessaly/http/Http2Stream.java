package pay.tessaly.http;

import org.jspecify.annotations.Nullable;

/** What both ends keep for a stream: the body coming in, and the body going out under flow control. */
class Http2Stream {
    /** Set when the stream opens. */
    int id;

    byte[] outgoing = BodyBuffer.EMPTY;
    int sentBytes;
    /** Window updates less bytes sent. Adding the peer's initial window, which may change, gives the stream's. */
    long windowChange;
    /** The incoming body's {@code content-length}. */
    private long declaredBytes = Http2Head.NO_LENGTH;

    private @Nullable BodyBuffer incoming;

    /** Made on demand and dropped when taken: a stream spends most of its life waiting, and the collector copies it. */
    final BodyBuffer incoming() {
        if (incoming == null) {
            incoming = new BodyBuffer();
        }
        return incoming;
    }

    final void expectBody(Http2Head head) {
        declaredBytes = head.contentLength;
    }

    /** A stream can end in order before its body does, and the message is then malformed: RFC 9113, 8.1.1. */
    final boolean hasDeclaredLength() {
        return declaredBytes == Http2Head.NO_LENGTH
                || declaredBytes == incoming().length();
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
