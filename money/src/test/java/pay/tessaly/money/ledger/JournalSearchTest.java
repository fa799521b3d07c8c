package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Split;

class JournalSearchTest {
    private static final int ENTRIES = 40_000;
    private static final int BEFORE_UPGRADE = 15_000;
    private static final int ENTRIES_A_DAY = 8640;
    private static final int BETWEEN_MARKS = 4096;

    @Test
    void aTimeIsFoundWithinAMarkOrBeforeTheUpgradeWithinItsDay() {
        Desk desk = new Desk();
        long startMs = desk.nowMs;
        List<Long> positions = new ArrayList<>();
        for (int entry = 0; entry < ENTRIES; entry++) {
            if (entry == BEFORE_UPGRADE) {
                desk.ledger().upgrade(FeatureLevel.V0_3);
            }
            // Entries come in fives with one time, so some of those have a mark among them.
            desk.nowMs = startMs + entry / 5 * 50_000L;
            positions.add(desk.sell("s" + entry % 100, "USD", "c" + entry, Split.whole(1)));
        }
        desk.restart();

        for (int first = 0; first < ENTRIES; first += 5) {
            desk.reads = 0;
            long position = desk.ledger().journal().positionBefore(startMs + first / 5 * 50_000L);
            int found = Collections.binarySearch(positions, position);
            int passed = first - (found < 0 ? -found - 1 : found);
            assertThat(passed).isBetween(0, first > BEFORE_UPGRADE + BETWEEN_MARKS ? BETWEEN_MARKS : ENTRIES_A_DAY);
            assertThat(desk.reads).isLessThan(6);
        }
    }
}
