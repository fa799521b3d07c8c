package pay.tessaly.load.plan;

import java.util.Arrays;
import java.util.Collection;
import java.util.random.RandomGenerator;

/** Draws an index with a probability in proportion to its weight. */
final class Weighted {
    private final double[] cumulative;

    Weighted(double[] weights) {
        cumulative = new double[weights.length];
        double sum = 0;
        for (int index = 0; index < weights.length; index++) {
            sum += weights[index];
            cumulative[index] = sum;
        }
    }

    static Weighted of(Collection<Double> weights) {
        return new Weighted(weights.stream().mapToDouble(Double::doubleValue).toArray());
    }

    /** Draws among the indexes from {@code first} on. */
    int draw(RandomGenerator random, int first) {
        double low = first == 0 ? 0 : cumulative[first - 1];
        double point = low + random.nextDouble() * (cumulative[cumulative.length - 1] - low);
        if (point <= low) {
            return first;
        }
        int found = Arrays.binarySearch(cumulative, first, cumulative.length, point);
        return Math.min(found < 0 ? -found - 1 : found, cumulative.length - 1);
    }
}
