package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * The profile that one reactor goes by: only what both its node's own and the cluster's promise. A node that is given one
 * makes it the cluster's, once after each start. So a node whose flag was forgotten doesn't fall back to the standard
 * promises, a weaker profile holds everywhere as soon as one node has it, and a stronger one once all have.
 */
public final class ProfileInForce implements Supplier<GatewayProfile> {
    private static final String SETTING = "gateway-profile";
    private static final long OFFER_EVERY_MS = 250;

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
        String latest = reactor.view().placement().settings().get(SETTING);
        if (latest != null && !latest.equals(shared)) {
            shared = latest;
            GatewayProfile clusters = GatewayProfile.parse(latest.getBytes(UTF_8));
            inForce = own == null ? clusters : own.and(clusters);
        }
        return inForce;
    }

    /** Offers it until the cluster has taken it. */
    public static void share(Reactor reactor, GatewayProfile own) {
        Runnable later = () -> reactor.loop().schedule(OFFER_EVERY_MS, () -> share(reactor, own));
        if (!reactor.view().hasPlacement() || !reactor.view().placement().isFounded()) {
            later.run();
        } else if (!own.toJson().equals(reactor.view().placement().settings().get(SETTING))) {
            var command = new DirectoryCommand.Configure(reactor.loop().random().nextLong(), SETTING, own.toJson());
            reactor.router().write(Shard.DIRECTORY_ID, command, answer -> {
                if (!(answer instanceof Answer.Ok)) {
                    later.run();
                }
            });
        }
    }
}
