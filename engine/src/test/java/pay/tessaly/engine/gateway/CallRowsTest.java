package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Encoder;

class CallRowsTest {
    private final CallRows rows = new CallRows();

    private List<String> rowsOf(int key) {
        List<String> found = new ArrayList<>();
        for (int row = rows.first(key); row != CallRows.NONE; row = rows.next(row)) {
            found.add(rows.mark(row) + rows.contents(row).text());
        }
        return found;
    }

    @Test
    void itKeepsWhatAMapOfListsWouldWhileItFillsAndDrains() {
        Map<Integer, List<String>> model = new HashMap<>();
        Random random = new Random(1);
        for (int step = 0; step < 60_000; step++) {
            int key = random.nextInt(-200, 200);
            List<String> expected = model.computeIfAbsent(key, _ -> new ArrayList<>());
            if (step / 10_000 % 3 == 0 && random.nextInt(4) > 0) {
                String text = step + "x".repeat(random.nextInt(step % 50 == 0 ? 5000 : 200));
                rows.add(key, 0, (byte) (step % 4), new Encoder().text(text));
                expected.add(step % 4 + text);
            } else if (!expected.isEmpty()) {
                int place = random.nextInt(expected.size());
                int row = rows.first(key);
                for (int skipped = 0; skipped < place; skipped++) {
                    row = rows.next(row);
                }
                expected.remove(place);
                assertThat(rows.remove(key, row) == CallRows.NONE).isEqualTo(place == expected.size());
            }
            assertThat(rowsOf(key)).isEqualTo(expected);
        }
        assertThat(rows.isEmpty()).isTrue();
    }

    @Test
    void aBlockKeepsItsFirstRowsTimeWhenItMovesAndWhenTheClockWraps() {
        long startMs = (1L << Integer.SIZE) - 10;
        rows.add(7, startMs, (byte) 0, new Encoder().text("first"));
        rows.add(7, startMs + 50, (byte) 0, new Encoder().text("x".repeat(1000)));

        assertThat(rows.keysOlderThan(_ -> 100, startMs + 99).toIntArray()).isEmpty();
        assertThat(rows.keysOlderThan(_ -> 100, startMs + 100).toIntArray()).containsExactly(7);

        rows.setTime(7, startMs + 50);

        assertThat(rows.keysOlderThan(_ -> 100, startMs + 149).toIntArray()).isEmpty();
    }
}
