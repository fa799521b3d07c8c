package pay.tessaly.simulation.fault;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;

/** One node crashes, loses its power, is frozen or is cut off. Every shard must take writes again within two seconds, and its replicas must give the node up far sooner. */
public final class Failover implements Scenario {
    private static final long LIMIT_MS = 2000;

    /** Less than a call takes to be overdue. It holds for primed nodes, unless a shard may just be being handed back to the victim. */
    private static final long USUAL_LIMIT_MS = 780;

    private static final long CRASH_NOTICED_MS = 100;
    private static final long SILENCE_NOTICED_MS = 500;

    private final World world;
    private final Timeline time;
    private final Machine victim;

    /** Whether each node first reads what it will write. A reactor is patient with a shard that it has never heard from. */
    private final boolean isPrimed;

    private Runnable cure = () -> {};
    private long noticedWithinMs = SILENCE_NOTICED_MS;
    private long limitMs;
    private long slowestMs;
    private int waiting;

    public Failover(World world) {
        this.world = world;
        time = world.time();
        victim = world.anyMachine();
        isPrimed = time.random().nextBoolean();
        for (int atMs = 0; isPrimed && atMs < 400; atMs += 20) {
            time.afterMs(
                    atMs,
                    () -> forEachWrite((machine, path) -> world.client().call(machine, "GET", path, "", _ -> {})));
        }
        time.afterMs(time.between(500, 2000), this::strike);
    }

    private void strike() {
        boolean awaitsShard = world.placement().orElseThrow().shards().stream()
                .anyMatch(shard -> shard.id() != Shard.DIRECTORY_ID
                        && shard.node(shard.preferred()).equals(victim.name())
                        && !victim.leads(shard.id()));
        limitMs = isPrimed && !awaitsShard ? USUAL_LIMIT_MS : LIMIT_MS;
        time.count(isPrimed ? "primed failovers" : "unprimed failovers", 1);
        Set<Machine> all = Set.copyOf(world.machines());
        switch (time.random().nextInt(4)) {
            case 3 -> {
                victim.kill();
                cure = victim::start;
                noticedWithinMs = CRASH_NOTICED_MS;
            }
            case 0 -> {
                victim.cutPower();
                cure = victim::start;
            }
            case 1 -> cure = victim.freeze();
            default -> {
                List<Runnable> cuts = List.of(
                        world.wires().add(new Wires.Trouble(Set.of(victim), all, 1, 0, false)),
                        world.wires().add(new Wires.Trouble(all, Set.of(victim), 1, 0, false)));
                cure = () -> cuts.forEach(Runnable::run);
            }
        }
        time.trace(() -> "FAULT " + victim + " is gone");
        time.afterMs(noticedWithinMs, this::requireNoticed);
        long struckMs = time.nowMs();
        forEachWrite((machine, path) ->
                write(machine, path, path.contains("payouts") ? Probe.PAYOUT : Probe.CHECKOUT, struckMs));
    }

    private void forEachWrite(BiConsumer<Machine, String> action) {
        for (Machine machine : world.machines()) {
            for (int number = 0; number < 4 && machine != victim; number++) {
                action.accept(machine, "/v1/checkouts/" + machine + number);
                action.accept(machine, "/v1/sellers/probe" + number + "/payouts/" + machine);
            }
        }
    }

    private void requireNoticed() {
        for (Shard shard : world.placement().orElseThrow().shards()) {
            int replicaId = shard.replicaIdOf(victim.name());
            for (Machine machine : world.machines()) {
                if (replicaId != Shard.NO_REPLICA_ID
                        && machine != victim
                        && shard.replicaIdOf(machine.name()) != Shard.NO_REPLICA_ID) {
                    Violation.unless(
                            machine.node().view().liveLeader(shard.id()) != replicaId,
                            "%s still follows %s after %d ms",
                            machine,
                            victim,
                            noticedWithinMs);
                }
            }
        }
    }

    private void write(Machine machine, String path, String json, long struckMs) {
        waiting++;
        world.client().call(machine, "PUT", path, json, reply -> {
            waiting--;
            slowestMs = Math.max(slowestMs, time.nowMs() - struckMs);
            Violation.unless(
                    reply.isSuccess() && slowestMs <= limitMs, "%d ms after %s went: %s", slowestMs, victim, reply);
        });
    }

    @Override
    public void heal() {
        Violation.unless(waiting == 0, "writes still wait for %s", victim);
        time.count("slowest write, up to %d ms".formatted(Math.ceilDiv(slowestMs, 250) * 250), 1);
        cure.run();
    }

    /** A node that is back takes its share of the leaders again. */
    @Override
    public String unfinished() {
        for (Shard shard : world.placement().orElseThrow().shards()) {
            Machine preferred =
                    world.machine(shard.assignments().get(shard.preferred()).node());
            if (!preferred.leads(shard.id())) {
                return preferred + " doesn't lead shard " + shard.id();
            }
        }
        return "";
    }
}
