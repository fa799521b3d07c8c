package pay.tessaly.gatewaysimulator.rules;

import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** A request that has no effect, and the answer that says why. */
final class Refusal extends RuntimeException {
    private final int status;
    private final String code;

    Refusal(int status, String code, String detail) {
        super(detail, null, false, false);
        this.status = status;
        this.code = code;
    }

    static Refusal badRequest(String detail) {
        return new Refusal(400, "bad_request", detail);
    }

    static Refusal notFound(String detail) {
        return new Refusal(404, "not_found", detail);
    }

    Response response() {
        var body = ControlJson.MAPPER.createObjectNode().put("code", code).put("detail", getMessage());
        return new Response(status, Headers.JSON, ControlJson.MAPPER.writeValueAsBytes(body));
    }
}
