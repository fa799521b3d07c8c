package pay.tessaly.gatewaysimulator.stripe;

import pay.tessaly.gatewaysimulator.model.ControlJson;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An answer with an {@code error} object. */
final class ApiError extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int status;
    private final transient ObjectNode fields = ControlJson.MAPPER.createObjectNode();

    ApiError(int status, String type, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        fields.put("type", type).put("message", message);
        if (!code.isEmpty()) {
            fields.put("code", code);
        }
    }

    static ApiError invalid(String code, String message) {
        return new ApiError(400, "invalid_request_error", code, message);
    }

    /** @param status 404 for an id in the path, and 400 for one in a parameter */
    static ApiError missing(int status, String kind, String id) {
        return new ApiError(status, "invalid_request_error", "resource_missing", "No such " + kind + ": '" + id + "'");
    }

    static ApiError internal() {
        return new ApiError(500, "api_error", "", "Something went wrong while the request ran.");
    }

    static ApiError tooMany(String code, String message) {
        return new ApiError(429, "invalid_request_error", code, message);
    }

    ApiError with(String name, String value) {
        fields.put(name, value);
        return this;
    }

    ApiError with(String name, JsonNode value) {
        fields.set(name, value);
        return this;
    }

    /** Stripe checks each parameter's form before the call begins, and so stores no such refusal under the key. */
    boolean precedesTheCall() {
        return fields.path("code").asString("").startsWith("parameter_");
    }

    ObjectNode fields() {
        return fields;
    }

    ObjectNode body() {
        return ControlJson.MAPPER.createObjectNode().set("error", fields);
    }
}
