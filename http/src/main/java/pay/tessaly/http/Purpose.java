package pay.tessaly.http;

/** What a client's calls are for, which decides how long they wait for a connection and what is kept of an answer. */
enum Purpose {
    /** The caller needs the whole answer, and must know by when a request can no longer leave. */
    CALLS(HttpClient.UNWRITTEN_MS_MAX, 3000, ClientConnection.RESPONSE_BYTES_MAX),

    /** The status is the answer, and a request that leaves late does no harm. A short body is read to save the connection. */
    NOTICES(Integer.MAX_VALUE, 15_000, 64 << 10);

    final long unwrittenMsMax;
    /** For TCP, and again for TLS unless that has proved slower. */
    final int dialMsMax;

    final int bodyBytesMax;

    Purpose(long unwrittenMsMax, int dialMsMax, int bodyBytesMax) {
        this.unwrittenMsMax = unwrittenMsMax;
        this.dialMsMax = dialMsMax;
        this.bodyBytesMax = bodyBytesMax;
    }
}
