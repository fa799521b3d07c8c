package pay.tessaly.cluster.health;

import java.util.List;

/**
 * Compares the wait for a CPU between nodes. Only a busy node feels a shortage, so load tests put them on equal terms:
 * a node tests itself once when a peer begins to wait, and again and again while it is impaired for waiting.
 */
final class CpuCheck {
    private static final long MARGIN_MS = 10;

    /** Time for the peers to test themselves. Otherwise the busiest node of a crowded host would be blamed. */
    private static final int GRACE_UPDATES = 3;

    /** Two tests fit in the time that a recovery takes. */
    private static final long RETEST_MS = OutlierDetector.MIN_HOLD_MS / 2 - 500;

    /** A peer that waits again within this time gets the result of the last test. */
    private static final long KEEP_RESULT_MS = 10_000;

    /** A node that gets less of its CPUs than this is short of them, whatever its peers use. */
    private static final long MIN_BUSY_PER_MILLE = 250;

    private final CpuProbe probe;
    private final NodeHealth health;
    private final DelayCheck check;
    private boolean onProbation;
    private long nextTestMs = Long.MIN_VALUE;
    private long keepResultUntilMs = Long.MIN_VALUE;
    private long loadedDelayMs;
    private long busyPerMille;

    CpuCheck(CpuProbe probe, NodeHealth health) {
        this.probe = probe;
        this.health = health;
        check = new DelayCheck(
                health,
                SlownessChecks.CPU,
                MARGIN_MS,
                GRACE_UPDATES,
                "this node's CPU is slow: a reactor waits %d ms for it, and %d on its peers");
    }

    void update(List<Delays> peers, long nowMs) {
        busyPerMille = probe.takeBusyPerMille();
        long measuredMs = probe.takeWaitMs();
        // A cold node's reactors wait behind its own compiler, but the node gets its CPUs.
        long gotPerMille = Math.max(busyPerMille, probe.takeProcessPerMille());
        long waitMs = !onProbation && isMerelyOverloaded(gotPerMille, peers) ? 0 : measuredMs;
        long loadedMs = probe.takeLoadedWaitMs();
        loadedDelayMs = nowMs < keepResultUntilMs ? loadedMs : 0;
        if (peers.stream().anyMatch(peer -> peer.cpuMs() > MARGIN_MS)) {
            if (nowMs >= keepResultUntilMs) {
                probe.startLoadTest();
            }
            keepResultUntilMs = nowMs + KEEP_RESULT_MS;
        }
        onProbation = health.isImpaired() && (onProbation || check.isFailing());
        if (onProbation && nowMs >= nextTestMs && check.isWithinLimit(waitMs)) {
            nextTestMs = nowMs + RETEST_MS;
            probe.startLoadTest();
        }
        check.update(
                onProbation ? Math.max(waitMs, loadedMs) : waitMs,
                peers.stream().mapToLong(peer -> Math.max(peer.cpuMs(), peer.loadedCpuMs())));
    }

    /**
     * A node that has too much work waits for its CPUs too, behind its own threads and the kernel's. But it gets about as
     * much of them as its peers do, and its leaders would only overload the next node, and then the one after.
     */
    static boolean isMerelyOverloaded(long busyPerMille, List<Delays> peers) {
        long usual = peers.stream()
                .mapToLong(Delays::busyPerMille)
                .sorted()
                .skip(peers.size() / 2)
                .findFirst()
                .orElse(0);
        return busyPerMille >= Math.max(MIN_BUSY_PER_MILLE, usual * 2 / 3);
    }

    long busyPerMille() {
        return busyPerMille;
    }

    long delayMs() {
        return check.delayMs();
    }

    long loadedDelayMs() {
        return loadedDelayMs;
    }
}
