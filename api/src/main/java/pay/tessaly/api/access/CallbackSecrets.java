package pay.tessaly.api.access;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.money.saga.GatewaySet;

/**
 * The secrets that callbacks may be signed with. A gateway may have its own. The others share the cluster's: the current one and, for a while,
 * the one before.
 */
public final class CallbackSecrets {
    private static final Logger LOG = LoggerFactory.getLogger(CallbackSecrets.class);
    private static final long USUAL_OVERLAP_S = 24 * 3600;
    private static final long MAX_OVERLAP_S = 30 * USUAL_OVERLAP_S;

    /** In place of a sealed secret: {@code TPAY_WEBHOOK_SECRET}. */
    private static final String CONFIGURED = "-";

    /** In place of a sealed secret: one that signs nothing. */
    private static final String NONE = GatewayEntry.DISTRUSTED;

    /** The cluster's two secrets, each sealed. */
    private record Sealed(String current, String previous, long previousUntilMs) {
        static Sealed parse(String text) {
            String[] words = text.split(" ", -1);
            return new Sealed(words[0], words[1], Long.parseLong(words[2]));
        }

        String text() {
            return current + ' ' + previous + ' ' + previousUntilMs;
        }
    }

    private static final Sealed NEVER_ROTATED = new Sealed(CONFIGURED, CONFIGURED, 0);
    private static final Setting<Sealed> SETTING =
            Setting.of("webhook-secret", Sealed::parse, Sealed::text).withDefault(NEVER_ROTATED);
    private static final Function<Placement, Sealed> READER = SETTING::in;

    /** For a restored cluster, whose secret may have leaked and been replaced since. It polls until it is given one. */
    public static final Map<String, String> DISTRUSTED = SETTING.to(new Sealed(NONE, NONE, 0));

    private record Opened(
            Sealed sealed,
            @Nullable WebhookSecret current,
            @Nullable WebhookSecret previous) {}

    private final WebhookSecret configured;
    private final Seal seal;
    private volatile Opened opened;

    /** By place. */
    private final Map<Integer, Opened> ofGateways = new ConcurrentHashMap<>();

    public CallbackSecrets(WebhookSecret configured, Seal seal) {
        this.configured = configured;
        this.seal = seal;
        opened = new Opened(NEVER_ROTATED, configured, configured);
    }

    /** The gateways that may have sent the request. If any may, that is {@link GatewaySet#ALL}. */
    public GatewaySet signersOf(Exchange exchange) {
        boolean hasClusters = hasClustersSignature(exchange);
        long wallMs = exchange.reactor().loop().wallMs();
        GatewaySet signers = GatewaySet.NONE;
        boolean isAny = true;
        for (GatewayEntry entry : GatewayRoster.of(
                        requireNonNull(exchange.reactor().view().settings().newest()))
                .all()) {
            boolean hasSigned =
                    entry.sealedSecret().isEmpty() ? hasClusters : hasSigned(secretOf(entry), exchange, wallMs);
            signers = hasSigned ? signers.with(entry.place()) : signers;
            isAny &= hasSigned;
        }
        return isAny ? GatewaySet.ALL : signers;
    }

    private @Nullable WebhookSecret secretOf(GatewayEntry entry) {
        Opened known = ofGateways.get(entry.place());
        if (known == null || !known.sealed.current.equals(entry.sealedSecret())) {
            known = open(new Sealed(entry.sealedSecret(), NONE, 0));
            ofGateways.put(entry.place(), known);
        }
        return known.current;
    }

    private boolean hasClustersSignature(Exchange exchange) {
        Sealed sealed = newest(exchange);
        Opened now = opened;
        if (!now.sealed.equals(sealed)) {
            now = open(sealed);
            opened = now;
        }
        long wallMs = exchange.reactor().loop().wallMs();
        return hasSigned(now.current, exchange, wallMs)
                || (wallMs < sealed.previousUntilMs && hasSigned(now.previous, exchange, wallMs));
    }

    private static boolean hasSigned(@Nullable WebhookSecret secret, Exchange exchange, long wallMs) {
        return secret != null && secret.hasSigned(exchange.request(), wallMs);
    }

    private Opened open(Sealed sealed) {
        return new Opened(sealed, open(sealed.current), open(sealed.previous));
    }

    private @Nullable WebhookSecret open(String sealed) {
        if (sealed.equals(NONE)) {
            return null;
        }
        if (sealed.equals(CONFIGURED)) {
            return configured;
        }
        String written = seal.open(sealed);
        if (written == null) {
            // TPAY_WEBHOOK_SECRET can't stand in: it may be the very secret that the rotation retired.
            LOG.warn(
                    "a webhook secret was saved under another TPAY_CLUSTER_SECRET, so callbacks that are signed with it"
                            + " are refused; run `tpay rotate-webhook-secret` with the gateway's present one");
            return null;
        }
        return new WebhookSecret(written);
    }

    public Route route() {
        return new Route("PUT", "/v1/gateway/webhook-secret", Route.Access.ADMIN, this::rotate).judging("secret");
    }

    /**
     * Giving the current secret again only changes the overlap, so a retry can't push the previous one out. Nor can it
     * bring that one back once its overlap has ended.
     */
    private void rotate(Exchange exchange) {
        Fields body = exchange.body(Set.of("secret", "overlap_s"));
        String secret = body.text("secret");
        try {
            var _ = new WebhookSecret(secret);
        } catch (IllegalArgumentException _) {
            throw body.invalid("secret", "must be whsec_ and then its bytes in base64");
        }
        long wallMs = exchange.reactor().loop().wallMs();
        long untilMs = wallMs + 1000 * body.whole("overlap_s", 0, MAX_OVERLAP_S, USUAL_OVERLAP_S);
        requireCurrentSettings(exchange);
        Function<Placement, Map<String, String>> rotated = placement -> {
            String previous = untilMs == wallMs ? NONE : previous(SETTING.in(placement), secret, wallMs);
            return SETTING.to(new Sealed(seal.close(secret), previous, previous.equals(NONE) ? wallMs : untilMs));
        };
        new DirectoryWrites(exchange).revise(SETTING.name(), rotated, () -> {
            LOG.info("the key {} rotated the webhook secret", exchange.keyName());
            Sealed saved = SETTING.in(exchange.placement());
            Runnable answer = () -> exchange.json(
                    200, json -> json.writeStringProperty("previous_valid_until", Json.time(saved.previousUntilMs)));
            // A secret that now overlaps may have pushed an older one out.
            if (untilMs == wallMs || !saved.previous.equals(NONE)) {
                exchange.onceOldSettingsExpire(answer);
            } else {
                exchange.onceOldSettingsCannotLast(answer);
            }
        });
    }

    /** The sealed secret that overlaps with a new one. */
    private String previous(Sealed before, String secret, long wallMs) {
        if (before.current.equals(CONFIGURED)) {
            // The variable may be given the new secret while the old one still overlaps.
            return seal.close(configured.written());
        }
        if (before.current.equals(NONE)) {
            return NONE;
        }
        String current = seal.open(before.current);
        if (secret.equals(current)) {
            return wallMs < before.previousUntilMs ? before.previous : NONE;
        }
        return current == null ? NONE : before.current;
    }

    private static Sealed newest(Exchange exchange) {
        requireCurrentSettings(exchange);
        return requireNonNull(exchange.reactor().view().settings().newest()).derive(READER);
    }

    private static void requireCurrentSettings(Exchange exchange) {
        if (!exchange.hasCurrentSettings()) {
            throw Problem.unavailable("this node is out of touch with the cluster, so its webhook secret may be old");
        }
    }
}
