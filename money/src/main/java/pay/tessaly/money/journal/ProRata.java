package pay.tessaly.money.journal;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * Shares an amount's fee and tax among its refunds, so that the running totals stay within one minor unit of
 * proportional. Rounding each refund alone lets the errors add up. Rounding each total alone can put more fee and tax
 * into a small refund than its amount. This is Balinski and Young's quota method, with fee, tax and the rest as parties.
 * The card and the sources of {@link Funding} share a refund in the same way.
 */
public final class ProRata {
    private static final int FEE = 0;
    private static final int TAX = 1;

    private ProRata() {}

    /** The split of the next {@code amount} of {@code whole}, of which {@code taken} is gone already. */
    public static Split next(Split whole, Split taken, long amount) {
        long[] shares = next(parties(whole), parties(taken), amount);
        return new Split(amount, shares[FEE], shares[TAX]);
    }

    /** Each party's share of the next {@code amount}. That takes none beyond its weight, if the weights have room for it. */
    public static long[] next(long[] weights, long[] before, long amount) {
        long[] after = before.clone();
        long whole = Arrays.stream(weights).sum();
        long total = Arrays.stream(before).sum() + amount;
        long left = amount;
        for (int party = 0; party < weights.length; party++) {
            long floor = scale(weights[party], total, whole);
            long owed = Math.clamp(floor - before[party], 0, left);
            after[party] += owed;
            left -= owed;
        }
        // Fewer units are left than there are parties. Each goes to a party below its quota: the one whose next unit is
        // due soonest.
        for (; left > 0; left--) {
            int soonest = -1;
            for (int party = 0; party < weights.length; party++) {
                if (isLess(after[party], whole, weights[party], total)
                        && (soonest < 0
                                || isLess(after[party] + 1, weights[soonest], after[soonest] + 1, weights[party]))) {
                    soonest = party;
                }
            }
            after[soonest]++;
        }
        Arrays.setAll(after, party -> after[party] - before[party]);
        return after;
    }

    /** The share of a value that goes with this part of the whole, rounded down. */
    public static long scale(long value, long part, long whole) {
        return product(value, part).divide(BigInteger.valueOf(whole)).longValueExact();
    }

    /**
     * What must be added to the fee or tax that refunds have given back, to bring it within one unit of its share. A whole
     * refund's share is exact.
     *
     * @param part the whole's fee or tax
     */
    public static long shortfall(long part, long whole, long given, long refunded) {
        BigInteger[] share = product(part, refunded).divideAndRemainder(BigInteger.valueOf(whole));
        long floor = share[0].longValueExact();
        boolean isExact = share[1].signum() == 0;
        long slack = isExact && refunded > 0 && refunded < whole ? 1 : 0;
        return Math.clamp(given, floor - slack, floor + (isExact ? slack : 1)) - given;
    }

    private static long[] parties(Split split) {
        return new long[] {split.fee(), split.tax(), split.amount() - split.fee() - split.tax()};
    }

    private static boolean isLess(long a, long b, long c, long d) {
        return product(a, b).compareTo(product(c, d)) < 0;
    }

    private static BigInteger product(long a, long b) {
        return BigInteger.valueOf(a).multiply(BigInteger.valueOf(b));
    }
}
