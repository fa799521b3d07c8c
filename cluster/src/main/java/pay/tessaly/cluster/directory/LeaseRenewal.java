package pay.tessaly.cluster.directory;

import java.util.OptionalLong;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.SettingsLease;

/**
 * Renews a node's {@link SettingsLease}, on either of two grounds.
 *
 * <p>The directory's leader answers a heartbeat with its version, and a node that has that version lacks nothing. But
 * no payment may wait for the directory. So it is also enough that a majority of the node's sample of peers has nothing
 * newer. That can be wrong only while the directory decides on the smaller side of a partition, which
 * {@link SettingsReach} finds out.
 */
final class LeaseRenewal {
    /** Nodes that were away together would vouch for each other before the first of the others had answered. */
    static final long SETTLE_MS = 1500;

    private final Loop loop;
    private final SettingsLease lease;
    private long directoryVersion = Long.MAX_VALUE;
    private long directoryAskedMs;
    private long announcedVersion;
    private long announcedUntilMs = Long.MIN_VALUE;
    private long settledAtMs = Long.MAX_VALUE;

    LeaseRenewal(Loop loop, SettingsLease lease) {
        this.loop = loop;
        this.lease = lease;
    }

    void onDirectory(long version, long askedMs) {
        directoryVersion = version;
        directoryAskedMs = askedMs;
        onAnnounced(version);
        onNewPlacement();
    }

    /** Some node has this version. That is forgotten after a while, since it may die before it passes it on. */
    void onAnnounced(long version) {
        if (version > ownVersion() && (version >= announcedVersion || !isBehind())) {
            announcedVersion = version;
            announcedUntilMs = loop.nowMs() + SettingsLease.DURATION_MS;
        }
    }

    void onNewPlacement() {
        if (ownVersion() >= directoryVersion) {
            directoryVersion = Long.MAX_VALUE;
            Placement newest = lease.newest();
            lease.confirm(directoryAskedMs, loop.nowMs(), newest == null ? 0 : Heartbeats.periodMs(newest));
        }
    }

    /** @param askedMs empty if no majority has answered lately */
    void onMajority(OptionalLong askedMs) {
        long nowMs = loop.nowMs();
        if (!isRecent(askedMs)) {
            settledAtMs = Long.MAX_VALUE;
            return;
        }
        settledAtMs = Math.min(settledAtMs, nowMs + SETTLE_MS);
        if (!isBehind() && (lease.isValid(nowMs) || askedMs.getAsLong() >= settledAtMs)) {
            lease.renew(askedMs.getAsLong(), nowMs);
        }
    }

    /** @param askedMs empty unless most of the directory's nodes have answered lately */
    void onDirectoryHosts(OptionalLong askedMs) {
        if (!isBehind()) {
            askedMs.ifPresent(lease::vouchByHosts);
        }
    }

    boolean isRecent(OptionalLong askedMs) {
        return askedMs.isPresent() && loop.nowMs() - askedMs.getAsLong() <= 2 * SettingsLease.DURATION_MS;
    }

    /** Whether the directory's last answer named a version that this node still lacks. */
    boolean trailsDirectory() {
        return directoryVersion != Long.MAX_VALUE;
    }

    private boolean isBehind() {
        return announcedVersion > ownVersion() && loop.nowMs() < announcedUntilMs;
    }

    private long ownVersion() {
        Placement newest = lease.newest();
        return newest == null ? 0 : newest.version();
    }
}
