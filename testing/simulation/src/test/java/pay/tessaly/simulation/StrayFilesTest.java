package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryDisk;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class StrayFilesTest {
    @ParameterizedTest
    @ValueSource(strings = {"log/lost+found/file", "shards/lost+found/file", "log/1.bak", "shards/.snapshot/file"})
    void aNodeStartsBesideAFileThatIsNotItsOwn(String stray) {
        Timeline time = new Timeline(1, null);
        World world = new World(time, Shape.small(time).withNodes(3, 0));
        world.found();
        Machine machine = world.machine("n0");
        MemoryDisk disk = MemoryDisk.spare(time);
        disk.replace(stray, new byte[1]);

        machine.replaceDisk(disk);
        machine.start();
        time.passMs(1000);

        assertThat(time.passUntil(world::isReady, 30_000))
                .as("ready: %s", world)
                .isTrue();
        assertThat(disk.read(stray)).hasSize(1);
    }
}
