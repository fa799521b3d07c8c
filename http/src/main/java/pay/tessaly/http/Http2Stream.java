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

    private @Nullable BodyBuffer incoming;

    /** Made on demand and dropped when taken: a stream spends most of its life waiting, and the collector copies it. */
    final BodyBuffer incoming() {
        if (incoming == null) {
            incoming = new BodyBuffer();
        }
        return incoming;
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
