package pay.tessaly.simulation.backup;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** A restore's cache may have been filled from a later state of the store than the copy that is restored from. */
class EarlierRestoreTest {
    private static final String PATH = "/v1/checkouts/challenged";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, EvictionStories.shape(time));

    @Test
    void aChallengeTimesOutThoughTheCacheHadLetItsRecordGo() {
        world.found();
        Enabling.atOnce(world).keepLocal(30_000);
        EvictedOrders orders = new EvictedOrders(world);
        Promotion.expect(world.client().await("PUT", PATH + "?wait=5", """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_3ds", "legs": [{"seller": "bob", "amount": 1000}],
             "three_d_secure": {"return_url": "https://shop.example", "timeout_s": 60}}"""), "status", "requires_action");
        orders.sellNew(60);
        storeNewBases();
        Map<String, byte[]> earlier = new TreeMap<>(world.store().objects());
        orders.await(this::hasTimedOut, "the timeout");
        storeNewBases();
        ArchiveOperator operator = new ArchiveOperator(world);
        operator.drill();

        world.machines().forEach(Machine::destroy);
        world.store().replaceByCopyOf(earlier);
        operator.start(operator.takeOver(() -> {}), 3);
        operator.promote();

        orders.await(this::hasTimedOut, "the timeout in the restored cluster");
    }

    private boolean hasTimedOut() {
        return world.client().get(PATH).path("status").asString().equals("compensated");
    }

    /** Each new leader starts with one. */
    private void storeNewBases() {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        time.passMs(10_000);
    }
}
