package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.World;

/** The state {@code on} means that a restore would lose nothing, whoever leads. */
class ArchiveStateTest {
    private final Shop shop = new Shop();
    private final World world = shop.world;

    @Test
    void itIsOnOnlyOnceTheStoreSaysSoAndStaysOnWhileLeadersChange() {
        shop.sell("c", "a");

        shop.call("PUT", Enabling.PATH, "{\"url\": \"" + MemoryStore.URL + "\"}");
        Placement closing = await(ArchiveSetting.Stage.CLOSING);
        Names.Epoch epoch = new Names(closing.clusterId()).epoch(1);
        Runnable mend = world.store()
                .refuseWrites(name ->
                        name.startsWith(epoch.placements()) && name.compareTo(epoch.placement(closing.version())) > 0);
        await(ArchiveSetting.Stage.CLOSED);
        world.time().passMs(5000);
        assertThat(state()).isEqualTo("closing");

        mend.run();
        Enabling.atOnce(world);
        world.time().passMs(2000);
        world.machines().getFirst().kill();
        for (int look = 0; look < 30; look++) {
            assertThat(state()).isEqualTo("on");
            world.time().passMs(100);
        }
        new ArchiveOperator(world).loseAllAndRestore();
        assertThat(shop.payable("a")).isEqualTo(1000);
    }

    private Placement await(ArchiveSetting.Stage stage) {
        assertThat(world.time()
                        .passUntil(
                                () -> world.placement()
                                        .map(ArchiveSetting::of)
                                        .filter(setting -> setting.stage() == stage)
                                        .isPresent(),
                                30_000))
                .isTrue();
        return world.placement().orElseThrow();
    }

    private String state() {
        return world.client().get(Enabling.PATH).path("state").asString();
    }
}
