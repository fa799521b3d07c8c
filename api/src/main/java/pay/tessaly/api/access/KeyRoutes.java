package pay.tessaly.api.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.ApiKey;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.KeyLimits;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Scope;
import pay.tessaly.api.SettingsRead;
import pay.tessaly.api.Times;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Sha256;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;

/** Making, listing, revoking and reinstating keys. */
public final class KeyRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(KeyRoutes.class);
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int KEY_BYTES = 32;

    private static final String DAILY = "daily_amount";
    private static final String THRESHOLD = "approval_above";

    // Every node holds all keys, and the names of those that were dropped from the list.
    private static final int MAX_KEYS = 2000;
    private static final int MAX_RETIRED_NAMES = 20_000;

    public static final List<Route> ALL = List.of(
            new Route("POST", "/v1/keys", Route.Access.ADMIN, KeyRoutes::create),
            new Route("GET", "/v1/keys", Route.Access.ADMIN, new SettingsRead(KeyRoutes::list)),
            new Route("DELETE", "/v1/keys/{name}", Route.Access.ADMIN, KeyRoutes::revoke).judging("name"),
            new Route("POST", "/v1/keys/{name}/reinstate", Route.Access.ADMIN, KeyRoutes::reinstate).judging("name"));

    private KeyRoutes() {}

    private static void create(Exchange exchange) {
        exchange.key().limits().requireNone("make other keys");
        Fields body = exchange.body(Set.of("name", "scope", "expires_at", "max_amount", DAILY, THRESHOLD));
        String name = body.id("name");

        Scope scope = Scope.of(body.text("scope"));
        if (scope == null) {
            throw body.invalid(
                    "scope",
                    "must be checkout, support, finance, payouts, adjustments, read-only, export, metrics or admin");
        }
        exchange.requireLevel(scope.since());

        byte[] random = new byte[KEY_BYTES];
        RANDOM.nextBytes(random);
        String secret = "tpk_" + HexFormat.of().formatHex(random);
        String hash = HexFormat.of().formatHex(Sha256.newDigest().digest(secret.getBytes(UTF_8)));
        ApiKey key = new ApiKey(
                name,
                scope,
                hash,
                exchange.reactor().loop().wallMs(),
                ApiKey.State.LIVE,
                limits(exchange, body, scope));
        new DirectoryWrites(exchange, name).revise(ApiKey.prefixOf(name), placement -> add(key, placement), () -> {
            // Another copy of this request may have made the key, with a secret that only its answer had.
            if (!key.setting().isSetIn(exchange.placement())) {
                throw nameTaken();
            }
            LOG.info("the key {} made the {} key {}", exchange.keyName(), scope.label(), name);
            exchange.json(200, json -> show(key, json.writeStringProperty("key", secret)));
        });
    }

    private static KeyLimits limits(Exchange exchange, Fields body, Scope scope) {
        long expiresAtMs =
                body.has("expires_at") ? Times.startMs("expires_at", body.text("expires_at")) : KeyLimits.NEVER;
        if (expiresAtMs <= exchange.reactor().loop().wallMs()) {
            throw body.invalid("expires_at", "must be in the future");
        }
        var limits =
                new KeyLimits(expiresAtMs, amounts(body, "max_amount"), amounts(body, DAILY), amounts(body, THRESHOLD));
        if (!limits.dailyAmounts().keySet().containsAll(limits.thresholds().keySet())) {
            throw body.invalid(
                    DAILY, "must have each currency of " + THRESHOLD + ", or many small requests could move any sum");
        }
        if (limits.hasAllowance() && !scope.takesAllowance()) {
            throw body.invalid(DAILY, "is only for the scopes checkout, support, finance, payouts and adjustments");
        }
        if (limits.hasAllowance()) {
            exchange.requireLevel(scope == Scope.CHECKOUT ? FeatureLevel.V0_8 : FeatureLevel.V0_7);
        }
        return limits;
    }

    private static SortedMap<String, Long> amounts(Fields body, String field) {
        SortedMap<String, Long> byCurrency = body.amountsByCurrency(field, Long.MAX_VALUE);
        if (byCurrency.isEmpty() && body.has(field)) {
            throw body.invalid(field, "must name one or more currencies");
        }
        return byCurrency;
    }

    /** In a full list, the oldest retired key makes room. An earlier release would let its name be used again. */
    private static Map<String, String> add(ApiKey key, Placement placement) {
        if (key.name().equals(ApiKey.ROOT.name())
                || isRevoked(key.name(), placement)
                || !placement.settingsUnder(ApiKey.prefixOf(key.name())).isEmpty()) {
            throw nameTaken();
        }
        Map<String, String> changes = new TreeMap<>(key.setting().to(key));
        List<ApiKey> all = ApiKey.all(placement);
        if (all.size() >= MAX_KEYS) {
            if (ApiKey.countRevoked(placement) >= MAX_RETIRED_NAMES) {
                throw Problem.conflict(
                        "too_many_keys", "a cluster remembers at most " + MAX_RETIRED_NAMES + " retired keys");
            }
            changes.putAll(all.stream()
                    .filter(each -> each.isRetired(key.createdAtMs())
                            && placement.featureLevel().atLeast(FeatureLevel.V0_7))
                    .min(Comparator.comparingLong(ApiKey::createdAtMs))
                    .orElseThrow(() ->
                            Problem.conflict("too_many_keys", "a cluster has at most " + MAX_KEYS + " keys that work"))
                    .forgetting());
        }
        return changes;
    }

    private static boolean isRevoked(String name, Placement placement) {
        return ApiKey.revocation(name).in(placement);
    }

    private static Problem nameTaken() {
        return new Problem(
                409,
                "name_taken",
                "a key has or had this name; choose another. If its secret never reached you, revoke it too");
    }

    private static void list(Exchange exchange) {
        exchange.json(200, json -> Json.objects(json, "keys", keys(exchange), key -> show(key, json)));
    }

    private static void revoke(Exchange exchange) {
        String name = exchange.id(3, "name");
        if (name.equals(ApiKey.ROOT.name())) {
            throw Problem.invalid("name", "is TPAY_ADMIN_KEY; restart the nodes with another to replace it");
        }
        if (CardCheck.isSuspect(name)) {
            var _ = find(exchange, name);
        }
        // Only the directory can say that there is no such key: another node may just have made it.
        String prefix = ApiKey.prefixOf(name);
        Function<Placement, Map<String, String>> revocation =
                placement -> placement.settingsUnder(prefix).isEmpty()
                        ? Map.of()
                        : ApiKey.revocation(name).to(true);
        new DirectoryWrites(exchange).revise(prefix, revocation, () -> {
            if (!isRevoked(name, exchange.placement())) {
                throw Problem.notFound("no key had this name when the call was first made");
            }
            LOG.info("the key {} revoked the key {}", exchange.keyName(), name);
            exchange.onceOldSettingsExpire(() -> exchange.json(
                    200, json -> json.writeStringProperty("name", name).writeBooleanProperty("revoked", true)));
        });
    }

    private static void reinstate(Exchange exchange) {
        String name = exchange.id(3, "name");
        if (isRevoked(name, exchange.placement())) {
            throw new Problem(409, "key_revoked", "a revocation is final; make a new key");
        }
        var _ = find(exchange, name);
        new DirectoryWrites(exchange).remove(ApiKey.suspension(name), () -> {
            LOG.info("the key {} reinstated the key {}", exchange.keyName(), name);
            ApiKey key = find(exchange, name);
            exchange.json(200, json -> show(key, json));
        });
    }

    private static ApiKey find(Exchange exchange, String name) {
        return keys(exchange).stream()
                .filter(key -> key.name().equals(name))
                .findFirst()
                .orElseThrow(() -> Problem.notFound("no key has this name"));
    }

    private static List<ApiKey> keys(Exchange exchange) {
        return ApiKey.all(exchange.placement());
    }

    private static void show(ApiKey key, JsonBuffer json) {
        json.writeStringProperty("name", key.name())
                .writeStringProperty("scope", key.scope().label())
                .writeStringProperty("created_at", Json.time(key.createdAtMs()))
                .writeBooleanProperty("revoked", key.state() == ApiKey.State.REVOKED)
                .writeBooleanProperty("suspended", key.state() == ApiKey.State.SUSPENDED);
        KeyLimits limits = key.limits();
        Json.optional(
                json, "expires_at", limits.expiresAtMs() == KeyLimits.NEVER ? "" : Json.time(limits.expiresAtMs()));
        show("max_amount", limits.maxAmounts(), json);
        show(DAILY, limits.dailyAmounts(), json);
        show(THRESHOLD, limits.thresholds(), json);
    }

    private static void show(String field, Map<String, Long> amounts, JsonBuffer json) {
        if (!amounts.isEmpty()) {
            json.writeObjectPropertyStart(field);
            amounts.forEach(json::writeNumberProperty);
            json.writeEndObject();
        }
    }
}
