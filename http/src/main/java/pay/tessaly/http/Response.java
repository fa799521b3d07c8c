package pay.tessaly.http;

import java.nio.charset.StandardCharsets;

/**
 * A whole answer. The body is shared, not copied.
 *
 * @param status on the client, 0 means that no answer came: a timeout, a reset or no connection
 */
public record Response(int status, Headers headers, byte[] body) {
    /** The request may or may not have reached the server. */
    public static final Response NO_ANSWER = new Response(0, Headers.NONE, BodyBuffer.EMPTY);

    /** Also has status 0, but the server has said that it didn't take the request, or none of it was written. */
    public static final Response NOT_SENT = new Response(0, Headers.of("x-not-sent", "true"), BodyBuffer.EMPTY);

    /** The client gives this header to an answer that only the connection's close has ended. */
    public static final String ENDED_BY_CLOSE = "x-ended-by-close";

    /** Whether the body would look the same if the server had died in the middle of it. */
    public boolean mayBeCut() {
        return headers.get(ENDED_BY_CLOSE) != null;
    }

    public String bodyText() {
        return new String(body, StandardCharsets.UTF_8);
    }
}
