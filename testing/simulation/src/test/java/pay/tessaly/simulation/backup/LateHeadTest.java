package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;

/** The store carries out a head's write long after its repeat, and after later heads. */
class LateHeadTest extends ArchivedShop {
    @BeforeEach
    void archiveASale() {
        Enabling.atOnce(world);
        sell(1);
        time.passMs(10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void thatHidesNoLoss(int namesOfEachNode) {
        Runnable landLate = holdTheFirstWriteOf(namesOfEachNode);
        List<String> before = objectsIn("/log/");
        assertThat(shop.call("PUT", "/v1/sellers/a/payout-holds/h", "{\"reason\": \"a check\"}")
                        .isSuccess())
                .isTrue();
        world.machines().forEach(Machine::destroy);
        time.passMs(1000);
        landLate.run();
        objectsIn("/log/").stream().filter(name -> !before.contains(name)).forEach(store.objects()::remove);

        assertRestoresAll();
        assertThat(shop.call("GET", "/v1/sellers/a/payout-holds/h", "").status())
                .isEqualTo(200);
    }

    @Test
    void andWhatItLeavesBehindIsSweptEvenIfDamaged() {
        holdTheFirstWriteOf(3).run();
        time.passMs(3000);
        List<String> seconds =
                objectsIn("/head/").stream().filter(name -> name.contains("-")).toList();
        assertThat(seconds).isNotEmpty();
        seconds.forEach(name -> store.objects().put(name, new byte[100]));
        time.passMs(11 * 60_000);

        assertThat(objectsIn("/head/")).hasSize(3);
        assertRestoresAll();
    }

    private Runnable holdTheFirstWriteOf(int namesOfEachNode) {
        Set<String> held = new HashSet<>();
        Runnable landLate = store.holdWrites(
                name -> name.contains("/head/") && held.size() < 3 * namesOfEachNode && held.add(name));
        time.passMs(6000);
        return landLate;
    }
}
