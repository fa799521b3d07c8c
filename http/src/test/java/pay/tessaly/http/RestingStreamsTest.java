package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestingStreamsTest {
    private static final Ticket.Office<String> OFFICE = (_, _, _, _) -> {};

    private final Map<Integer, Call> asleep = new HashMap<>();
    private final List<Integer> woken = new ArrayList<>();
    private final RestingStreams resting = new RestingStreams(Runnable::run, call -> {
        Call added = asleep.remove(call.id);
        assertThat(List.of(call.deadlineNs, call.isHead, call.onResponse()))
                .isEqualTo(List.of(added.deadlineNs, added.isHead, added.onResponse()));
        woken.add(call.id);
    });

    /** The last one starts just below the highest stream id. */
    @ParameterizedTest
    @ValueSource(ints = {1, 777, Integer.MAX_VALUE - 40_002})
    void eachCallWakesOnceAsItWasAdded(int firstId) {
        var random = new SplittableRandom(firstId);
        int lapped = 0;
        for (int step = 0; step < 20_000; step++) {
            int id = firstId + 2 * step;
            woken.clear();
            add(id, random);
            lapped += woken.size();
            for (int answers = random.nextInt(4); answers > 0; answers--) {
                // Even ids, and those of calls that have ended, must wake nothing.
                requireToWakeOnly(Math.max(0, id - random.nextInt(step / 10 + 2)));
            }
            if (step % 1000 == 999) {
                requireToWakeThoseDueBy(random.nextLong(100));
            }
            assertThat(resting.size()).isEqualTo(asleep.size());
        }
        assertThat(lapped).isPositive();
        requireToWakeThoseDueBy(Long.MAX_VALUE);
        assertThat(resting.size()).isZero();
    }

    private void add(int id, SplittableRandom random) {
        Consumer<Response> callback = random.nextBoolean()
                ? new Ticket<>(OFFICE, "holder " + id, random.nextLong(), random.nextLong())
                : _ -> woken.add(-id);
        var call = new Call(random.nextLong(-10, 1000), Runnable::run, callback);
        call.id = id;
        call.isHead = random.nextBoolean();
        asleep.put(id, call);
        resting.add(call);
    }

    private void requireToWakeOnly(int id) {
        List<Integer> expected = asleep.containsKey(id) ? List.of(id) : List.of();
        woken.clear();
        resting.wake(id);
        assertThat(woken).isEqualTo(expected);
    }

    private void requireToWakeThoseDueBy(long deadlineNs) {
        List<Integer> due = asleep.values().stream()
                .filter(call -> call.deadlineNs <= deadlineNs)
                .map(call -> call.id)
                .toList();
        woken.clear();
        long earliestNs = resting.wakeThoseDueBy(deadlineNs);
        assertThat(woken).containsExactlyInAnyOrderElementsOf(due);
        assertThat(earliestNs)
                .isEqualTo(asleep.values().stream()
                        .mapToLong(call -> call.deadlineNs)
                        .min()
                        .orElse(Long.MAX_VALUE));
    }
}
