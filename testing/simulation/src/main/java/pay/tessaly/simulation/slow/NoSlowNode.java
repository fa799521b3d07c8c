package pay.tessaly.simulation.slow;

import java.util.List;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Things are slow, but no other node would lead any better. None may become impaired. */
public final class NoSlowNode implements Scenario {
    private static final long BEGIN_MS = 3000;

    private enum Trouble {
        ALL_DISKS,
        ALL_CPUS,
        ALL_FAR_APART,
        ONE_ZONE_FAR,
        ALL_OVERLOADED,
        ONE_OVERLOADED,
        ONE_PAUSE
    }

    private final World world;
    private final Timeline time;
    private final Trouble trouble;
    private final Machine one;
    private final Checkouts checkouts;

    public static Shape shape(Timeline time) {
        return new Shape(time.any(List.of(3, 4, 6)), 3, 1, 6, 3, 1 << 20, 86_400_000, 15_000);
    }

    public NoSlowNode(World world) {
        this.world = world;
        time = world.time();
        trouble = time.any(List.of(Trouble.values()));
        one = world.anyMachine();
        checkouts = new Checkouts(world, world.machines(), 30);
        time.trace(() -> "FAULT " + trouble + ", and the one is " + one);
        if (trouble == Trouble.ONE_ZONE_FAR) {
            moveZoneAway();
        }
        time.afterMs(BEGIN_MS, this::begin);
        time.repeat(100, world::isFaulty, this::expectNoneImpaired);
    }

    /** The nodes restart, since a zone is far from the start. */
    private void moveZoneAway() {
        long distanceMs = time.between(20, 60);
        String far = one.node().self().zone();
        world.wires().setDistance((from, to) -> isIn(far, from) == isIn(far, to) ? 0 : distanceMs);
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
    }

    private static boolean isIn(String zone, Machine machine) {
        return machine.node().self().zone().equals(zone);
    }

    private void begin() {
        long amountMs = time.between(30, 200);
        switch (trouble) {
            case ALL_DISKS ->
                world.machines()
                        .forEach(
                                machine -> time.afterMs(time.between(1, 1000), () -> machine.delayLogWrites(amountMs)));
            case ALL_CPUS ->
                world.machines().forEach(machine -> {
                    machine.chargeForMessages(_ -> 600);
                    machine.stretchCpu(5);
                });
            case ALL_FAR_APART -> world.wires().setDistance((_, _) -> amountMs);
            case ALL_OVERLOADED -> world.machines().forEach(NoSlowNode::overload);
            case ONE_OVERLOADED -> overload(one);
            case ONE_PAUSE -> time.afterMs(time.between(500, 5000), one.freeze());
            case ONE_ZONE_FAR -> {}
        }
    }

    private static void overload(Machine machine) {
        machine.chargeForMessages(message -> message.type() == Message.Type.WRITE ? 40_000 : 500);
    }

    private void expectNoneImpaired() {
        for (Machine machine : world.machines()) {
            var health = machine.node().view().health();
            Violation.unless(!health.isImpaired(), "%s impaired %s: %s", trouble, machine, health.report());
        }
    }

    @Override
    public String unfinished() {
        return checkouts.unfinished();
    }
}
