package pay.tessaly.load.plan;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import pay.tessaly.load.workload.Workload;

/** Draws the sellers and amounts of a cart. Every part of a run has the same popular and hot sellers. */
final class Carts {
    private static final int MAX_AMOUNT = 99_999_999;

    private final Workload workload;
    private final Weighted ranks;
    private final int[] sellerByRank;
    private final int[][] hotSellers;

    Carts(Workload workload) {
        this.workload = workload;
        Workload.Sellers sellers = workload.sellers();
        Random random = new Random(workload.seed());
        ranks = new Weighted(IntStream.rangeClosed(1, sellers.count())
                .mapToDouble(rank -> Math.pow(rank, -sellers.zipfS()))
                .toArray());
        sellerByRank = shuffled(sellers.count(), random);
        hotSellers = sellers.hot().stream()
                .map(hot -> Arrays.copyOf(shuffled(sellers.count(), random), hot.sellers()))
                .toArray(int[][]::new);
    }

    private static int[] shuffled(int count, Random random) {
        return IntArrays.shuffle(IntStream.range(0, count).toArray(), random);
    }

    /** Fills {@code sellers[from..to)} with different sellers. */
    void drawSellers(RandomGenerator random, double timeS, int[] sellers, int from, int to) {
        int filled = from;
        for (int spell = 0; spell < hotSellers.length && filled == from; spell++) {
            Workload.Hot hot = workload.sellers().hot().get(spell);
            if (timeS >= hot.fromS() && timeS < hot.toS() && random.nextDouble() < hot.share()) {
                sellers[filled++] = hotSellers[spell][random.nextInt(hot.sellers())];
            }
        }
        // Leading ranks that are in the cart are left out of the draw, or a steep skew would redraw for ever.
        int firstFreeRank = 0;
        while (filled < to) {
            while (contains(sellers, from, filled, sellerByRank[firstFreeRank])) {
                firstFreeRank++;
            }
            int seller = sellerByRank[ranks.draw(random, firstFreeRank)];
            if (!contains(sellers, from, filled, seller)) {
                sellers[filled++] = seller;
            }
        }
    }

    int drawAmount(RandomGenerator random) {
        Workload.Amount amount = workload.amount();
        return Math.clamp(
                Math.round(amount.medianMinor() * Math.exp(amount.sigma() * random.nextGaussian())), 1, MAX_AMOUNT);
    }

    private static boolean contains(int[] sellers, int from, int to, int seller) {
        for (int index = from; index < to; index++) {
            if (sellers[index] == seller) {
                return true;
            }
        }
        return false;
    }
}
