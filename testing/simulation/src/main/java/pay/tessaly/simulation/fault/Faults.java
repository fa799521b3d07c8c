package pay.tessaly.simulation.fault;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import pay.tessaly.cluster.Node;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** Draws faults. Each seed uses only some of the kinds, so that rare pairs of them meet often in a few seeds. */
public final class Faults implements Scenario {
    /** The nodes assume that their times of day are within an hour of each other. */
    private static final long MAX_WALL_ERROR_MS = 1_790_000;

    private final World world;
    private final Timeline time;
    private final Damage damage;
    private final Climate climate;
    private final Set<Runnable> cures = new LinkedHashSet<>();
    private boolean hasEnded;

    public Faults(World world) {
        this(world, List.of(Fault.values()));
    }

    public Faults(World world, List<Fault> allowed) {
        this.world = world;
        time = world.time();
        damage = new Damage(world);
        climate = new Climate(world);
        double share = time.any(List.of(0.15, 0.3, 0.6, 1.0));
        List<Fault> kinds =
                new ArrayList<>(allowed.stream().filter(_ -> time.chance(share)).toList());
        kinds.add(time.any(allowed));
        if (allowed.contains(Fault.GATEWAY) && time.chance(0.4)) {
            cures.add(climate.storm());
        }
        long longestMs = time.chance(0.2) ? world.shape().faultyMs() : 4000;
        time.repeat(
                time.between(300, 3000),
                () -> world.isFaulty() && !hasEnded,
                () -> strike(time.any(kinds), time.between(100, longestMs)));
    }

    Damage damage() {
        return damage;
    }

    private void strike(Fault fault, long durationMs) {
        Machine victim = world.anyMachine();
        time.trace(() -> "FAULT " + fault + " at " + victim + " for " + durationMs + " ms");
        time.count("fault: " + fault, 1);
        Runnable undo = begin(fault, victim, durationMs);
        Runnable cure = () -> {
            time.trace(() -> "END of " + fault + " at " + victim);
            undo.run();
        };
        cures.add(cure);
        time.afterMs(durationMs, () -> {
            if (cures.remove(cure)) {
                cure.run();
            }
        });
    }

    /** Returns what ends the fault. */
    private Runnable begin(Fault fault, Machine victim, long durationMs) {
        Set<Machine> one = Set.of(victim);
        Set<Machine> all = Set.copyOf(world.machines());
        return switch (fault) {
            case KILL -> down(victim, victim::kill);
            case POWER_CUT -> down(victim, victim::cutPower);
            case POWER_CUT_IN_DISK_OPERATION ->
                down(victim, () -> victim.disk().cutPowerAtStep((int) time.between(1, 100)));
            case POWER_CUT_IN_RECOVERY ->
                down(victim, () -> {
                    victim.kill();
                    victim.disk().cutPowerAtStep((int) time.between(1, 60));
                    victim.start();
                });
            case BLACKOUT -> blackout();
            case FAILED_SYNC -> down(victim, () -> victim.disk().failNextSync(true));
            case GRACEFUL_STOP -> down(victim, () -> stopGracefully(victim, durationMs / 2));
            case FREEZE -> victim.freeze();
            case STALLED_REACTORS -> victim.stallReactors();
            case STALLED_DISK -> victim.stallDisk();
            case NEARLY_FULL_DISK -> {
                MemoryDisk disk = victim.disk();
                disk.setNearlyFull(true);
                yield () -> disk.setNearlyFull(false);
            }
            case ISOLATION -> both(cut(one, all), cut(all, one));
            case ONE_WAY_CUT -> time.chance(0.5) ? cut(one, all) : cut(all, one);
            case CUT_LINK -> {
                Set<Machine> other = Set.of(world.anyMachine());
                yield time.chance(0.5) ? cut(one, other) : both(cut(one, other), cut(other, one));
            }
            case RESET_CONNECTIONS -> {
                victim.resetConnections();
                yield time.chance(0.5) ? both(cut(one, all), cut(all, one)) : () -> {};
            }
            case LOSSY_NETWORK ->
                trouble(time.chance(0.5) ? one : all, all, time.random().nextDouble(0.6), 0);
            case SLOW_NETWORK -> trouble(time.chance(0.5) ? one : all, all, 0, time.between(20, 5000));
            case CLOCK_JUMP -> {
                victim.setWallErrorMs(time.between(100, MAX_WALL_ERROR_MS) * (time.chance(0.5) ? 1 : -1));
                yield () -> victim.setWallErrorMs(0);
            }
            case WIPED_DISK -> down(victim, () -> damage.wipe(victim));
            case OLD_DISK -> down(victim, () -> damage.rollBack(victim));
            case FLIPPED_BIT -> down(victim, () -> damage.flipBit(victim));
            case GATEWAY -> climate.storm();
        };
    }

    private static Runnable down(Machine victim, Runnable how) {
        how.run();
        return () -> restart(victim);
    }

    private static void restart(Machine machine) {
        machine.disk().cutPowerAtStep(0);
        machine.disk().failNextSync(false);
        machine.start();
    }

    private Runnable blackout() {
        world.machines().forEach(Machine::cutPower);
        return () -> world.machines().forEach(Faults::restart);
    }

    private void stopGracefully(Machine victim, long withinMs) {
        if (victim.isUp()) {
            Node leaving = victim.node();
            leaving.leave();
            Runnable stop = () -> {
                if (victim.isUp() && victim.node() == leaving) {
                    victim.kill();
                }
            };
            cures.add(stop);
            time.afterMs(withinMs, stop);
        }
    }

    private Runnable cut(Set<Machine> from, Set<Machine> to) {
        boolean holds = time.chance(0.3);
        return world.wires().add(new Wires.Trouble(from, to, holds ? 0.5 : 1, 0, holds));
    }

    private Runnable trouble(Set<Machine> from, Set<Machine> to, double lossShare, long delayMs) {
        return world.wires().add(new Wires.Trouble(from, to, lossShare, delayMs, false));
    }

    private static Runnable both(Runnable first, Runnable second) {
        return () -> {
            first.run();
            second.run();
        };
    }

    /** Heals ahead of the other scenarios. */
    public void end() {
        hasEnded = true;
        heal();
    }

    @Override
    public void heal() {
        cures.forEach(Runnable::run);
        cures.clear();
    }

    /** What is read after this has been through a replay of every log. */
    @Override
    public void inspect() {
        if (time.chance(0.3)) {
            time.trace(() -> "FAULT a last blackout");
            blackout().run();
        }
    }
}
