package pay.tessaly.engine.gateway;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.http.HttpClient;
import pay.tessaly.money.saga.OperationRef;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * All that is assumed of a gateway. Each adapter states one, and an operator may weaken it.
 *
 * @param heldUpMs a request may still run this long after it was sent
 * @param searchLagMs an operation shows in a search at most this long after it was made
 * @param listsCaptures a read of an authorization shows its captures, with no lag
 * @param promisesBounds the two times are promises, and a key that has stored an error never makes an operation later.
 *     Without that no wait proves anything: only a call that is {@linkplain KeyBounds#isHarmlessTwice harmless twice} gets a second key
 * @param features what it offers beyond the protocol's least
 * @param oneCapture a hold can be captured only once, which frees the rest. Only the gateway itself states this
 */
public record GatewayProfile(
        long heldUpMs,
        long searchLagMs,
        boolean listsCaptures,
        boolean promisesBounds,
        Set<Feature> features,
        boolean oneCapture) {
    /** Each is a field of the profile that may be left out, and is then false. */
    public enum Feature {
        /** It serves {@link Gateway#closeKey}, so no proof needs a search, a wait or a key's lifetime. */
        CLOSES_KEYS
    }

    /** The usual promises, on which the minute for a checkout rests. */
    public static final GatewayProfile STANDARD = new GatewayProfile(30_000, 2000, true, true);

    /** Longer times would outlast the watch for a spare hold. Such a gateway promises no bounds. */
    private static final long MAX_BOUND_MS = 300_000;

    static final String ONE_CAPTURE = "one_capture";

    private static final Set<String> FIELDS =
            Set.of("held_up_ms", "search_lag_ms", "lists_captures", "promises_bounds");

    /** A proof that only the search can give outwaits this much lag, even if the gateway promises less. */
    static final long TOLERATED_SEARCH_LAG_MS = 30_000;

    /** Whatever it promises, money moves once if it keeps keys for only this long, and holds no request up. */
    static final long TOLERATED_KEY_TTL_MS = 20_000;

    public GatewayProfile(
            long heldUpMs, long searchLagMs, boolean listsCaptures, boolean promisesBounds, Set<Feature> features) {
        this(heldUpMs, searchLagMs, listsCaptures, promisesBounds, features, false);
    }

    public GatewayProfile(long heldUpMs, long searchLagMs, boolean listsCaptures, boolean promisesBounds) {
        this(heldUpMs, searchLagMs, listsCaptures, promisesBounds, Set.of());
    }

    /**
     * Only features have a default, since another field that was left out by mistake would be a promise.
     *
     * @throws IllegalArgumentException saying what is wrong
     */
    public static GatewayProfile parse(byte[] json) {
        try {
            return of(Json.MAPPER.readTree(json));
        } catch (JacksonException malformed) {
            throw new IllegalArgumentException("it is not valid JSON: " + malformed.getOriginalMessage(), malformed);
        }
    }

    /** Like {@link #parse}. */
    public static GatewayProfile of(JsonNode fields) {
        List<String> optional = Stream.of(Feature.values()).map(Json::name).toList();
        Set<String> others = new TreeSet<>(fields.propertyNames());
        optional.forEach(others::remove);
        // Files and settings of release 0.6 may have it. Every gateway now promises that.
        others.remove("failure_rows");
        if (!others.equals(FIELDS)) {
            throw new IllegalArgumentException("it must have the fields %s, may have %s, and has %s"
                    .formatted(new TreeSet<>(FIELDS), optional, fields.propertyNames()));
        }
        return in(fields);
    }

    /** Passes over the fields that aren't a profile's. */
    static GatewayProfile in(JsonNode fields) {
        return new GatewayProfile(
                time(fields, "held_up_ms"),
                time(fields, "search_lag_ms"),
                flag(fields, "lists_captures"),
                flag(fields, "promises_bounds"),
                featuresWith(name -> fields.has(name) && flag(fields, name)),
                fields.has(ONE_CAPTURE) && flag(fields, ONE_CAPTURE));
    }

    /** Those whose names pass the test. */
    static Set<Feature> featuresWith(Predicate<String> name) {
        return Stream.of(Feature.values())
                .filter(feature -> name.test(Json.name(feature)))
                .collect(Collectors.toUnmodifiableSet());
    }

    private static long time(JsonNode fields, String name) {
        JsonNode value = fields.path(name);
        if (!value.isInt() || value.intValue() < 0 || value.intValue() > MAX_BOUND_MS) {
            throw new IllegalArgumentException(name + " must be a whole number from 0 to " + MAX_BOUND_MS);
        }
        return value.intValue();
    }

    private static boolean flag(JsonNode fields, String name) {
        if (!fields.path(name).isBoolean()) {
            throw new IllegalArgumentException(name + " must be true or false");
        }
        return fields.path(name).booleanValue();
    }

    public boolean has(Feature feature) {
        return features.contains(feature);
    }

    public GatewayProfile with(Set<Feature> offered) {
        return new GatewayProfile(heldUpMs, searchLagMs, listsCaptures, promisesBounds, offered, oneCapture);
    }

    public GatewayProfile withOneCapture() {
        return new GatewayProfile(heldUpMs, searchLagMs, listsCaptures, promisesBounds, features, true);
    }

    /** Without its features, which release 0.4 would refuse. */
    String toJson() {
        return "{\"held_up_ms\": %s, \"search_lag_ms\": %s, \"lists_captures\": %s, \"promises_bounds\": %s}"
                .formatted(heldUpMs, searchLagMs, listsCaptures, promisesBounds);
    }

    /** As {@link #of} reads it. */
    public void write(String name, JsonBuffer json) {
        json.writeObjectPropertyStart(name)
                .writeNumberProperty("held_up_ms", heldUpMs)
                .writeNumberProperty("search_lag_ms", searchLagMs)
                .writeBooleanProperty("lists_captures", listsCaptures)
                .writeBooleanProperty("promises_bounds", promisesBounds);
        Stream.of(Feature.values()).forEach(feature -> json.writeBooleanProperty(Json.name(feature), has(feature)));
        json.writeEndObject();
    }

    /** Only what both promise. */
    public GatewayProfile and(GatewayProfile other) {
        return new GatewayProfile(
                Math.max(heldUpMs, other.heldUpMs),
                Math.max(searchLagMs, other.searchLagMs),
                listsCaptures && other.listsCaptures,
                promisesBounds && other.promisesBounds,
                common(features, other.features),
                oneCapture || other.oneCapture);
    }

    static Set<Feature> common(Set<Feature> some, Set<Feature> others) {
        return others.containsAll(some)
                ? some
                : some.stream().filter(others::contains).collect(Collectors.toUnmodifiableSet());
    }

    /** Whether it can ever be known that a copy which may have run has made nothing. */
    boolean canProveAbsence() {
        return promisesBounds || has(Feature.CLOSES_KEYS);
    }

    GatewayProfile withoutListedCaptures() {
        return new GatewayProfile(heldUpMs, searchLagMs, false, promisesBounds, features, oneCapture);
    }

    /** How much longer than with the standard profile it takes until a search shows all that was sent. */
    public long extraWaitMs() {
        return Math.max(0, untilVisibleMs() - STANDARD.untilVisibleMs());
    }

    /** With a shorter lifetime, a key could be forgotten while a request under it is still held up. */
    public long leastKeyTtlMs() {
        return GatewayScheduler.MIN_KEY_TTL_MS + extraWaitMs();
    }

    /** From deciding to send a request until it can no longer run. */
    public long inFlightMs() {
        return HttpClient.UNWRITTEN_MS_MAX + heldUpMs + 1000;
    }

    /** From deciding to send a request until a search is sure to show whatever it made. */
    public long untilVisibleMs() {
        return inFlightMs() + searchLagMs;
    }

    /**
     * For this long after an empty search, a request arrives before any key that the search missed is forgotten. It is
     * at most half a key's life, since over hours two clocks drift further apart than any fixed slack.
     */
    long replayWindowMs(long keyTtlMs) {
        return Math.min(keyTtlMs / 2, keyTtlMs - untilVisibleMs());
    }

    /** How long a search for something that moves money is given to catch up. */
    long searchMarginMs(OperationRef.Kind kind) {
        return needsSearch(kind) ? Math.max(searchLagMs, TOLERATED_SEARCH_LAG_MS) : 0;
    }

    /** Whether nothing but the search stands between a capture in doubt and a second one. */
    public boolean canCaptureTwice() {
        return !listsCaptures && !oneCapture && !has(Feature.CLOSES_KEYS);
    }

    /**
     * Whether nothing at the gateway would stop or show a second operation.
     *
     * @param fitsTwice see {@link LongProofs#fitsTwice}
     */
    boolean canPayTwice(OperationRef.Kind kind, boolean fitsTwice) {
        return kind == OperationRef.Kind.CAPTURE ? canCaptureTwice() : fitsTwice;
    }

    /** Whether only the search, which lags, can show this kind of operation. */
    boolean needsSearch(OperationRef.Kind kind) {
        return kind != OperationRef.Kind.CAPTURE || !listsCaptures;
    }
}
