package pay.tessaly.simulation.scale;

import java.util.LinkedHashSet;
import java.util.Set;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Adds, drains and removes nodes at random. After the heal, the cluster must come to rest with nothing on those. */
public final class Operator implements Scenario {
    private static final int MAX_MACHINES = 7;
    private static final long RESTART_MS = 8000;

    private final World world;
    private final Timeline time;
    private final Set<Machine> removed = new LinkedHashSet<>();
    private int callsUnderWay;

    public Operator(World world) {
        this.world = world;
        time = world.time();
        join();
        time.repeat(time.between(500, 5000), world::isFaulty, this::act);
    }

    private void act() {
        Machine machine = world.anyMachine();
        String path = "/v1/cluster/nodes/" + machine.name();
        switch (time.random().nextInt(6)) {
            case 0, 1 -> join();
            case 2, 3 -> call("PUT", path + "/drain");
            case 4 -> call("DELETE", path + "/drain");
            default -> {
                removed.add(machine);
                call("DELETE", path);
            }
        }
    }

    private void join() {
        if (world.machines().size() < MAX_MACHINES) {
            time.count("nodes added", 1);
            world.addMachine().start();
        }
    }

    private void call(String method, String path) {
        callsUnderWay++;
        world.client().call(method, path, "", reply -> {
            callsUnderWay--;
            Violation.unless(
                    reply.isSuccess() || reply.isRetriable() || reply.status() == 404 || reply.status() == 409,
                    "%s",
                    reply);
        });
    }

    @Override
    public void heal() {
        time.afterMs(RESTART_MS, this::restartForgotten);
    }

    /** A removed node that the directory has forgotten joins only on an empty folder. */
    private void restartForgotten() {
        for (Machine machine : removed) {
            if (machine.isUp() && world.placement().orElseThrow().member(machine.name()) == null) {
                machine.wipe();
                machine.start();
            }
        }
        if (removed.stream().anyMatch(Machine::isUp)) {
            time.afterMs(RESTART_MS, this::restartForgotten);
        }
    }

    @Override
    public String unfinished() {
        return callsUnderWay > 0 || !world.wires().isQuiet() ? "calls are still under way" : Rest.whyNot(world);
    }

    @Override
    public void inspect() {
        Placement placement = world.placement().orElseThrow();
        Rest.countMoves(world);
        for (Member member : placement.members()) {
            if (member.state() != Member.State.ACTIVE) {
                world.machine(member.name()).retire();
            }
        }
    }
}
