package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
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
    void norIsOneAtTheSameAddress() {
        Shop shop = new Shop();
        World world = shop.world;
        Enabling.atOnce(world);
        shop.sell("c", "a");
        var copy = Map.copyOf(world.store().objects());
        shop.order("held", Shop.MANUAL, "a");
        world.machines().forEach(Machine::destroy);
        world.time().passMs(5000);
        world.store().replaceByCopyOf(copy);

        var operator = new ArchiveOperator(world);
        operator.start(operator.takeOver(() -> {}), 3);
        assertThat(operator.tryToPromote().text("code")).isEqualTo("may_be_copy");
    }

    @Test
    void norIsASnapshotThatIsOverTenMinutesOld() {
        Shop shop = new Shop();
        World world = shop.world;
        Enabling.atOnce(world);
        world.time().passMs(5000);
        var snapshot = new TreeMap<>(world.store().objects());
        shop.order("held", Shop.MANUAL, "a");
        world.machines().forEach(Machine::destroy);
        world.time().passMs(601_000);
        world.store().objects().clear();
        world.store().objects().putAll(snapshot);
        var operator = new ArchiveOperator(world);
        operator.start(operator.takeOver(() -> {}), 3);

        assertThat(operator.tryToPromote().text("detail")).contains("may be a snapshot");
        assertThat(shop.steps.require("promote", "{\"recover\": true}").text("stage"))
                .isEqualTo("replaying");
    }

    @Test
    @ExpectedToFail(value = "take-over-from-copy-leaves-old-nodes-paying", withExceptions = AssertionError.class)
    void norIsASnapshotOfItsVolume() {
        Shop shop = new Shop();
        World world = shop.world;
        Enabling.atOnce(world);
        shop.sell("c", "a");
        world.time().passMs(5000);
        // The one store plays the original first, and then the copy.
        var copy = new TreeMap<>(world.store().objects());
        world.gateway().setWeather(Weather.parse(Promotion.SLOW_BANK));
        shop.payOut("a", "by-old", 1);
        world.machines().forEach(Machine::destroy);
        world.time().passMs(5000);
        world.store().objects().clear();
        world.store().objects().putAll(copy);
        world.gateway().setWeather(Weather.INSTANT);
        new ArchiveOperator(world).loseAllAndRestore();
        shop.payOut("a", "by-new", 5);

        assertThat(shop.made(OperationType.PAYOUT)).hasSizeLessThan(2);
    }
}
