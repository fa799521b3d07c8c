package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.World;

/** A take-over that seals a copy of the store, which the old nodes never read. */
class CopiedArchiveTest {
    @Test
    void isNotPromotedAsIfItHadStoppedThem() {
        Shop shop = new Shop();
        World world = shop.world;
        shop.call("PUT", Enabling.PATH, "{\"url\": \"" + MemoryStore.OTHER_URL + "\"}");
        world.time().passMs(20_000);
        shop.sell("c", "a");
        world.store().objects().putAll(world.storeAt(MemoryStore.OTHER_URL).objects());
        var operator = new ArchiveOperator(world);
        operator.start(operator.takeOver(() -> {}), 3);

        assertThat(operator.tryToPromote().text("code")).isEqualTo("may_be_copy");
        assertThat(shop.steps.require("promote", "{\"recover\": true}").text("stage"))
                .isEqualTo("replaying");
    }

    @Test
    @ExpectedToFail(value = "take-over-from-copy-leaves-old-nodes-paying", withExceptions = AssertionError.class)
    void norIsOneAtTheSameAddress() {
        World world = new Shop().world;
        Enabling.atOnce(world);
        List<String> old = world.machines().stream().map(Machine::name).toList();
        // To the new nodes, a store that the old ones no longer reach is just like a copy.
        var _ = world.store().cutOff(old::contains);
        var operator = new ArchiveOperator(world);
        operator.start(operator.takeOver(() -> {}), 3);

        assertThat(operator.tryToPromote().text("stage")).isNotEqualTo("live");
    }
}
