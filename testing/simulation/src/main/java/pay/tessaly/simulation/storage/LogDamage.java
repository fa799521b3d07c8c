package pay.tessaly.simulation.storage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.simulation.fault.FalseDeath;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Damages the logs and checkpoints of all nodes, or all but one, while all are down, as a rule after one has missed some
 * checkouts. Each confirmed checkout must then read right or get a refusal from a shard that says it is halted. If one
 * node has everything and is unharmed, and the summaries were up to date, nothing may halt.
 */
public final class LogDamage implements Scenario {
    private static final int SECTOR_BYTES = 64;
    private static final long SETTLE_MS = 15_000;
    private static final long TAKEN_OUT_MS = 21_000;

    private final World world;
    private final Timeline time;
    private final List<String> confirmed = new ArrayList<>();

    public LogDamage(World world) {
        this.world = world;
        time = world.time();
    }

    @Override
    public void inspect() {
        Machine other = world.anyMachine();
        boolean lags = time.chance(0.6);
        boolean sparesOther = time.chance(0.6);
        boolean rests = time.chance(0.7);
        sell(time.between(1, 10));
        if (lags) {
            if (time.chance(0.5)) {
                leaveADeadBranchOn(other);
            }
            other.cutPower();
            time.passMs(time.chance(0.3) ? TAKEN_OUT_MS : 0);
        }
        sell(time.between(1, 10));
        // Damage to the very last write can't be told from a tear, so a checkout that isn't checked comes last.
        complete("/v1/checkouts/last");
        time.passMs(rests ? 3000 : 0);
        world.machines().forEach(Machine::cutPower);
        world.machines().stream()
                .filter(machine -> machine != other || !sparesOther)
                .forEach(machine -> damage(machine.disk()));
        world.machines().forEach(Machine::start);

        time.passUntil(world::isReady, SETTLE_MS);
        boolean halted = world.machines().stream()
                .flatMap(machine -> machine.node().view().replicas().values().stream())
                .anyMatch(replica -> replica.state() == ReplicaStatus.State.HALTED);
        time.count(halted ? "halted for damage" : "repaired", 1);
        Violation.unless(halted || world.isReady(), "the cluster is neither ready nor halted: %s", world);
        Violation.unless(!halted || lags || !sparesOther || !rests, "one node had everything, yet: %s", world);
        for (String checkout : confirmed) {
            world.client()
                    .call(
                            "GET",
                            checkout,
                            "",
                            reply -> Violation.unless(
                                    reply.isRetriable() || reply.text("status").equals("completed"),
                                    "a confirmed checkout was lost in silence: %s",
                                    reply));
            if (!halted) {
                world.client().get(checkout);
            }
        }
        time.passMs(SETTLE_MS);
    }

    /** If it leads, it logs entries that never commit. */
    private void leaveADeadBranchOn(Machine machine) {
        Runnable heal = FalseDeath.of(machine, world);
        world.client().call(machine, "PUT", "/v1/checkouts/unanswered", Probe.CHECKOUT, _ -> {});
        time.passMs(300);
        machine.kill();
        heal.run();
    }

    private void sell(long count) {
        for (long left = count; left > 0; left--) {
            confirmed.add("/v1/checkouts/c" + confirmed.size());
            complete(confirmed.getLast());
        }
    }

    private void complete(String checkout) {
        Reply reply;
        do {
            reply = world.client().await("PUT", checkout + "?wait=5", Probe.CHECKOUT);
        } while (!reply.text("status").equals("completed"));
    }

    private void damage(MemoryDisk disk) {
        List<Long> segments = disk.list("log").stream()
                .map(Long::valueOf)
                .sorted(Comparator.reverseOrder())
                .toList();
        for (long left = time.between(1, 3); left > 0; left--) {
            String name = time.chance(0.8)
                    ? "log/" + time.any(segments.subList(0, Math.min(8, segments.size())))
                    : "shards/" + time.any(disk.list("shards")) + "/checkpoint";
            byte[] file = requireNonNull(disk.read(name));
            int used = IntStream.range(0, file.length)
                    .filter(at -> file[at] != 0)
                    .max()
                    .orElse(0);
            if (used > SECTOR_BYTES) {
                int at = time.random().nextInt(used - SECTOR_BYTES);
                int source = time.random().nextInt(used - SECTOR_BYTES);
                disk.damage(
                        name,
                        at,
                        time.any(List.of(
                                new byte[] {(byte) (file[at] ^ 16)},
                                new byte[SECTOR_BYTES],
                                Arrays.copyOfRange(file, source, source + SECTOR_BYTES))));
                time.trace(() -> "DAMAGE to " + name + " at " + at);
            }
        }
    }
}
