package pay.tessaly.cluster.health;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import pay.tessaly.cluster.host.Loop;

/**
 * The time of day as most nodes have it. All of a node's code gets its time from here, and none from the system's clock.
 *
 * <p>One entry with a wrong time does lasting harm, since a shard's time never goes back. Noticing a jump and then
 * stepping down would be too late. So the time is the steady clock plus an offset, which follows the system's clock
 * only in small steps, or to where a majority of the peers' clocks have gone too. A jump on one node is never seen.
 *
 * <p>All offsets here are from this node's steady clock. Only one loop may call the methods that change it.
 */
public final class ClusterClock {
    public static final String CHECK = "clock";

    /** Clocks that are closer than this agree. It is far above what NTP leaves, and twice the error of a reading. */
    public static final long TOLERANCE_MS = 2000;

    /** How long a starting node waits for a majority, or for a peer that knows the time. */
    static final long MAX_UNDECIDED_MS = 1500;

    /** One peer's clocks: its system's, and its time of day if it has checked that. */
    public record Reading(long systemOffsetMs, OptionalLong checkedOffsetMs) {}

    private final Loop system;
    private final NodeHealth health;
    private volatile long offsetMs;
    private volatile boolean checked;
    private long undecidedUntilMs = Long.MAX_VALUE;

    public ClusterClock(Loop system, NodeHealth health) {
        this.system = system;
        this.health = health;
        offsetMs = systemOffsetMs();
    }

    /** The same loop, with this clock's time of day. */
    public Loop on(Loop loop) {
        return new CheckedLoop(loop);
    }

    /** False until a starting node has compared its clock with another's. It must not lead before then. */
    public boolean isChecked() {
        return checked;
    }

    public long systemMs() {
        return system.wallMs();
    }

    /** For a cluster whose nodes don't all tell their time yet. */
    public void trustSystem() {
        offsetMs = systemOffsetMs();
        checked = true;
    }

    /** @param asked how many peers were asked for these readings */
    public void compare(List<Reading> peers, int asked) {
        long own = systemOffsetMs();
        List<Long> clocks = new ArrayList<>(List.of(own));
        peers.forEach(peer -> clocks.add(peer.systemOffsetMs));
        // The first to answer a starting node may be just those that share its wrong time server.
        int voters = Math.max(2, checked ? clocks.size() : 1 + asked);
        OptionalLong agreed = clocks.stream()
                .filter(clock ->
                        2 * clocks.stream().filter(other -> agree(clock, other)).count() > voters)
                .mapToLong(Long::longValue)
                .findFirst();
        if (agreed.isEmpty()) {
            agreed = checked ? OptionalLong.of(offsetMs) : firstGuess(peers, clocks);
        }
        agreed.ifPresent(offset -> adopt(offset, own));
    }

    /** Between clocks that nothing else tells apart, the earlier does less harm: a shard's time ignores it. */
    private OptionalLong firstGuess(List<Reading> peers, List<Long> clocks) {
        OptionalLong known = peers.stream()
                .flatMapToLong(peer -> peer.checkedOffsetMs.stream())
                .min();
        if (known.isPresent() || peers.isEmpty()) {
            return known;
        }
        undecidedUntilMs = Math.min(undecidedUntilMs, system.nowMs() + MAX_UNDECIDED_MS);
        return system.nowMs() < undecidedUntilMs
                ? OptionalLong.empty()
                : OptionalLong.of(clocks.stream().sorted().toList().get((clocks.size() - 1) / 2));
    }

    private void adopt(long agreed, long own) {
        if (agree(own, agreed)) {
            offsetMs = own;
            health.pass(CHECK);
        } else {
            offsetMs = agreed;
            health.fail(
                    CHECK,
                    "this node's clock is %d s %s the cluster's"
                            .formatted(Math.abs(own - agreed) / 1000, own > agreed ? "ahead of" : "behind"));
        }
        checked = true;
    }

    private static boolean agree(long one, long other) {
        return Math.abs(one - other) <= TOLERANCE_MS;
    }

    /** A pause between reading the two clocks would pass for an offset, so then they are read again. */
    private long systemOffsetMs() {
        long steadyMs = system.nowMs();
        long wallMs = system.wallMs();
        return system.nowMs() == steadyMs ? wallMs - steadyMs : systemOffsetMs();
    }

    private final class CheckedLoop implements Loop {
        private final Loop loop;

        CheckedLoop(Loop loop) {
            this.loop = loop;
        }

        @Override
        public long wallMs() {
            return loop.nowMs() + offsetMs;
        }

        @Override
        public long nowMs() {
            return loop.nowMs();
        }

        @Override
        public long cpuUs() {
            return loop.cpuUs();
        }

        @Override
        public void execute(Runnable task) {
            loop.execute(task);
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
            loop.schedule(delayMs, task);
        }

        @Override
        public RandomGenerator random() {
            return loop.random();
        }
    }
}
