package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.simulation.store.Enabling;

/** No one of the small objects that a take-over leaves decides which cluster is restored. */
class LostMarksTest extends ArchivedShop {
    @BeforeEach
    void archiveSales() {
        Enabling.atOnce(world);
        sell(60);
        restartAll();
        sell(1);
    }

    @ParameterizedTest
    @CsvSource({"/successor, true", "/successor, false", "/predecessor, true", "/predecessor, false"})
    void theLiveClusterIsRestored(String mark, boolean isLost) {
        assertRestoresAll();
        sell(1);

        spoilOldest(mark, isLost);

        assertRestoresAll();
    }

    @Test
    void aStandbyDoesNotPassForLive() {
        long old = operator.liveClusterId();
        loseAllAndStandBy();
        time.passMs(10_000);

        spoilOldest("/predecessor", true);

        assertThat(operator.liveClusterId()).isEqualTo(old);
    }

    @Test
    void thoseOfEveryTakeOverAreWrittenAgain() {
        String first = ownFolder();
        assertRestoresAll();
        assertRestoresAll();
        List<String> marks = List.of(first + "/successor", first + "/sealed", ownFolder() + "/predecessor");

        marks.forEach(store.objects()::remove);
        time.passMs(6 * 60_000);

        assertThat(store.objects().keySet()).containsAll(marks);
        assertRestoresAll();
    }
}
