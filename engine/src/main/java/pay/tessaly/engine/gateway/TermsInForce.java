package pay.tessaly.engine.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.statemachine.Reactor;

/** What one reactor assumes of one gateway: what its entry declares, or else the nodes' flags, or else what a {@link ClosingTrial} has found. */
public final class TermsInForce {
    private final Reactor reactor;
    private final int place;
    private final GatewayFlags flags;
    private final ProfileInForce flaggedProfile;
    private long version = Long.MIN_VALUE;
    private GatewayProfile found = GatewayProfile.STANDARD;

    public TermsInForce(Reactor reactor, int place, GatewayFlags flags) {
        this.reactor = reactor;
        this.place = place;
        this.flags = flags;
        flaggedProfile = new ProfileInForce(reactor, flags.profile());
    }

    public GatewayProfile profile() {
        GatewayEntry entry = entry();
        if (entry == null) {
            return flaggedProfile.get();
        }
        return isDeclared(entry) ? Objects.requireNonNullElseGet(entry.profile(), flaggedProfile) : foundAt(entry);
    }

    /** A gateway that is added without a profile is stored with the standard one. */
    boolean isDeclared(GatewayEntry entry) {
        GatewayProfile own = entry.profile();
        return own == null
                ? flaggedProfile.isDeclared()
                : entry.place() < flags.urls().size() || !own.equals(GatewayProfile.STANDARD);
    }

    private GatewayProfile foundAt(GatewayEntry entry) {
        Placement newest = reactor.view().newest();
        if (newest.version() != version) {
            version = newest.version();
            found = newest.settings().containsKey(ClosingTrial.settingOf(entry.place(), flags.urlOf(entry)))
                    ? GatewayProfile.FOUND_TO_CLOSE_KEYS
                    : GatewayProfile.STANDARD;
        }
        return found;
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
                        flags.keyTtlMs(), reactor.view().placement().settings());
    }

    private @Nullable GatewayEntry entry() {
        return GatewayRoster.of(reactor.view().newest()).at(place);
    }
}
