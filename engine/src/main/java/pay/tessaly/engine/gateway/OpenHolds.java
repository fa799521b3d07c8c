package pay.tessaly.engine.gateway;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.json.JsonValue;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/**
 * One page of a gateway's list of the authorizations that still reserve money, or may yet.
 *
 * @param references each {@linkplain #withId has its id too} if no search shows it
 * @param next the cursor of the next page, or empty if this is the last
 */
public record OpenHolds(List<String> references, String next) {
    private static final char BEFORE_ID = '@';

    public static String withId(String reference, String operation) {
        return reference + BEFORE_ID + operation;
    }

    public static String referenceIn(String listed) {
        return listed.indexOf(BEFORE_ID) < 0 ? listed : listed.substring(0, listed.indexOf(BEFORE_ID));
    }

    /** Empty if it has none. */
    public static String idIn(String listed) {
        return listed.indexOf(BEFORE_ID) < 0 ? "" : listed.substring(listed.indexOf(BEFORE_ID) + 1);
    }

    public static Request request(String key, String after) {
        return Request.get(
                "/v1/holds?after=" + URLEncoder.encode(after, StandardCharsets.UTF_8),
                Headers.of("authorization", "Bearer " + key));
    }

    /** Null unless the answer is such a page. */
    public static @Nullable OpenHolds in(Response answer) {
        try {
            return answer.status() != 200
                    ? null
                    : new OpenHolds(
                            HttpAnswers.field(answer.body(), "references", JsonValue.Kind.ARRAY).members().stream()
                                    .map(JsonValue::text)
                                    .toList(),
                            JsonValue.parse(answer.body()).field("next").text());
        } catch (MalformedException _) {
            return null;
        }
    }
}
