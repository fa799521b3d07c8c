package pay.tessaly.money.saga;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import pay.tessaly.money.saga.DeadlineIndex.Deadline;

class SortedDeadlinesTest {
    @Test
    void theyComeOutByTimeAndThenPositionWithEveryRepeat() {
        var deadlines = new SortedDeadlines();
        var model = new PriorityQueue<Deadline>();
        Random random = new Random(1);
        for (int step = 0; step < 4000 || !model.isEmpty(); step++) {
            if (step < 4000 && (model.isEmpty() || random.nextInt(5) < 3)) {
                var added = new Deadline(random.nextInt(20), random.nextInt(20));
                deadlines.add(added.dueMs(), added.position());
                model.add(added);
            } else {
                assertThat(deadlines.first()).isEqualTo(model.element());
                assertThat(deadlines.removeFirst()).isEqualTo(model.remove().position());
            }
        }
        assertThat(deadlines.isEmpty()).isTrue();
    }
}
