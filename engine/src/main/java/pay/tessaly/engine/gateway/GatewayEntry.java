package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.SettingFamily;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.saga.GatewayNumber;
import tools.jackson.databind.JsonNode;

/**
 * One gateway as the cluster's settings have it. One of {@code --gateway} takes whatever it lacks here from each node's flags.
 *
 * @param place counts from 0, and is never given to another
 * @param url empty for the node's own
 * @param sealedKey empty for {@code TPAY_GATEWAY_KEY}
 * @param sealedSecret signs its callbacks. Empty for the cluster's secret, and {@link #DISTRUSTED} for none
 * @param keyTtlMs 0 for the node's own
 * @param isProfileGiven an operator gave it. One that is added without is stored with the standard profile, which release 0.6 then goes by
 */
public record GatewayEntry(
        int place,
        String name,
        State state,
        String url,
        String sealedKey,
        String sealedSecret,
        long keyTtlMs,
        @Nullable GatewayProfile profile,
        boolean isProfileGiven,
        Rates rates) {
    public static final String PREFIX = "gateway/";
    static final SettingFamily<GatewayEntry> BY_PLACE =
            new SettingFamily<>(PREFIX, (place, text) -> parse(Integer.parseInt(place), text), GatewayEntry::text);
    public static final String DISTRUSTED = "?";

    /** It only says what new work is taken. A call that is committed goes out in any state. */
    public enum State {
        ACTIVE,
        /** It gets no new order. */
        DRAINING,
        /** It gets no refund or payout either. */
        RETIRED,
        /** It is retired, and its account is gone. So neither a restore nor a restart waits for it. */
        CLOSED
    }

    /** The requests a second that it is declared to take from the whole cluster. 0 declares none. */
    public record Rates(int all, int refunds, int payouts) {
        public static final Rates NONE = new Rates(0, 0, 0);
    }

    /** One of {@code --gateway} that nobody has said anything else of. */
    public static GatewayEntry ofFlag(int place) {
        return new GatewayEntry(place, usualName(place), State.ACTIVE, "", "", "", 0, null, false, Rates.NONE);
    }

    static String usualName(int place) {
        return "gateway-" + (place + 1);
    }

    public boolean hasUsualName() {
        return name.equals(usualName(place));
    }

    public GatewayNumber number() {
        return GatewayNumber.of(place + 1);
    }

    public boolean isRetired() {
        return state == State.RETIRED || state == State.CLOSED;
    }

    public GatewayEntry withKey(String sealed) {
        return new GatewayEntry(
                place, name, state, url, sealed, sealedSecret, keyTtlMs, profile, isProfileGiven, rates);
    }

    public GatewayEntry in(State other) {
        return new GatewayEntry(
                place, name, other, url, sealedKey, sealedSecret, keyTtlMs, profile, isProfileGiven, rates);
    }

    /** For a restored cluster, since its secret may have leaked and been replaced after the backup. */
    public GatewayEntry distrusted() {
        return new GatewayEntry(
                place, name, state, url, sealedKey, DISTRUSTED, keyTtlMs, profile, isProfileGiven, rates);
    }

    /** The most that its entry lets a node assume, or null if it sets no limit. Release 0.6 didn't record whether one was given. */
    @Nullable
    GatewayProfile operatorsProfile(int founded) {
        return isProfileGiven || place < founded || !GatewayProfile.STANDARD.equals(profile) ? profile : null;
    }

    /** Whether a request goes to the same address, with the same key. */
    public boolean isReachedLike(GatewayEntry other) {
        return url.equals(other.url) && sealedKey.equals(other.sealedKey);
    }

    public Map<String, String> asSetting() {
        return BY_PLACE.at(place).to(this);
    }

    private String text() {
        byte[] value = Json.object(json -> {
            json.writeStringProperty("name", name)
                    .writeStringProperty("state", state.name())
                    .writeStringProperty("url", url)
                    .writeStringProperty("key", sealedKey)
                    .writeStringProperty("secret", sealedSecret)
                    .writeNumberProperty("key_ttl_ms", keyTtlMs)
                    .writeNumberProperty("rate", rates.all)
                    .writeNumberProperty("refund_rate", rates.refunds)
                    .writeNumberProperty("payout_rate", rates.payouts);
            if (profile != null) {
                profile.write("profile", json);
            }
            if (isProfileGiven) {
                json.writeBooleanProperty("profile_given", true);
            }
        });
        return new String(value, UTF_8);
    }

    private static GatewayEntry parse(int place, String setting) {
        JsonNode json = Json.MAPPER.readTree(setting);
        return new GatewayEntry(
                place,
                json.path("name").asString(),
                State.valueOf(json.path("state").asString()),
                json.path("url").asString(),
                json.path("key").asString(),
                json.path("secret").asString(),
                json.path("key_ttl_ms").asLong(),
                json.has("profile") ? GatewayProfile.of(json.path("profile")) : null,
                json.has("profile_given"),
                new Rates(
                        json.path("rate").asInt(),
                        json.path("refund_rate").asInt(0),
                        json.path("payout_rate").asInt(0)));
    }
}
