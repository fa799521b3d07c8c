package pay.tessaly.simulation.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Writes and reads reach one busy shard through a follower, with 30 ms between nodes. Each may take two round trips and a
 * little more: one for the forward and one for its own round, and none for the rounds before. A write's round lasts as long as the
 * leader's own sync, if that is longer.
 */
public final class RoundTrips implements Scenario {
    private static final int SHARD = 1;
    private static final long ONE_WAY_MS = 15;
    private static final long LIMIT_US = 75_000;
    private static final long MEAN_GAP_MS = 10;

    /** Leaders have gone home by then, and have forgotten the network on which the cluster was founded. */
    private static final long SETTLE_MS = 11_000;

    private final Timeline time;
    private final List<Reply> writes = new ArrayList<>();
    private final List<Reply> reads = new ArrayList<>();
    private final long writeLimitUs;
    private int sent;

    /** @param leaderDiskMs how much longer each write of the leader's log takes */
    public RoundTrips(World world, long leaderDiskMs) {
        time = world.time();
        writeLimitUs = LIMIT_US + 1000 * Math.max(0, leaderDiskMs - 2 * ONE_WAY_MS);
        world.wires().keepOrder();
        world.machines().forEach(machine -> machine.disk().setSyncUs(1000));
        moveApart(world, ONE_WAY_MS);
        Machine leader = world.machines().stream()
                .filter(each -> each.leads(SHARD))
                .findFirst()
                .orElseThrow();
        Machine follower = time.any(
                world.machines().stream().filter(each -> each != leader).toList());
        Consumer<Reply> onWritten = reply -> {
            // Not while the log is idle, when the first round could queue behind the health check's own sync.
            leader.delayLogWrites(leaderDiskMs);
            writes.add(reply);
        };
        time.repeat(
                MEAN_GAP_MS,
                world::isFaulty,
                () -> world.client().call(follower, "PUT", "/v1/checkouts/far-" + sent++, Probe.CHECKOUT, onWritten));
        time.repeat(
                MEAN_GAP_MS,
                world::isFaulty,
                () -> world.client().call(follower, "GET", "/v1/checkouts/none-" + sent++, "", reads::add));
    }

    /** Lets time pass until the leaders know of it. */
    public static void moveApart(World world, long oneWayMs) {
        world.wires().setDistance((_, _) -> oneWayMs);
        world.time().passMs(SETTLE_MS);
    }

    @Override
    public String unfinished() {
        return writes.size() + reads.size() < sent ? "calls are open" : "";
    }

    @Override
    public void inspect() {
        writes.forEach(reply -> Violation.unless(reply.isSuccess(), "a write failed: %s", reply));
        reads.forEach(reply -> Violation.unless(reply.status() == 404, "a read failed: %s", reply));
        long writeUs = p99Us("write", writes);
        long readUs = p99Us("read", reads);
        Violation.unless(writeUs <= writeLimitUs, "writes took %d us at p99", writeUs);
        Violation.unless(readUs <= LIMIT_US, "reads took %d us at p99", readUs);
    }

    private long p99Us(String kind, List<Reply> replies) {
        long[] tookUs = replies.stream()
                .mapToLong(reply -> reply.receivedUs() - reply.sentUs())
                .sorted()
                .toArray();
        long p99Us = tookUs[tookUs.length * 99 / 100];
        time.count(kind + " p50 in us, summed over seeds", tookUs[tookUs.length / 2]);
        time.count(kind + " p99 in us, summed over seeds", p99Us);
        return p99Us;
    }
}
