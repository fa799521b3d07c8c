package pay.tessaly.client;

import java.net.http.HttpHeaders;
import java.time.Duration;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** One HTTP answer. */
public record Reply(int status, String text, HttpHeaders headers) {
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
        return json().path("detail").asString("status " + status);
    }

    public boolean isSuccess() {
        return status / 100 == 2;
    }

    public boolean isRetriable() {
        return status == 408 || status == 429 || status >= 500;
    }

    /** Whether any copy of the request must get this refusal too. A key or a missing resource can change. */
    boolean refusesEveryCopy() {
        return status == 400 || status == 409 || status == 413 || status == 422;
    }

    Duration retryAfter() {
        String seconds = header("retry-after");
        return seconds.matches("[0-9]{1,9}") ? Duration.ofSeconds(Long.parseLong(seconds)) : Duration.ZERO;
    }
}
