package pay.tessaly.client;

import java.net.http.HttpHeaders;
import java.time.Duration;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** One HTTP answer. */
public record Reply(int status, String text, HttpHeaders headers) {
    /** The codes that depend only on the request, or on something that never changes back. */
    private static final Set<String> FINAL_CODES = Set.of(
            "malformed_json",
            "invalid_field",
            "unknown_field",
            "id_reused",
            "already_completed",
            "already_compensated",
            "captured_per_leg",
            "captured_whole",
            "leg_already_captured",
            "leg_already_canceled",
            "already_stopped",
            "already_released",
            "not_deferred",
            "already_paid",
            "break_changed",
            "awaiting_approval",
            "not_approved",
            "key_revoked");

    /** A missing node if the body isn't JSON. */
    public JsonNode json() {
        try {
            return JsonMapper.shared().readTree(text);
        } catch (JacksonException notJson) {
            return MissingNode.getInstance();
        }
    }

    /** Empty if there is none. */
    public String header(String name) {
        return headers.firstValue(name).orElse("");
    }

    /** The cause of an error, in words. */
    public String detail() {
        return isForeign()
                ? "an answer with status " + status + " didn't come from a node; check the URL and any proxy"
                : json().path("detail").asString("status " + status);
    }

    public boolean isSuccess() {
        return status / 100 == 2 && !isForeign();
    }

    /** Whether it would pass for "done" or "there is none", but has no body that a node gives, like a proxy's maintenance page. */
    public boolean isForeign() {
        return status / 100 == 2
                ? !header("content-type").startsWith("text/csv") && !json().isObject()
                : status == 404 && code().isEmpty();
    }

    public boolean isRetriable() {
        return status == 408 || status == 429 || status >= 500 || isForeign();
    }

    /** Empty if there is none. */
    String code() {
        return json().path("code").asString("");
    }

    /** Whether any copy of the request must get this refusal too, whenever it arrives. */
    boolean refusesEveryCopy() {
        return status == 413 || FINAL_CODES.contains(code());
    }

    Duration retryAfter() {
        String seconds = header("retry-after");
        return seconds.matches("[0-9]{1,9}") ? Duration.ofSeconds(Long.parseLong(seconds)) : Duration.ZERO;
    }
}
