package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayProfile.Feature;
import pay.tessaly.engine.json.Json;

/**
 * The most that the nodes' {@code --gateway-profile} lets one node assume: only what both its own and the cluster's allow. So a node
 * whose flag was forgotten still goes by the weaker promises. {@link SharedTerm} says how the cluster's changes.
 *
 * @param own null if this node has no such flag
 */
public record ProfileInForce(@Nullable GatewayProfile own) {
    private static final Setting<GatewayProfile> PROMISES =
            Setting.of("gateway-profile", ProfileInForce::parse, GatewayProfile::toJson);
    private static final Setting<Set<Feature>> FEATURES =
            Setting.of("gateway-features", ProfileInForce::parseFeatures, ProfileInForce::format);

    /** Null if no node was given one. */
    @Nullable
    GatewayProfile in(Map<String, String> settings) {
        if (!PROMISES.isSetIn(settings)) {
            return own;
        }
        Set<Feature> offered = own == null ? Set.of() : own.features();
        GatewayProfile clusters =
                PROMISES.in(settings).with(FEATURES.findIn(settings).orElse(offered));
        return own == null ? clusters : own.and(clusters);
    }

    /** Plays the node's part in the cluster's profile from now on. */
    public static void share(Reactor reactor, String self, @Nullable GatewayProfile own) {
        if (own == null) {
            return;
        }
        new SharedTerm<>(PROMISES, own.with(Set.of()), GatewayProfile::and).keep(reactor, self);
        new SharedTerm<>(FEATURES, own.features(), GatewayProfile::common).keep(reactor, self);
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
