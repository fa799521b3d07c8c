package pay.tessaly.money.checkout;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the place of a win that was booked ahead of its chargeback, which shows by its being more than was disputed. */
final class EarlyWins {
    private EarlyWins() {}

    /**
     * A dispute with just the amount of such a win was over before the others, as far as can be told, so the two go first. Any other
     * such win waits until enough is disputed.
     *
     * @param story each dispute's amount, and each win's as a negative one, as they were booked
     * @return its positions, in an order in which they can have happened
     */
    static List<Integer> sorted(List<Long> story) {
        List<Integer> pairs = new ArrayList<>();
        List<Integer> others = new ArrayList<>();
        List<Integer> waiting = new ArrayList<>();
        long open = 0;
        for (int event = 0; event < story.size(); event++) {
            long amount = story.get(event);
            if (pairs.contains(event)) {
                continue;
            }
            if (open + amount >= 0) {
                others.add(event);
                open += amount;
                while (!waiting.isEmpty() && open + story.get(waiting.getFirst()) >= 0) {
                    open += story.get(waiting.getFirst());
                    others.add(waiting.removeFirst());
                }
                continue;
            }
            int own = IntStream.range(event, story.size())
                    .filter(later -> story.get(later) == -amount && !pairs.contains(later))
                    .findFirst()
                    .orElse(-1);
            if (own < 0) {
                waiting.add(event);
            } else {
                pairs.addAll(List.of(own, event));
            }
        }
        pairs.addAll(others);
        pairs.addAll(waiting);
        return pairs;
    }
}
