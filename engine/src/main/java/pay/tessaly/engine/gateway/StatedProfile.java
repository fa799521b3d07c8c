package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import pay.tessaly.engine.gateway.GatewayProfile.Feature;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Request;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a gateway says of itself at {@code GET /v1/profile}.
 *
 * @param account the lasting id of the provider's account, which every other request names in {@link #ACCOUNT_HEADER}
 * @param rate the calls that it takes a second, or 0 if it doesn't say
 */
public record StatedProfile(String account, long keyTtlMs, GatewayProfile promises, int rate) {
    public static final String PATH = "/v1/profile";
    public static final String ACCOUNT_HEADER = "tpay-account";

    /** The status of a request that names another account than the gateway's. It has had no effect. */
    public static final int OTHER_ACCOUNT = 421;

    public static final int MAX_RATE = 100_000_000;

    /** Ten years. A longer lifetime counts as this one. */
    public static final long MAX_KEY_TTL_MS = 3650L * 24 * 3600 * 1000;

    /** It goes into a header, where a space at either end would be dropped. */
    private static final Pattern ACCOUNT = Pattern.compile("[!-~]([ -~]{0,126}[!-~])?");

    public static Request request(String key) {
        return HttpSettlements.get(PATH, key);
    }

    /**
     * Fields that it doesn't know are a later release's, and are passed over.
     *
     * @throws IllegalArgumentException saying what is wrong
     */
    public static StatedProfile parse(byte[] json) {
        JsonNode fields;
        try {
            fields = Json.MAPPER.readTree(json);
        } catch (JacksonException malformed) {
            throw new IllegalArgumentException("it is not valid JSON", malformed);
        }
        JsonNode account = fields.path("account");
        if (!account.isString() || !ACCOUNT.matcher(account.stringValue()).matches()) {
            throw new IllegalArgumentException("account must be 1 to 128 printable ASCII characters");
        }
        GatewayProfile promises = GatewayProfile.in(fields, Feature.FAILURE_ROWS);
        JsonNode keyTtl = fields.path("key_ttl_ms");
        if (!keyTtl.isIntegralNumber() || keyTtl.doubleValue() < promises.leastKeyTtlMs()) {
            throw new IllegalArgumentException(
                    "key_ttl_ms must be a whole number of at least %d, since a request can be held up"
                            .formatted(promises.leastKeyTtlMs()));
        }
        JsonNode rate = fields.path("rate");
        if (fields.hasNonNull("rate") && !(rate.isInt() && rate.intValue() >= 1 && rate.intValue() <= MAX_RATE)) {
            throw new IllegalArgumentException("rate must be a whole number from 1 to " + MAX_RATE + ", or left out");
        }
        return new StatedProfile(
                account.stringValue(), (long) Math.min(keyTtl.doubleValue(), MAX_KEY_TTL_MS), promises, rate.asInt(0));
    }

    /** As {@link #parse} reads it. */
    public String toJson() {
        ObjectNode fields = (ObjectNode) Json.MAPPER.readTree(promises.toJson().getBytes(UTF_8));
        fields.put("account", account)
                .put("key_ttl_ms", keyTtlMs)
                .put("closes_keys", promises.has(Feature.CLOSES_KEYS));
        return (rate > 0 ? fields.put("rate", rate) : fields).toString();
    }
}
