package pay.tessaly.http;

/** What both ends keep for a stream: the body coming in, and the body going out under flow control. */
class Http2Stream {
    final int id;
    final BodyBuffer incoming = new BodyBuffer();
    byte[] outgoing = BodyBuffer.EMPTY;
    int sentBytes;
    /** Window updates less bytes sent. Adding the peer's initial window, which may change, gives the stream's. */
    long windowChange;

    Http2Stream(int id) {
        this.id = id;
    }

    final int unsentBytes() {
        return outgoing.length - sentBytes;
    }
}
