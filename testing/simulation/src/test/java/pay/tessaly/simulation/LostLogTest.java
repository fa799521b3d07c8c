package pay.tessaly.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.store.DamageCounts;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** Logs have holes, or are gone. A shard that may have lost a confirmed write halts. */
class LostLogTest {
    private static final String SALE = "/v1/checkouts/sale";
    private static final int SALES = 40;

    /** What a few checkouts write to the log. */
    private static final int HOLE_BYTES = 1500;

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1).withLogSegmentBytes(1 << 20));

    @BeforeEach
    void sellAndCutPower() {
        world.found();
        for (int number = 0; number < SALES; number++) {
            world.client().await("PUT", SALE + number + "?wait=9", Probe.CHECKOUT);
        }
        time.passMs(3000);
        world.machines().forEach(Machine::cutPower);
    }

    @Test
    void logsWithHolesInDifferentPlacesRepairEachOther() {
        IntStream.range(0, 3).forEach(node -> punch(node, node + 1));

        assertAllIsBack();
    }

    @Test
    void anUnharmedReplicaThatLagsFillsAHoleThatBothOthersHave() {
        world.machines().forEach(Machine::start);
        time.passUntil(world::isReady, 60_000);
        machine(2).cutPower();
        world.client().await(() -> machine(0), "PUT", SALE + "-last?wait=9", Probe.CHECKOUT);
        time.passMs(3000);
        world.machines().forEach(Machine::cutPower);
        IntStream.range(0, 2)
                .forEach(node -> punch(node, 2, machine(node).disk().list("log").getFirst()));

        assertAllIsBack();
        assertThat(world.client().await("GET", SALE + "-last", "").text("status"))
                .isEqualTo("completed");
    }

    @Test
    void entriesThatNoLogHasHaltTheShard() {
        IntStream.range(0, 3).forEach(node -> punch(node, 2));

        assertHalts();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoFoldersWithoutTheirLogsDoNotPassForOldDisks(boolean onlyTheNewestFile) {
        world.machines().forEach(Machine::start);
        sellUntilAllHaveCheckpoints();
        world.machines().forEach(Machine::cutPower);
        removeLog(machine(0), onlyTheNewestFile);
        removeLog(machine(1), onlyTheNewestFile);

        assertHalts();
        world.machines().forEach(Machine::cutPower);
        assertHalts();
    }

    @Test
    void oneFolderWithoutItsLogIsRepaired() {
        removeLog(machine(0), false);

        assertAllIsBack();
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 10, 14, 18, 22, 26, 30})
    void aReplicaThatWasBeingMadeIsNotDamaged(int diskSteps) {
        Machine empty = machine(0);
        empty.wipe();
        empty.disk().cutPowerAtStep(diskSteps);
        world.machines().forEach(Machine::start);
        time.passUntil(() -> !empty.isUp(), 10_000);

        assertAllIsBack();
        assertThat(empty.node().damage().found(DamageCounts.Part.CHECKPOINT)).isZero();
    }

    /** Each start begins a log file, and every replica saves a checkpoint within 14 of them. */
    private void sellUntilAllHaveCheckpoints() {
        for (int start = 0; start < 16; start++) {
            world.client().await("PUT", SALE + "-later" + start + "?wait=9", Probe.CHECKOUT);
            world.machines().forEach(Machine::kill);
            world.machines().forEach(Machine::start);
            time.passUntil(world::isReady, 60_000);
        }
    }

    private Machine machine(int node) {
        return world.machines().get(node);
    }

    private static void removeLog(Machine machine, boolean onlyTheNewestFile) {
        int newest = machine.disk().list("log").stream()
                .mapToInt(Integer::parseInt)
                .max()
                .orElseThrow();
        List.of(onlyTheNewestFile ? "log/" + newest : "log", "log-summary").forEach(machine.disk()::delete);
    }

    /** Zeroes a stretch so many quarters into the node's last log file. */
    private void punch(int node, long quarters) {
        punch(node, quarters, machine(node).disk().list("log").getLast());
    }

    private void punch(int node, long quarters, String name) {
        Machine machine = machine(node);
        String file = "log/" + name;
        byte[] log = requireNonNull(machine.disk().read(file));
        int used = log.length;
        while (log[used - 1] == 0) {
            used--;
        }
        machine.disk().damage(file, used * quarters / 4, new byte[HOLE_BYTES]);
    }

    private void assertAllIsBack() {
        world.machines().forEach(Machine::start);
        assertThat(time.passUntil(world::isReady, 60_000)).as("%s", world).isTrue();
        assertThat(IntStream.range(0, SALES).mapToObj(number -> world.client().await("GET", SALE + number, "")))
                .allMatch(reply -> reply.text("status").equals("completed"));
        assertThat(world.client().get("/v1/intake").path("payouts").asString()).isEqualTo("open");
    }

    private void assertHalts() {
        world.machines().forEach(Machine::start);
        time.passMs(30_000);
        assertThat(world.machines())
                .allMatch(machine ->
                        requireNonNull(machine.node().view().replicas().get(1)).state() == ReplicaStatus.State.HALTED);
    }
}
