package pay.tessaly.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.store.ShardFiles;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class LongRepairTest {
    private static final String SALE = "/v1/checkouts/sale";
    private static final String HISTORY = "shards/1/history";
    private static final String INDEX = "shards/1/index";

    /** More than the consensus library keeps in memory. */
    private static final int COMMITS = 4000;

    /** Each start begins a new file of the log, and so many make a checkpoint due. */
    private static final int STARTS = 16;

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1).withLogSegmentBytes(4 << 20));

    @Test
    void aReplicaThatIsRestartedWhileItWaitsForARepairComesBack() {
        world.found();
        assertThat(world.client().await("PUT", SALE + "?wait=9", Probe.CHECKOUT).text("status"))
                .isEqualTo("completed");
        restartAgainAndAgain(world.machines());
        for (int repeat = 0; repeat < COMMITS; repeat++) {
            world.client().await("PUT", SALE, Probe.CHECKOUT);
        }
        world.machines().forEach(Machine::kill);

        Machine hurt = world.machine("n0");
        int records = requireNonNull(hurt.disk().read(HISTORY)).length - (int) ShardFiles.START;
        assertThat(hurt.disk().damage(HISTORY, ShardFiles.START, new byte[records]))
                .isTrue();
        restartAgainAndAgain(List.of(hurt));
        world.machines().forEach(Machine::start);

        assertThat(time.passUntil(world::isReady, 30_000))
                .as("ready: %s", world)
                .isTrue();
        assertThat(world.client().get(SALE).path("status").asString()).isEqualTo("completed");
    }

    @Test
    void damageThatIsScatteredOverAllReplicasIsRepairedWithinAMinute() {
        world.found();
        for (int sale = 0; sale < 400; sale++) {
            world.client().await("PUT", SALE + sale + "?wait=9", Probe.CHECKOUT);
        }
        restartAgainAndAgain(world.machines());
        time.passMs(30_000);
        int places = 60;
        long gap = requireNonNull(world.machine("n0").disk().read(HISTORY)).length / (places + 1);
        for (int place = 1; place <= places; place++) {
            for (int replica = 0; replica < 2; replica++) {
                world.machines().get((place + replica) % 3).disk().damage(HISTORY, place * gap, new byte[8]);
            }
        }

        time.passMs(60_000);

        assertThat(world.machines()).noneMatch(machine -> machine.disk().isDamaged(HISTORY));
    }

    /** With no index, none can load before it has read all of its history. */
    @Test
    void replicasThatAllWaitForARepairGiveEachOtherWhatTheyLack() {
        world.found();
        for (int sale = 0; sale < 20; sale++) {
            world.client().await("PUT", SALE + sale + "?wait=9", Probe.CHECKOUT);
        }
        restartAgainAndAgain(world.machines());
        world.machines().forEach(Machine::kill);

        long place = ShardFiles.START;
        for (Machine machine : world.machines()) {
            machine.disk().list(INDEX).forEach(run -> machine.disk().lose(INDEX + '/' + run));
            place += machine.disk().size(HISTORY) / 4;
            assertThat(machine.disk().damage(HISTORY, place, new byte[8])).isTrue();
        }
        world.machines().forEach(Machine::start);

        assertThat(time.passUntil(world::isReady, 30_000))
                .as("ready: %s", world)
                .isTrue();
        assertThat(world.machines()).noneMatch(machine -> machine.disk().isDamaged(HISTORY));
    }

    private void restartAgainAndAgain(List<Machine> machines) {
        for (int start = 0; start < STARTS; start++) {
            machines.forEach(Machine::kill);
            machines.forEach(Machine::start);
            time.passMs(2000);
        }
    }
}
