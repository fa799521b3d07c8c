package pay.tessaly.engine.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NewestRowsTest {
    private final NewestRows newest = new NewestRows();
    private final ArrayDeque<Runnable> answers = new ArrayDeque<>();

    private static Connector.Page pageAfter(String cursor, int total) {
        int from = cursor.isEmpty() ? 0 : Integer.parseInt(cursor);
        int to = Math.min(total, from + 100);
        return new Connector.Page(
                IntStream.range(from, to)
                        .mapToObj(i -> new Transaction(
                                "t" + i, 1, List.of(new Transaction.Row("r" + i, "fee", "", "", "USD", 1))))
                        .toList(),
                to == total ? "" : Integer.toString(to));
    }

    private List<String> ask(long skipped, int total) {
        List<String> ids = new ArrayList<>();
        newest.read(
                skipped,
                1000,
                (cursor, then) -> answers.add(() -> then.accept(pageAfter(cursor, total))),
                rows -> rows.forEach(dated -> ids.add(dated.row().id())));
        return ids;
    }

    private void answerAll() {
        while (!answers.isEmpty()) {
            answers.remove().run();
        }
    }

    @Test
    void overlappingReadsSeeEveryPageOnce() {
        List<String> first = ask(0, 250);
        List<String> second = ask(0, 250);
        answerAll();
        assertThat(first).hasSize(250).endsWith("r249").isEqualTo(second);
    }

    @Test
    void aLongHistoryIsListedOnlyToTheLimit() {
        List<String> last = ask(NewestRows.MAX_ROWS - 1, 1_000_000);
        answerAll();
        assertThat(last).containsExactly("r9999");
    }
}
