package pay.tessaly.simulation.backup;

import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.MemoryStore;
import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.world.World;
import static org.assertj.core.api.Assertions.assertThat;
/** The state {@code on} means that a restore would lose nothing, whoever leads. */
class ArchiveStateTest {
    private final Shop shop = new Shop();
    private final World world = shop.world;

    @Test
    void itIsOnOnlyOnceTheStoreSaysSoAndStaysOnWhileLeadersChange() {
        shop.sell("c", "a");
        Runnable mend = world.store().refuseWrites(name -> name.contains("/placement/") && isComplete());
        shop.call("PUT", Enabling.PATH, "{\"url\": \"" + MemoryStore.URL + "\"}");
        assertThat(world.time().passUntil(this::isComplete, 30_000)).isTrue();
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

    private boolean isComplete() {
        return world.placement().map(ArchiveSetting::of).filter(setting -> setting.stage().isComplete()).isPresent();
    }

    private String state() {
        return world.client().get(Enabling.PATH).path("state").asString();
    }
}
