package pay.tessaly.api.gateways;

import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.BySettings;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.StatedProfile;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.http.WebUrls;

/** What one request says of a gateway. A field that it leaves out stays as it is. */
final class GatewayEdit {
    private static final Set<String> FIELDS = Set.of(
            "url",
            "key",
            "webhook_secret",
            "state",
            "key_ttl_s",
            "profile",
            "rate",
            "refund_rate",
            "payout_rate",
            "rename");
    private static final int MAX_CHARS = 2000;
    private static final long USUAL_KEY_TTL_S = 24 * 3600;
    private static final long MAX_KEY_TTL_S = StatedProfile.MAX_KEY_TTL_MS / 1000;
    private static final int MAX_RATE = StatedProfile.MAX_RATE;

    private final String name;
    private final Fields body;
    private final byte[] json;
    private final GatewayLinks links;
    private final @Nullable URI url;
    private final @Nullable String key;
    private final boolean mayRename;

    GatewayEdit(Exchange exchange, GatewayLinks links) {
        this.links = links;
        name = exchange.id(3, "name");
        if (GatewayRoster.of(exchange.placement()).named(name) == null) {
            new CardCheck(exchange).newlyChecked("name", name);
        }
        body = exchange.body(FIELDS);
        json = exchange.request().body();
        mayRename = !body.has("rename") || body.flag("rename");
        url = body.has("url") ? url(body, links.flags().allowsPlainText()) : null;
        key = body.has("key") ? body.text("key").strip() : null;
        if (key != null && !(key.length() <= MAX_CHARS && key.matches("[ -~]+"))) {
            throw body.invalid(
                    "key", "goes into a header, and so must be 1 to " + MAX_CHARS + " printable ASCII characters");
        }
    }

    private static URI url(Fields body, boolean allowsPlainText) {
        URI url;
        try {
            url = WebUrls.parseBase(body.text("url").strip());
        } catch (IllegalArgumentException wrong) {
            throw body.invalid("url", String.valueOf(wrong.getMessage()));
        }
        if (url.toString().length() > MAX_CHARS) {
            throw body.invalid("url", "must be at most " + MAX_CHARS + " characters");
        }
        if (url.getScheme().equals("http") && !allowsPlainText && !isLoopback(WebUrls.hostOf(url))) {
            throw body.invalid(
                    "url", "would carry plain text over the network; use https, or start the nodes with --insecure");
        }
        return url;
    }

    /** It asks no name server, which would hold the reactor up. */
    private static boolean isLoopback(String host) {
        try {
            return host.equalsIgnoreCase("localhost")
                    || InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Null for a new gateway. A new name with the address and key of one of {@code --gateway} becomes that one's name. */
    @Nullable
    GatewayEntry subjectIn(GatewayRoster roster) {
        GatewayEntry named = roster.named(name);
        if (named != null) {
            return named;
        }
        return roster.all().stream()
                .limit(roster.founded())
                .filter(entry ->
                        entry.hasUsualName() && hasUrlOf(entry) && key != null && key.equals(links.keyOf(entry)))
                .findFirst()
                .orElse(null);
    }

    private boolean hasUrlOf(GatewayEntry entry) {
        return url != null && GatewayLinks.isSame(url, links.urlOf(entry));
    }

    GatewayEntry appliedTo(GatewayRoster roster) {
        GatewayEntry known = subjectIn(roster);
        if (known != null && !known.name().equals(name) && !mayRename) {
            throw Problem.conflict(
                    "gateway_exists", "the gateway " + known.name() + " has this address and key already");
        }
        GatewayEntry before = known == null ? blank(roster) : known;
        GatewayProfile profile = body.has("profile") ? profile() : before.profile();
        long keyTtlMs = 1000 * body.whole("key_ttl_s", 1, MAX_KEY_TTL_S, before.keyTtlMs() / 1000);
        long leastMs =
                Objects.requireNonNullElse(profile, GatewayProfile.STANDARD).leastKeyTtlMs();
        if (keyTtlMs > 0 && keyTtlMs < leastMs) {
            throw body.invalid(
                    "key_ttl_s",
                    "must be at least " + Math.ceilDiv(leastMs, 1000) + ", since a request can be held up");
        }
        return new GatewayEntry(
                before.place(),
                before.hasUsualName() ? name : before.name(),
                body.has("state") ? state() : before.state(),
                url == null || (known != null && hasUrlOf(known)) ? before.url() : url.toString(),
                sealed(key, before.sealedKey()),
                sealed(body.has("webhook_secret") ? secret() : null, before.sealedSecret()),
                keyTtlMs,
                profile,
                body.has("profile") || before.isProfileGiven(),
                new GatewayEntry.Rates(
                        (int) body.whole("rate", 0, MAX_RATE, before.rates().all()),
                        (int) body.whole(
                                "refund_rate", 0, MAX_RATE, before.rates().refunds()),
                        (int) body.whole(
                                "payout_rate", 0, MAX_RATE, before.rates().payouts())));
    }

    private GatewayEntry blank(GatewayRoster roster) {
        for (String field : List.of("url", "key", "webhook_secret")) {
            if (!body.has(field)) {
                throw new BySettings(body.invalid(field, "is missing, and no gateway has this name yet"));
            }
        }
        if (roster.count() >= GatewayRoster.MAX_GATEWAYS) {
            throw new Problem(
                    409,
                    "too_many_gateways",
                    "a cluster has " + GatewayRoster.MAX_GATEWAYS + " gateways at most, retired ones included");
        }
        return new GatewayEntry(
                roster.count(),
                name,
                GatewayEntry.State.ACTIVE,
                "",
                "",
                "",
                1000 * USUAL_KEY_TTL_S,
                GatewayProfile.STANDARD,
                false,
                GatewayEntry.Rates.NONE);
    }

    /** A repeat changes nothing. */
    private String sealed(@Nullable String secret, String before) {
        boolean wasSealed = !before.isEmpty() && !before.equals(GatewayEntry.DISTRUSTED);
        return secret == null || (wasSealed && secret.equals(links.seal().open(before)))
                ? before
                : links.seal().close(secret);
    }

    private String secret() {
        String secret = body.text("webhook_secret").strip();
        try {
            if (secret.length() <= MAX_CHARS) {
                return new WebhookSecret(secret).written();
            }
        } catch (IllegalArgumentException _) {
            // Answered below.
        }
        throw body.invalid(
                "webhook_secret", "must be whsec_ and then its bytes in base64, " + MAX_CHARS + " characters at most");
    }

    private GatewayEntry.State state() {
        String given = body.text("state");
        return Stream.of(GatewayEntry.State.values())
                .filter(state -> Json.name(state).equals(given))
                .findFirst()
                .orElseThrow(() -> body.invalid(
                        "state", "must be active, draining or retired, or closed once its account is gone"));
    }

    private GatewayProfile profile() {
        try {
            return GatewayProfile.of(Json.MAPPER.readTree(json).path("profile"));
        } catch (IllegalArgumentException wrong) {
            throw body.invalid("profile", "is wrong: " + wrong.getMessage());
        }
    }
}
