package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class YoungCopyTest {
    private static final String HOLD = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "capture": "manual",
             "legs": [{"seller": "s", "amount": 5}]}""";

    private final Timeline time = new Timeline(1, null);
    private final Shape shape =
            Shape.small(time).withNodes(3, 0).withShards(1, 1).withLogSegmentBytes(1 << 20);

    @Test
    void copiesThatAreSyncedBackBeforeTheNextSealHaltTheShards() {
        World world = new World(time, shape);
        world.found();
        time.passMs(3000);
        List<Machine> all = world.machines();
        List<MemoryDisk> copies;
        int tries = 0;
        do {
            time.passMs(300);
            copies = all.stream().map(machine -> machine.disk().copyAsRead()).toList();
            assertThat(world.client()
                            .await("PUT", "/v1/checkouts/c" + tries++, HOLD)
                            .isSuccess())
                    .isTrue();
        } while (!sealsOf(copies).equals(sealsOf(all.stream().map(Machine::disk).toList())) && tries < 20);
        assertThat(tries).isLessThan(20);
        for (int each = 0; each < all.size(); each++) {
            all.get(each).replaceDisk(all.get(each).disk().syncedFrom(copies.get(each)));
        }

        // The doubt outlasts a start that ends at once.
        all.forEach(Machine::start);
        all.forEach(Machine::cutPower);
        all.forEach(Machine::start);

        requireHalt(all);
    }

    @Test
    @ExpectedToFail(value = "copy-from-before-seals", withExceptions = AssertionError.class)
    void copiesFromBeforeThereWereSealsHaltTheShards() {
        World world = new World(time, shape, FeatureLevel.V0_6);
        world.found();
        List<Machine> all = world.machines();
        List<MemoryDisk> copies =
                all.stream().map(machine -> machine.disk().copyFiles()).toList();
        world.client().await("PUT", "/v1/checkouts/c", HOLD);
        for (int each = 0; each < all.size(); each++) {
            all.get(each).replaceDisk(copies.get(each));
        }
        all.forEach(Machine::upgrade);
        all.forEach(Machine::start);

        requireHalt(all);
    }

    private void requireHalt(List<Machine> all) {
        time.passMs(15_000);
        assertThat(all.stream().flatMap(machine -> machine.node().view().replicas().values().stream()))
                .isNotEmpty()
                .allMatch(replica -> replica.state() == ReplicaStatus.State.HALTED);
    }

    private static List<Long> sealsOf(List<MemoryDisk> disks) {
        return disks.stream()
                .map(disk -> disk.identity("seal-a") + disk.identity("seal-b"))
                .toList();
    }
}
