package pay.tessaly.http;

import java.nio.charset.StandardCharsets;

/** The answers that the server gives by itself, as RFC 9457 problems. */
final class Refusals {
    private static final Headers PROBLEM = Headers.of("content-type", "application/problem+json");

    static final Response MALFORMED = problem(400, "malformed_request", "The request is not valid HTTP");
    static final Response NOT_ONE_HOST = problem(400, "malformed_request", "The request needs exactly one Host header");
    static final Response HEADERS_TOO_LARGE = problem(
            431, "headers_too_large", "The target and headers are over " + ServerLimits.HEADER_BYTES_MAX + " bytes");
    static final Response HANDLER_FAILED = problem(500, "internal_error", "The server failed; its log has the cause");

    private Refusals() {}

    static Response bodyTooLarge(int limitBytes) {
        return problem(413, "body_too_large", "The request body is over the limit of " + limitBytes + " bytes");
    }

    private static Response problem(int status, String code, String detail) {
        String json = "{\"status\":" + status + ",\"code\":\"" + code + "\",\"retriable\":false,\"detail\":\"" + detail
                + "\"}";
        return new Response(status, PROBLEM, json.getBytes(StandardCharsets.UTF_8));
    }
}
