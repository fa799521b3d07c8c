package pay.tessaly.simulation.slow;

import java.util.List;
import java.util.Locale;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * One node's disk, network or CPU becomes slow. From 10 s on it must lead nothing, be unready and say why, and checkouts
 * through the others must all complete, with at most twice the healthy p99. It must be ready again once it is well.
 */
public final class SlowNode implements Scenario {
    private static final long WARM_UP_MS = 2000;
    private static final long HEALTHY_MS = 6000;
    private static final long REACTION_MS = 10_000;

    /** Longer than a node that passes its checks stays impaired. */
    private static final long SLOW_MS = 12_000;

    private static final long MESSAGE_US = 100;
    private static final long SATURATING_MESSAGE_US = 600;

    private enum Fault {
        DISK("disk"),
        NETWORK("network"),
        /** The process runs for a fifth of each 100 ms. */
        CPU_PAUSED("CPU"),
        /** Its work takes five times as long, and it wakes as promptly as ever. */
        CPU_SHARED("CPU");

        final String word;

        Fault(String word) {
            this.word = word;
        }
    }

    private final World world;
    private final Timeline time;
    private final Fault fault;
    private final Machine victim;
    private final Checkouts checkouts;
    private final long faultAtMs;
    private final long zoneDistanceMs;

    public static Shape shape(Timeline time) {
        return new Shape(
                time.any(List.of(3, 6, 6)),
                time.any(List.of(0, 3)),
                1,
                6,
                3,
                1 << 20,
                86_400_000,
                WARM_UP_MS + HEALTHY_MS + REACTION_MS + SLOW_MS);
    }

    public SlowNode(World world) {
        this.world = world;
        time = world.time();
        fault = time.any(List.of(Fault.values()));
        List<Shard> shards = world.placement().orElseThrow().shards();
        Shard led = time.chance(0.4) ? shards.get(Shard.DIRECTORY_ID) : time.any(shards);
        victim = world.machine(led.node(led.preferred()));
        zoneDistanceMs = time.any(List.of(0, 0, 15));
        world.wires().setDistance(this::distanceMs);
        long messageUs = fault == Fault.CPU_SHARED
                ? SATURATING_MESSAGE_US * world.shape().nodes() / 3
                : MESSAGE_US;
        world.machines().forEach(machine -> machine.chargeForMessages(_ -> messageUs));
        checkouts = new Checkouts(world, others(), 20);
        faultAtMs = time.nowMs() + WARM_UP_MS + HEALTHY_MS;
        time.afterMs(WARM_UP_MS + HEALTHY_MS, this::begin);
    }

    private List<Machine> others() {
        return world.machines().stream().filter(machine -> machine != victim).toList();
    }

    private long distanceMs(Machine from, Machine to) {
        boolean sameZone = from.node().self().zone().equals(to.node().self().zone());
        return sameZone ? 0 : zoneDistanceMs;
    }

    private void begin() {
        time.trace(() -> "FAULT " + fault + " at " + victim);
        switch (fault) {
            case DISK -> victim.delayLogWrites(200);
            case NETWORK -> world.wires().setDistance((from, to) -> distanceMs(from, to) + (from == victim ? 150 : 0));
            case CPU_PAUSED -> pauseAgainAndAgain();
            case CPU_SHARED -> victim.stretchCpu(5);
        }
        awaitStepDown();
        time.afterMs(REACTION_MS, () -> time.repeat(200, world::isFaulty, this::expectSteppedDown));
        time.afterMs(REACTION_MS, this::expectShown);
    }

    private void pauseAgainAndAgain() {
        if (world.isFaulty()) {
            time.afterMs(80, victim.freeze());
            time.afterMs(100, this::pauseAgainAndAgain);
        }
    }

    private boolean leads() {
        return victim.node().view().replicas().values().stream().anyMatch(ReplicaStatus::leading);
    }

    private void awaitStepDown() {
        if (leads() && world.isFaulty()) {
            time.afterMs(100, this::awaitStepDown);
        } else {
            count("runs", 1);
            count("ms until it led nothing", time.nowMs() - faultAtMs);
        }
    }

    private void expectSteppedDown() {
        Violation.unless(!leads(), "%s leads in spite of %s%s", victim, fault, world);
        for (Machine machine : world.machines()) {
            String why = machine.node().whyNotReady();
            Violation.unless(
                    machine == victim ? why.contains(fault.word + " is slow") : why.isEmpty(),
                    "with %s at %s, %s says: %s",
                    fault,
                    victim,
                    machine,
                    why);
        }
    }

    private void expectShown() {
        String check = "slow_" + fault.word.toLowerCase(Locale.ROOT);
        world.client()
                .call(
                        victim,
                        "GET",
                        "/metrics",
                        "",
                        reply -> Violation.unless(
                                reply.body()
                                        .asString()
                                        .contains("tpay_health_check_failing{check=\"" + check + "\"} 1"),
                                "the metrics don't show %s",
                                check));
        world.client()
                .insist(
                        "GET",
                        "/v1/cluster",
                        "",
                        reply -> Violation.unless(
                                reply.body().findValuesAsString("check").contains(check),
                                "the status doesn't show %s: %s",
                                check,
                                reply));
    }

    @Override
    public void heal() {
        victim.delayLogWrites(0);
        victim.stretchCpu(1);
        world.wires().setDistance(this::distanceMs);
    }

    @Override
    public String unfinished() {
        return world.isReady() && leads() ? checkouts.unfinished() : victim + " has yet to get its leaders back";
    }

    @Override
    public void inspect() {
        Checkouts.Figures healthy = checkouts.sentBetween(faultAtMs - HEALTHY_MS, faultAtMs - 1000);
        Checkouts.Figures slow = checkouts.sentBetween(faultAtMs + REACTION_MS, faultAtMs + REACTION_MS + SLOW_MS);
        count("healthy p99 in ms", healthy.p99Ms());
        count("later p99 in ms", slow.p99Ms());
        Violation.unless(
                slow.failed() == 0 && slow.p99Ms() <= 2 * healthy.p99Ms(),
                "%s turned %s into %s",
                fault,
                healthy,
                slow);
    }

    private void count(String what, long amount) {
        time.count(fault + ": " + what, amount);
    }
}
