package pay.tessaly.simulation.consensus;

import java.util.List;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Nobody fails, but for 40 s something keeps looking as if a leader had. That may cost a few elections, and no storm of them. */
public final class FalseAlarms implements Scenario {
    private static final long LASTS_MS = 40_000;

    /** By then each shard has gone to its preferred leader. */
    private static final long SETTLE_MS = 9000;

    private enum Cause {
        FAR_ZONES(2),
        SLOW_DISKS(2),
        STARVED_HOSTS(4),
        RESETTING_PROXY(8);

        /** A false election and the hand-back after it are two. */
        final int mostTermsAShard;

        Cause(int mostTermsAShard) {
            this.mostTermsAShard = mostTermsAShard;
        }
    }

    private final World world;
    private final Timeline time;
    private final Cause cause;
    private long termsBefore;

    public static Shape shape(Timeline time) {
        return Shape.small(time).withNodes(3, 0).withLogSegmentBytes(1 << 20).withFaultyMs(SETTLE_MS + LASTS_MS);
    }

    public FalseAlarms(World world) {
        this.world = world;
        time = world.time();
        cause = time.any(List.of(Cause.values()));
        time.afterMs(SETTLE_MS, this::begin);
    }

    private void begin() {
        time.trace(() -> "FAULT " + cause);
        termsBefore = Leaders.sumOfTerms(world);
        switch (cause) {
            case FAR_ZONES -> {
                long oneWayMs = time.between(30, 150);
                world.wires().setDistance((_, _) -> oneWayMs);
            }
            case SLOW_DISKS -> {
                long delayMs = time.between(100, 1200);
                world.machines().forEach(machine -> machine.delayLogWrites(delayMs));
            }
            case STARVED_HOSTS ->
                eachSecond(() ->
                        time.afterMs(time.between(100, 400), world.anyMachine().freeze()));
            case RESETTING_PROXY -> eachSecond(() -> world.machines().forEach(Machine::resetConnections));
        }
    }

    private void eachSecond(Runnable alarm) {
        if (world.isFaulty()) {
            alarm.run();
            time.afterMs(1000, () -> eachSecond(alarm));
        }
    }

    @Override
    public void heal() {
        long replicas = (long) world.shape().replicas()
                * world.placement().orElseThrow().shards().size();
        long terms = Math.ceilDiv(Leaders.sumOfTerms(world) - termsBefore, replicas);
        time.count("%s, with %d elections a shard".formatted(cause, terms), 1);
        Violation.unless(terms <= cause.mostTermsAShard, "%s brought %d elections a shard", cause, terms);
        world.machines().forEach(machine -> machine.delayLogWrites(0));
    }
}
