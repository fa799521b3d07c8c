package pay.tessaly.http;

/**
 * A whole request. The body is shared, not copied.
 *
 * @param target the path and query, undecoded
 */
public record Request(String method, String target, Headers headers, byte[] body) {
    public static Request get(String target, Headers headers) {
        return new Request("GET", target, headers, BodyBuffer.EMPTY);
    }
}
