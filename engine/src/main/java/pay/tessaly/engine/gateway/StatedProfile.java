package pay.tessaly.engine.gateway;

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
        GatewayProfile promises = GatewayProfile.in(fields);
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

    /** All but the account, as the cluster's settings keep it. */
    String terms() {
        ObjectNode fields = (ObjectNode) Json.MAPPER.readTree(promises.toJson());
        if (promises.oneCapture()) {
            fields.put(GatewayProfile.ONE_CAPTURE, true);
        }
        return fields.put("closes_keys", promises.has(Feature.CLOSES_KEYS))
                .put("key_ttl_ms", keyTtlMs)
                .put("rate", rate)
                .toString();
    }

    static StatedProfile stored(String account, String terms) {
        JsonNode fields = Json.MAPPER.readTree(terms);
        return new StatedProfile(
                account,
                fields.path("key_ttl_ms").asLong(),
                GatewayProfile.in(fields),
                fields.path("rate").asInt());
    }

    /** Only what both promise. */
    StatedProfile and(StatedProfile other) {
        return new StatedProfile(
                account, Math.min(keyTtlMs, other.keyTtlMs), promises.and(other.promises), lowerRate(rate, other.rate));
    }

    /** 0 stands for none. */
    static int lowerRate(int one, int other) {
        return one == 0 || other == 0 ? one + other : Math.min(one, other);
    }
}
