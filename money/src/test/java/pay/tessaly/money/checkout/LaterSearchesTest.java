package pay.tessaly.money.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Ownership;

class LaterSearchesTest {
    private static final long MINUTE_MS = 60_000;

    private final Desk history = new Desk();
    private LaterSearches searches = new LaterSearches(history, new Ownership());

    private FeatureLevel level = FeatureLevel.V0_6;

    /** Each command is followed by a restart. */
    private void apply(Encodable command, long minute) {
        Decoder in = new Decoder(command.toBytes());
        PartTag.take(in);
        searches.apply(in, minute * MINUTE_MS, Effects.NONE);
        Decoder image = new Decoder(searches.toBytes());
        searches = new LaterSearches(history, new Ownership());
        searches.upgrade(level);
        searches.load(image);
    }

    /** The minutes of a month at which the checkout is due, if each search is answered at once. */
    private List<Long> searchesAfter(long firstMinute) {
        List<Long> minutes = new ArrayList<>();
        for (long minute = firstMinute; minute < 31 * 24 * 60; minute++) {
            if (searches.hasMoreToWake(minute * MINUTE_MS)) {
                apply(LaterSearches.wake(), minute);
            }
            if (searches.due().containsKey("c")) {
                minutes.add(minute);
                apply(LaterSearches.searched("c", List.of(), false), minute);
            }
        }
        return minutes;
    }

    @Test
    void anOlderLevelStopsOnceAWeekHasPassed() {
        apply(LaterSearches.searched("c", List.of(), false), 15);

        assertThat(searchesAfter(15)).containsExactly(30L, 60L, 120L, 240L, 480L, 960L, 1920L, 3840L, 7680L, 15_360L);
    }

    @Test
    void thePausesGoOnDoublingForAHoldThatComesWeeksLate() {
        level = FeatureLevel.V0_7;
        apply(LaterSearches.searched("c", List.of(), false), 15);

        assertThat(searchesAfter(15)).hasSize(11).endsWith(7680L, 15_360L, 30_720L);
        assertThat(searches.hasMoreToWake(61_440 * MINUTE_MS)).isTrue();
    }

    @Test
    void aSecondWatchReplacesTheSearchesOfTheFirst() {
        apply(LaterSearches.searched("c", List.of(), false), 15);
        apply(LaterSearches.searched("c", List.of(), false), 20);

        assertThat(searchesAfter(20)).startsWith(35L, 65L).hasSize(10);
    }

    @Test
    void aConclusiveSearchIsTheLast() {
        apply(LaterSearches.searched("c", List.of(), false), 15);
        apply(LaterSearches.wake(), 30);
        apply(LaterSearches.searched("c", List.of(), true), 30);

        assertThat(searchesAfter(30)).isEmpty();
    }

    @Test
    void anOutageKeepsOnlySoManyInMemoryAndLosesNone() {
        for (int number = 0; number < 3000; number++) {
            apply(LaterSearches.searched("c" + number, List.of("hold"), false), 15);
        }
        List<String> searched = new ArrayList<>();
        while (searches.hasMoreToWake(30 * MINUTE_MS)) {
            for (int repeats = 0; repeats < 100; repeats++) {
                apply(LaterSearches.wake(), 30);
            }
            assertThat(searches.due().values())
                    .hasSize(LaterSearches.MAX_DUE)
                    .allMatch(search -> search.released().equals(List.of("hold")));
            for (String id : List.copyOf(searches.due().keySet())) {
                searched.add(id);
                apply(LaterSearches.searched(id, List.of(), false), 30);
            }
        }

        assertThat(searched).hasSize(3000).doesNotHaveDuplicates();
    }
}
