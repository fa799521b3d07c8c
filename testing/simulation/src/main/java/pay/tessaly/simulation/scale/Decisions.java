package pay.tessaly.simulation.scale;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/**
 * A key of each kind is revoked while some nodes are away, and its holder keeps trying every node. Once the revocation is answered, the
 * key works nowhere, and every node that is connected hears of it. Other keys are never denied, and watch the cluster even with no directory.
 */
public final class Decisions implements Scenario {
    private enum Absence {
        KILLED,
        CUT_OFF,
        FROZEN,
        DISK_STALLED,
        /** One node keeps a single link, to any other. */
        ONE_LINK,
        /** That link leads to a member without replicas, which only the walk through all members is sure to ask. */
        ONE_LINK_TO_SPARE
    }

    private final World world;
    private final Timeline time;
    private final List<ScopedKey> leaked;
    private final List<ScopedKey> kept;
    private final Map<ScopedKey, Long> revokedUs = new HashMap<>();

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(time.random().nextInt(3, 16), 3)
                .withShards(3, 2)
                .withFaultyMs(1000);
    }

    /** Half of these members are in neither a node's sample nor its audience, and half have no replica. */
    public static Shape shapeWithSpares(Timeline time) {
        return shape(time).withNodes(21, 3).withShards(1, 1);
    }

    public static Decisions throughSpare(World world) {
        return new Decisions(world, List.of(Absence.ONE_LINK_TO_SPARE));
    }

    public Decisions(World world) {
        this(world, List.copyOf(EnumSet.range(Absence.KILLED, Absence.ONE_LINK)));
    }

    private Decisions(World world, List<Absence> absences) {
        this.world = world;
        world.time().timeSyncsExactly();
        time = world.time();
        leaked = ScopedKey.create(world, "leaked");
        kept = ScopedKey.create(world, "kept");
        time.repeat(10, world::isFaulty, () -> leaked.forEach(this::tryLeakedKey));
        time.passMs(time.between(100, 3000));

        Absence absence = time.any(absences);
        boolean keepsLink = absence == Absence.ONE_LINK || absence == Absence.ONE_LINK_TO_SPARE;
        Set<Machine> away = keepsLink || time.chance(0.3) ? Set.of(world.anyMachine()) : anyZone();
        time.trace(() -> "FAULT " + absence + " at " + sorted(away));
        time.count("absence: " + absence, 1);
        List<Runnable> cures = sorted(away).stream()
                .map(machine -> begin(absence, machine, away))
                .toList();
        time.passMs(time.between(10, 8000));
        for (ScopedKey key : time.chance(0.5) ? leaked : leaked.reversed()) {
            Reply reply = world.client().await(anyAndThenNoneOf(away), "DELETE", key.path(), "");
            Violation.unless(reply.isSuccess(), "the key wasn't revoked: %s", reply);
            revokedUs.put(key, time.nowUs());
        }

        boolean stillHears = keepsLink || absence == Absence.DISK_STALLED;
        await(machine -> (away.contains(machine) && !stillHears) || knows(machine), 15_000, "hear of the revocation");
        time.passMs(time.between(10, 8000));
        cures.forEach(Runnable::run);
        await(machine -> knows(machine) && isWell(machine), 20_000, "catch up");
        if (world.machines().size() >= 6 && time.chance(0.5)) {
            loseTheDirectory();
        }
        expectKeptKeysToWork();
    }

    /** Each call to a frozen node takes the client's whole timeout, so a few unlucky draws would use up its minute. */
    private Supplier<Machine> anyAndThenNoneOf(Set<Machine> away) {
        List<Machine> choices = new ArrayList<>(world.machines());
        return () -> {
            Machine drawn = time.any(choices);
            choices.removeAll(away);
            return drawn;
        };
    }

    private void expectKeptKeysToWork() {
        long deadlineMs = time.nowMs() + 20_000;
        for (ScopedKey key : kept) {
            List<Machine> refusing = new ArrayList<>(world.machines());
            while (!refusing.isEmpty() && time.nowMs() < deadlineMs) {
                for (Machine machine : List.copyOf(refusing)) {
                    key.tryAt(
                            world,
                            machine,
                            reply -> refusing.removeIf(each -> reply.isSuccess() && each.equals(machine)));
                }
                time.passMs(200);
            }
            Violation.unless(refusing.isEmpty(), "the good key %s doesn't work at %s", key.name(), refusing);
        }
    }

    private void tryLeakedKey(ScopedKey key) {
        key.tryAt(world, world.anyMachine(), reply -> {
            Violation.unless(
                    !reply.isSuccess() || reply.sentUs() < revokedUs.getOrDefault(key, Long.MAX_VALUE),
                    "a revoked key worked: %s",
                    reply);
            time.count("calls with the leaked key that got " + reply.status(), 1);
        });
    }

    private Set<Machine> anyZone() {
        String zone = world.anyMachine().node().self().zone();
        Set<Machine> machines = world.machines().stream()
                .filter(machine -> machine.node().self().zone().equals(zone))
                .collect(Collectors.toSet());
        // Two of four would leave no majority.
        return 2 * machines.size() < world.machines().size() ? machines : Set.of(world.anyMachine());
    }

    private List<Machine> sorted(Set<Machine> machines) {
        return world.machines().stream().filter(machines::contains).toList();
    }

    private Runnable begin(Absence absence, Machine machine, Set<Machine> away) {
        List<Machine> others = new ArrayList<>(world.machines());
        others.removeAll(away);
        return switch (absence) {
            case KILLED -> {
                machine.kill();
                yield machine::start;
            }
            case CUT_OFF -> cut(machine, others);
            case FROZEN -> machine.freeze();
            case DISK_STALLED -> machine.stallDisk();
            case ONE_LINK -> {
                others.remove(time.any(others));
                yield cut(machine, others);
            }
            case ONE_LINK_TO_SPARE -> {
                others.remove(
                        time.any(others.stream().filter(Decisions::isSpare).toList()));
                yield cut(machine, others);
            }
        };
    }

    private static boolean isSpare(Machine machine) {
        return machine.node().view().replicas().isEmpty();
    }

    private Runnable cut(Machine machine, List<Machine> others) {
        boolean holds = time.chance(0.5);
        double loss = holds ? 0 : 1;
        Runnable out = world.wires().add(new Wires.Trouble(Set.of(machine), Set.copyOf(others), loss, 0, holds));
        Runnable in = world.wires().add(new Wires.Trouble(Set.copyOf(others), Set.of(machine), loss, 0, holds));
        return () -> {
            out.run();
            in.run();
        };
    }

    /** A check that still fails makes its node unready a moment later, though the stall that it saw has ended. */
    private static boolean isWell(Machine machine) {
        return machine.node().whyNotReady().isEmpty()
                && machine.node().view().health().report().failures().isEmpty();
    }

    private boolean knows(Machine machine) {
        Placement newest = machine.isUp() ? machine.node().view().settings().newest() : null;
        return newest != null
                && leaked.stream().allMatch(key -> newest.settings().containsKey("revoked-key/" + key.name()));
    }

    private void await(Predicate<Machine> done, long limitMs, String what) {
        time.passUntil(() -> world.machines().stream().allMatch(done), limitMs);
        List<Machine> late = world.machines().stream().filter(done.negate()).toList();
        Violation.unless(late.isEmpty(), "%s didn't %s in %d ms", late, what, limitMs);
    }

    /** Its shards go down with it, which must make no other node unready. */
    private void loseTheDirectory() {
        time.passMs(2000);
        Shard directory = world.placement().orElseThrow().shard(Shard.DIRECTORY_ID);
        List<Machine> dead = List.of(world.machine(directory.node(0)), world.machine(directory.node(1)));
        dead.forEach(Machine::kill);
        for (int second = 0; second < 12; second++) {
            time.passMs(1000);
            for (Machine machine :
                    world.machines().stream().filter(Machine::isUp).toList()) {
                String why = machine.node().whyNotReady();
                Violation.unless(why.isEmpty(), "with no directory, %s is unready: %s", machine, why);
                kept.forEach(key -> key.tryAt(
                        world,
                        machine,
                        reply -> Violation.unless(
                                reply.isSuccess() || (reply.status() == 503 && key.needsDirectory()),
                                "with no directory, a good key failed: %s",
                                reply)));
            }
        }
        time.passMs(100);
        dead.forEach(Machine::start);
    }

    @Override
    public String unfinished() {
        return world.isReady() ? "" : "some node is unready";
    }
}
