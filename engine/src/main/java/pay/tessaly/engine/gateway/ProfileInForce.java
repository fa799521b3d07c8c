package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayProfile.Feature;
import pay.tessaly.engine.json.Json;

/**
 * The profile that one reactor goes by: only what both its node's own and the cluster's promise. So a node whose flag was
 * forgotten doesn't fall back to the standard promises. {@link SharedTerm} says how the cluster's changes.
 */
public final class ProfileInForce implements Supplier<GatewayProfile> {
    private static final Logger LOG = LoggerFactory.getLogger(ProfileInForce.class);
    private static final String SETTING = "gateway-profile";
    private static final String FEATURES = "gateway-features";

    /** By then a new cluster has stored the profile of any founder that has one. */
    private static final long WARN_AFTER_MS = 10_000;

    private final Reactor reactor;
    private final @Nullable GatewayProfile own;
    private @Nullable String shared;
    private @Nullable String sharedFeatures;
    private GatewayProfile inForce;

    public ProfileInForce(Reactor reactor, @Nullable GatewayProfile own) {
        this.reactor = reactor;
        this.own = own;
        inForce = Objects.requireNonNullElse(own, GatewayProfile.STANDARD);
    }

    @Override
    public GatewayProfile get() {
        Map<String, String> settings = reactor.view().newest().settings();
        String latest = settings.get(SETTING);
        String features = settings.get(FEATURES);
        if (latest != null && !(latest.equals(shared) && Objects.equals(features, sharedFeatures))) {
            shared = latest;
            sharedFeatures = features;
            Set<Feature> offered = own == null ? Set.of() : own.features();
            GatewayProfile clusters = parse(latest).with(features == null ? offered : parseFeatures(features));
            inForce = own == null ? clusters : own.and(clusters);
        }
        return inForce;
    }

    /** Whether any node was given one. */
    boolean isDeclared() {
        return own != null || reactor.view().newest().settings().containsKey(SETTING);
    }

    /** Plays the node's part in the cluster's profile from now on. */
    public static void share(Reactor reactor, String self, @Nullable GatewayProfile own) {
        if (own == null) {
            warnIfUndeclared(reactor, false);
            return;
        }
        new SharedTerm<>(
                        SETTING, own.with(Set.of()), ProfileInForce::parse, GatewayProfile::toJson, GatewayProfile::and)
                .keep(reactor, self);
        new SharedTerm<>(
                        FEATURES,
                        own.features(),
                        ProfileInForce::parseFeatures,
                        ProfileInForce::format,
                        GatewayProfile::common)
                .keep(reactor, self);
    }

    private static void warnIfUndeclared(Reactor reactor, boolean wasFounded) {
        View view = reactor.view();
        boolean founded = view.hasPlacement() && view.placement().isFounded();
        if (!wasFounded) {
            reactor.loop().schedule(WARN_AFTER_MS, () -> warnIfUndeclared(reactor, founded));
        } else if (!view.newest().settings().containsKey(SETTING)) {
            LOG.warn(
                    "no node was given --gateway-profile, so nobody has confirmed the times that are assumed of the adapter: {}."
                            + " If it closes no keys and breaks two of its bounds at once, money can move twice; see docs/guides/adapters.md",
                    GatewayProfile.STANDARD.toJson());
        }
    }

    private static String format(Set<Feature> features) {
        return features.stream().sorted().map(Json::name).collect(Collectors.joining(",", "[", "]"));
    }

    /** A later release's are left out. */
    private static Set<Feature> parseFeatures(String list) {
        return GatewayProfile.featuresWith(List.of(list.split("\\W"))::contains);
    }

    private static GatewayProfile parse(String json) {
        return GatewayProfile.parse(json.getBytes(UTF_8));
    }
}
