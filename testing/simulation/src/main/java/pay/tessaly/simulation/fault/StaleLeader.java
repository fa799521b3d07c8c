package pay.tessaly.simulation.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * The leader of the only checkout shard is cut off and its timers are held up, so it never steps down. It must not deny
 * a checkout that its successor has saved.
 */
public final class StaleLeader implements Scenario {
    private static final int CHECKOUT_SHARD = 1;
    private static final String PATH = "/v1/checkouts/saved-by-successor";

    /** The shard has no leader while one hands over to the next. */
    private static final long HAND_OVER_MS = 200;

    private final World world;
    private final Timeline time;
    private final List<Runnable> cures = new ArrayList<>();
    private boolean answered;

    public StaleLeader(World world) {
        this.world = world;
        time = world.time();
        time.afterMs(time.between(500, 2000), () -> strikeWithin(HAND_OVER_MS));
    }

    private void strikeWithin(long leftMs) {
        Violation.unless(leftMs > 0, "the shard has no leader, though nothing has failed");
        world.machines().stream()
                .filter(machine -> machine.leads(CHECKOUT_SHARD))
                .findFirst()
                .ifPresentOrElse(this::strike, () -> time.afterMs(1, () -> strikeWithin(leftMs - 1)));
    }

    private void strike(Machine old) {
        time.trace(() -> "FAULT " + old + " is cut off, and its timers are held up");
        Set<Machine> all = Set.copyOf(world.machines());
        cures.add(world.wires().add(new Wires.Trouble(Set.of(old), all, 1, 0, false)));
        cures.add(world.wires().add(new Wires.Trouble(all, Set.of(old), 1, 0, false)));
        cures.add(old.holdTimers());
        Machine other =
                time.any(world.machines().stream().filter(each -> each != old).toList());
        world.client().call(other, "PUT", PATH, Probe.CHECKOUT, reply -> {
            Violation.unless(reply.isSuccess(), "no successor saved the checkout: %s", reply);
            readAt(old);
        });
    }

    private void readAt(Machine old) {
        Violation.unless(old.leads(CHECKOUT_SHARD), "%s has stepped down, so a read there would prove nothing", old);
        world.client().call(old, "GET", PATH, "", reply -> {
            Violation.unless(
                    reply.isSuccess() || reply.isRetriable(), "a deposed leader denied a saved checkout: %s", reply);
            time.count("reads at a deposed leader that got " + reply.status(), 1);
            answered = true;
        });
        time.afterMs(time.between(100, 1000), this::heal);
    }

    @Override
    public void heal() {
        cures.forEach(Runnable::run);
        cures.clear();
    }

    @Override
    public String unfinished() {
        return answered ? "" : "the deposed leader hasn't answered";
    }
}
