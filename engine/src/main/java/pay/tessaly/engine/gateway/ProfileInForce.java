package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * The profile that one reactor goes by: only what both its node's own and the cluster's promise. So a node whose flag was
 * forgotten doesn't fall back to the standard promises. {@link SharedTerm} says how the cluster's changes.
 */
public final class ProfileInForce implements Supplier<GatewayProfile> {
    private static final String SETTING = "gateway-profile";

    private final Reactor reactor;
    private final @Nullable GatewayProfile own;
    private @Nullable String shared;
    private GatewayProfile inForce;

    public ProfileInForce(Reactor reactor, @Nullable GatewayProfile own) {
        this.reactor = reactor;
        this.own = own;
        inForce = Objects.requireNonNullElse(own, GatewayProfile.STANDARD);
    }

    @Override
    public GatewayProfile get() {
        String latest = reactor.view().newest().settings().get(SETTING);
        if (latest != null && !latest.equals(shared)) {
            shared = latest;
            GatewayProfile clusters = parse(latest);
            inForce = own == null ? clusters : own.and(clusters);
        }
        return inForce;
    }

    /** Plays the node's part in the cluster's profile from now on. */
    public static void share(Reactor reactor, String self, GatewayProfile own) {
        new SharedTerm<>(SETTING, own, ProfileInForce::parse, GatewayProfile::toJson, GatewayProfile::and)
                .keep(reactor, self);
    }

    private static GatewayProfile parse(String json) {
        return GatewayProfile.parse(json.getBytes(UTF_8));
    }
}
