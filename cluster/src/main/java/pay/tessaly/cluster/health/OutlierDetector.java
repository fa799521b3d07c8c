package pay.tessaly.cluster.health;

import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a node is impaired: whether it fails a check that most of its peers pass. Trouble that most nodes
 * share impairs none, since there would be nowhere better for their leaders and clients to go.
 */
public final class OutlierDetector {
    private static final Logger LOG = LoggerFactory.getLogger(OutlierDetector.class);

    /** Shared trouble reaches the nodes at slightly different times, and the first must not take it for its own. */
    static final long CONFIRM_MS = 2000;

    /** A node may pass only because it has no work. The wait doubles with each relapse, so that leaders don't swing. */
    static final long MIN_HOLD_MS = 5000;

    static final long MAX_HOLD_MS = 40_000;
    private static final long RELAPSE_MS = 60_000;

    private final NodeHealth health;
    private long holdMs = MIN_HOLD_MS;
    private long relapseUntilMs = Long.MIN_VALUE;

    /** When the evidence last agreed with the verdict. */
    private long agreedMs;

    public OutlierDetector(NodeHealth health, long nowMs) {
        this.health = health;
        agreedMs = nowMs;
    }

    /** @param peers the fresh reports of a fair sample of the other nodes */
    public void update(List<HealthReport> peers, long nowMs) {
        Optional<HealthReport.Failure> own = ownFailure(peers);
        if (peers.isEmpty() || own.isPresent() == health.isImpaired()) {
            agreedMs = nowMs;
            own.ifPresent(failure -> health.setImpairment(failure.detail()));
        } else if (own.isPresent() && nowMs - agreedMs >= CONFIRM_MS) {
            LOG.warn(
                    "this node gives up its leaders and fails /readyz: {}",
                    own.get().detail());
            holdMs = nowMs < relapseUntilMs ? Math.min(2 * holdMs, MAX_HOLD_MS) : MIN_HOLD_MS;
            agreedMs = nowMs;
            health.setImpairment(own.get().detail());
        } else if (own.isEmpty() && nowMs - agreedMs >= holdMs) {
            LOG.info("this node is no longer worse off than its peers, and takes leaders again");
            relapseUntilMs = nowMs + RELAPSE_MS;
            agreedMs = nowMs;
            health.setImpairment("");
        }
    }

    /**
     * While a healthy peer is left, a node isn't excused by others that fail after it, nor for a check that it has
     * never passed. Handing it work would only make things worse.
     */
    private Optional<HealthReport.Failure> ownFailure(List<HealthReport> peers) {
        if (peers.stream().noneMatch(peer -> peer.faults().isEmpty())) {
            return Optional.empty();
        }
        return health.report().faults().stream()
                .filter(failure ->
                        health.isImpaired() || health.hasNeverPassed(failure.check()) || isRare(failure.check(), peers))
                .findFirst();
    }

    /** Nodes that are slow in any way count together, and so do those that are impaired. So at most half give their leaders up for slowness. */
    private static boolean isRare(String check, List<HealthReport> peers) {
        long failing = 1
                + peers.stream()
                        .filter(peer -> peer.fails(check)
                                || (SlownessChecks.NAMES.contains(check)
                                        && (peer.impaired()
                                                || SlownessChecks.NAMES.stream().anyMatch(peer::fails))))
                        .count();
        return 2 * failing <= 1 + peers.size();
    }
}
