package pay.tessaly.simulation.world;

import pay.tessaly.http.Request;
import tools.jackson.databind.JsonNode;

/**
 * One call of the API, as its client saw it.
 *
 * @param status 0 if no answer came
 */
public record Reply(Request request, int status, JsonNode body, long sentUs, long receivedUs) {
    public boolean isSuccess() {
        return status / 100 == 2;
    }

    /** The call saved nothing and never will. */
    public boolean isRefusal() {
        return status == 429 || status == 503;
    }

    public boolean isRetriable() {
        return isRefusal() || status == 504 || status == 0;
    }

    public String text(String field) {
        return body.path(field).asString("");
    }

    public long number(String field) {
        return body.path(field).asLong(0);
    }

    @Override
    public String toString() {
        return "%s %s from %.3f to %.3f ms: %d %s"
                .formatted(request.method(), request.target(), sentUs / 1000.0, receivedUs / 1000.0, status, body);
    }
}
