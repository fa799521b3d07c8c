package pay.tessaly.engine.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * What one reactor assumes of one gateway: only what the gateway has stated, and an operator hasn't weakened. An operator does that in
 * the gateway's entry, or else in the nodes' flags. Until the gateway is bound it gets no call, so nothing rests on the terms.
 */
public final class TermsInForce {
    private final Reactor reactor;
    private final int place;
    private final GatewayFlags flags;
    private final ProfileInForce flagged;
    private @Nullable Placement read;
    private GatewayProfile profile = GatewayProfile.STANDARD;
    private long keyTtlMs = GatewayScheduler.MIN_KEY_TTL_MS;

    public TermsInForce(Reactor reactor, int place, GatewayFlags flags) {
        this.reactor = reactor;
        this.place = place;
        this.flags = flags;
        flagged = new ProfileInForce(flags.profile());
    }

    public GatewayProfile profile() {
        refresh();
        return profile;
    }

    /** Of a gateway that the node has yet to hear of, it assumes the least. */
    public long keyTtlMs() {
        refresh();
        return keyTtlMs;
    }

    private void refresh() {
        Placement newest = reactor.view().newest();
        if (newest == read) {
            return;
        }
        read = newest;
        GatewayRoster roster = GatewayRoster.of(newest);
        GatewayEntry entry = roster.at(place);
        if (entry == null) {
            return;
        }
        GatewayProfile allowed = entry.operatorsProfile(roster.founded());
        if (allowed == null && place < roster.founded()) {
            allowed = flagged.in(newest.settings());
        }
        profile = Objects.requireNonNullElse(allowed, GatewayProfile.STANDARD);
        keyTtlMs = entry.keyTtlMs() > 0
                ? entry.keyTtlMs()
                : GatewaySettings.agreedKeyTtlMs(flags.keyTtlMs(), newest.settings());
        StatedProfile stated = GatewayAccounts.of(newest).at(place);
        if (stated != null) {
            profile = allowed == null ? stated.promises() : stated.promises().and(allowed);
            keyTtlMs = Math.min(keyTtlMs, stated.keyTtlMs());
        }
    }
}
