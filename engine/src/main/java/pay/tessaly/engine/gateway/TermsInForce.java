package pay.tessaly.engine.gateway;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.statemachine.Reactor;

/** What one reactor assumes of one gateway: what its entry declares, and otherwise what the nodes' flags do. */
public final class TermsInForce {
    private final Reactor reactor;
    private final int place;
    private final long flaggedKeyTtlMs;
    private final ProfileInForce flaggedProfile;

    public TermsInForce(Reactor reactor, int place, GatewayFlags flags) {
        this.reactor = reactor;
        this.place = place;
        flaggedKeyTtlMs = flags.keyTtlMs();
        flaggedProfile = new ProfileInForce(reactor, flags.profile());
    }

    public GatewayProfile profile() {
        GatewayEntry entry = entry();
        GatewayProfile declared = entry == null ? null : entry.profile();
        return declared == null ? flaggedProfile.get() : declared;
    }

    /** Of a gateway that the node has yet to hear of, it assumes the least. */
    public long keyTtlMs() {
        GatewayEntry entry = entry();
        if (entry == null) {
            return GatewayScheduler.MIN_KEY_TTL_MS;
        }
        return entry.keyTtlMs() > 0
                ? entry.keyTtlMs()
                : GatewaySettings.agreedKeyTtlMs(
                        flaggedKeyTtlMs, reactor.view().placement().settings());
    }

    private @Nullable GatewayEntry entry() {
        return GatewayRoster.of(reactor.view().newest()).at(place);
    }
}
