package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import pay.tessaly.money.journal.ProRata;
import pay.tessaly.money.journal.Split;

class ProRataTest {
    @Test
    void everySmallLegStaysInProportionWhateverTheSizeOfItsRefunds() {
        for (int amount = 1; amount <= 24; amount++) {
            for (int fee = 0; fee <= amount; fee++) {
                for (int tax = 0; fee + tax <= amount; tax++) {
                    for (long size = 1; size <= 4; size++) {
                        long most = size;
                        refundAll(new Split(amount, fee, tax), left -> Math.min(left, most));
                    }
                }
            }
        }
    }

    @Test
    void soDoLargeOnesWithRefundsOfEverySize() {
        Random random = new Random(1);
        for (int leg = 0; leg < 2000; leg++) {
            long amount = random.nextLong(1, leg % 2 == 0 ? 300 : Split.MAX_AMOUNT);
            long fee = random.nextLong(amount + 1);
            refundAll(
                    new Split(amount, fee, random.nextLong(amount - fee + 1)),
                    left -> 1 + random.nextLong(random.nextBoolean() ? Math.min(left, 2) : left / 8 + 1));
        }
    }

    private static void refundAll(Split leg, LongUnaryOperator nextAmount) {
        Split taken = Split.whole(0);
        while (taken.amount() < leg.amount()) {
            taken = taken.plus(ProRata.next(leg, taken, nextAmount.applyAsLong(leg.amount() - taken.amount())));
            assertThat(isNear(taken.fee(), leg.fee(), taken, leg) && isNear(taken.tax(), leg.tax(), taken, leg))
                    .as("%s of %s", taken, leg)
                    .isTrue();
        }
        assertThat(taken).isEqualTo(leg);
    }

    private static boolean isNear(long given, long ofLeg, Split taken, Split leg) {
        BigInteger whole = BigInteger.valueOf(leg.amount());
        BigInteger exact = BigInteger.valueOf(ofLeg).multiply(BigInteger.valueOf(taken.amount()));
        return BigInteger.valueOf(given).multiply(whole).subtract(exact).abs().compareTo(whole) < 0;
    }
}
