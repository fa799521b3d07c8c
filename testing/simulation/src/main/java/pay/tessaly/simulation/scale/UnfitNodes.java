package pay.tessaly.simulation.scale;

import java.util.List;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * One node is short of disk or has a wrong clock, or all are short of disk. One alone must soon lead nothing, be unready
 * and say why, and get its leaders back afterwards. Shared trouble must change nothing. No record may get a wrong time.
 */
public final class UnfitNodes implements Scenario {
    private static final long BEGIN_MS = 8000;
    private static final long STEP_DOWN_MS = 12_000;
    private static final long MAX_TIME_ERROR_MS = 2500;
    private static final long YEAR_MS = 365L * 86_400_000;

    private final World world;
    private final Timeline time;
    private final Machine victim;
    private final String check;
    private final boolean shared;
    private long placementVersion;

    public static Shape shape(Timeline time) {
        return Shape.small(time)
                .withNodes(time.random().nextInt(3, 10), 3)
                .withShards(3, 2)
                .withFaultyMs(30_000);
    }

    public UnfitNodes(World world) {
        this.world = world;
        world.time().timeSyncsExactly();
        time = world.time();
        victim =
                world.machine(time.any(world.placement().orElseThrow().shards()).node(0));
        check = time.chance(0.6) ? "clock" : "disk";
        shared = check.equals("disk") && time.chance(0.4);
        time.afterMs(BEGIN_MS, this::begin);
    }

    private void begin() {
        time.trace(() -> "FAULT " + check + " at " + (shared ? "every node" : victim));
        placementVersion = world.placement().orElseThrow().version();
        if (shared) {
            world.machines()
                    .forEach(machine -> time.afterMs(
                            time.between(1, 1000), () -> machine.disk().setNearlyFull(true)));
            time.repeat(200, world::isFaulty, this::expectNoChange);
            return;
        }
        if (check.equals("disk")) {
            victim.disk().setNearlyFull(true);
        } else {
            victim.setWallErrorMs(time.between(5000, YEAR_MS) * (time.chance(0.5) ? 1 : -1));
            time.repeat(100, world::isFaulty, this::expectRightTimes);
            restartSome();
        }
        time.afterMs(STEP_DOWN_MS, () -> time.repeat(500, world::isFaulty, this::expectSteppedDown));
    }

    /** A node that starts with a wrong clock has no earlier time to go by. */
    private void restartSome() {
        List<Machine> restarted = time.any(List.of(List.of(), List.of(victim), world.machines()));
        restarted.forEach(Machine::kill);
        restarted.forEach(machine -> time.afterMs(time.between(1, 2000), machine::start));
    }

    private void expectRightTimes() {
        for (Machine machine : world.machines()) {
            if (machine.isUp() && led(machine) > 0) {
                long errorMs = machine.node().reactors().getFirst().loop().wallMs() - Timeline.EPOCH_MS - time.nowMs();
                Violation.unless(
                        Math.abs(errorMs) < MAX_TIME_ERROR_MS,
                        "%s leads with a time that is %d ms off",
                        machine,
                        errorMs);
            }
        }
    }

    private void expectNoChange() {
        Violation.unless(world.isReady(), "shared trouble made a node unready");
        Violation.unless(
                world.placement().orElseThrow().version() == placementVersion, "shared trouble moved a leader");
    }

    private void expectSteppedDown() {
        Violation.unless(led(victim) == 0, "%s still leads%s", victim, world);
        for (Machine machine : world.machines()) {
            String why = machine.node().whyNotReady();
            Violation.unless(machine == victim ? why.contains(check) : why.isEmpty(), "%s says: %s", machine, why);
        }
        world.client()
                .call(
                        victim,
                        "GET",
                        "/metrics",
                        "",
                        reply -> Violation.unless(
                                reply.body().asString().contains("tpay_health_check_failing{check=\"" + check + "\"} 1")
                                        && reply.body().asString().contains("tpay_node_impaired 1"),
                                "the metrics don't say why: %s",
                                reply));
        world.client().call("GET", "/v1/cluster", "", reply -> {
            for (JsonNode node : reply.body().path("nodes")) {
                boolean isVictim = node.path("name").asString().equals(victim.name());
                List<String> failing = node.path("failing_checks")
                        .valueStream()
                        .map(each -> each.path("check").asString())
                        .toList();
                Violation.unless(
                        node.path("impaired").asBoolean(false) == isVictim
                                && failing.equals(isVictim ? List.of(check) : List.of()),
                        "the status is wrong: %s",
                        node);
            }
        });
    }

    private static long led(Machine machine) {
        return machine.node().view().replicas().values().stream()
                .filter(ReplicaStatus::leading)
                .count();
    }

    @Override
    public void heal() {
        time.afterMs(1000, () -> {
            world.machines().forEach(machine -> machine.disk().setNearlyFull(false));
            victim.setWallErrorMs(0);
        });
    }

    @Override
    public String unfinished() {
        return world.isReady() ? "" : victim + " has yet to recover";
    }
}
