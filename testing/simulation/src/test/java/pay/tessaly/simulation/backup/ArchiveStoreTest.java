package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.World;

/** What a bucket may do that a folder doesn't. */
class ArchiveStoreTest {
    private static final String ENABLE = "{\"url\": \"" + MemoryStore.URL + "\"}";

    private final Shop shop = new Shop();
    private final World world = shop.world;

    @Test
    void aStoreThatIgnoresConditionsIsRefused() {
        world.store().ignoreConditions();
        Reply reply = shop.call("PUT", Enabling.PATH, ENABLE);

        assertThat(reply.text("code")).isEqualTo("unusable_store");
        assertThat(reply.text("detail")).contains("ignores conditional writes");
    }

    @Test
    void soIsATakeOverFromACopyInOne() {
        Enabling.atOnce(world);
        world.store().ignoreConditions();

        assertThatThrownBy(() -> new ArchiveOperator(world).takeOver(() -> {}))
                .hasMessageContaining("ignores conditional writes");
        assertThat(world.store().objects().keySet()).noneMatch(name -> name.endsWith("sealed"));
    }

    @Test
    void aBaseWaitsForTheLastSegmentBelowIt() {
        IntStream.range(0, 100).forEach(number -> shop.sell("c" + number, "a"));
        Set<String> refused = new HashSet<>();
        world.store().refuseWrites(name -> {
            boolean isSegment = name.contains("/history/1/");
            if (isSegment) {
                refused.add(name);
            }
            return isSegment;
        });
        shop.call("PUT", Enabling.PATH, ENABLE);
        world.time().passMs(20_000);

        assertThat(refused).as("all are under way").hasSizeBetween(1, 3);
        assertThat(world.store().objects().keySet()).noneMatch(name -> name.contains("/base/1/"));
    }

    /** The longer history is beyond a new leader's first listing. */
    @ParameterizedTest
    @CsvSource({"200, 1", "4000, 70"})
    void aNewLeaderFillsTheGapThatOverlappingUploadsLeft(int sales, int stuck) {
        IntStream.range(0, sales).forEach(number -> shop.sell("c" + number, "a"));
        List<String> tried = new ArrayList<>();
        Runnable mend = world.store().refuseWrites(name -> {
            if (name.contains("/history/1/") && !tried.contains(name)) {
                tried.add(name);
            }
            return tried.indexOf(name) == stuck;
        });
        shop.call("PUT", Enabling.PATH, ENABLE);
        world.time().passMs(20_000);
        assertThat(world.store().objects()).containsKey(tried.get(stuck + 1));
        assertThat(world.store().objects().keySet()).noneMatch(name -> name.contains("/base/1/"));

        world.machines().forEach(Machine::kill);
        mend.run();
        world.machines().forEach(Machine::start);
        Enabling.atOnce(world);
        new ArchiveOperator(world).loseAllAndRestore();
        assertThat(shop.payable("a")).isEqualTo(sales * 1000L);
    }
}
