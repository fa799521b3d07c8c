package pay.tessaly.money.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.money.saga.Outcome.Result.SUCCEEDED;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;

/** Random refunds, chargebacks and write-offs of two legs are made under release 0.2, and compared with the same under the latest. */
class OldChargebacksTest {
    private static final Split LEG = new Split(1552, 86, 39);
    private static final List<String> SELLERS = List.of("a", "b");

    @ParameterizedTest
    @EnumSource(names = {"V0_3", "V0_4"})
    void anUpgradeLeavesWhatTheSameHistoryLeavesAfterIt(FeatureLevel firstUpgrade) {
        IntStream.range(0, 600).forEach(seed -> {
            History old = new History(seed, FeatureLevel.V0_2);
            History control = new History(seed, FeatureLevel.LATEST);
            old.shop.upgrade(firstUpgrade);
            old.upgradeAndMend();
            assertThat(old.shop.checkout().returns())
                    .as("seed %d", seed)
                    .isEqualTo(control.shop.checkout().returns());

            old.winAndRefundAll(seed);
        });
    }

    /** Release 0.3 books a win against another leg's break, or refuses it. Its row offers it again. */
    @Test
    void whatRelease03BookedWronglySinceIsMended() {
        IntStream.range(0, 600).forEach(seed -> {
            History old = new History(seed, FeatureLevel.V0_2);
            old.shop.upgrade(FeatureLevel.V0_3);
            old.wins.stream().filter(_ -> old.random.nextBoolean()).forEach(old.shop::reconcile);
            old.upgradeAndMend();

            old.winAndRefundAll(seed);
        });
    }

    /** Release 0.3 keeps a leg's fee and tax within bounds when a refund comes back, which can correct them already. */
    @Test
    void whatRelease03CorrectedByItselfIsNotCorrectedAgain() {
        IntStream.range(0, 1500).forEach(seed -> {
            History old = new History(seed, FeatureLevel.V0_2, new Split(1549, 388, 265));
            old.shop.upgrade(FeatureLevel.V0_3);
            old.paidOfA.forEach((id, amount) -> {
                if (old.random.nextInt(4) > 0) {
                    old.shop.failLate(Kind.REFUND, id, amount);
                    old.atGateway += amount;
                }
            });
            old.wins.forEach(old.shop::reconcile);
            old.refund("more", "a", 1 + old.random.nextInt(900));
            old.upgradeAndMend();

            old.winAndRefundAll(seed);
        });
    }

    @Test
    void winsOfBothLegsUnderRelease03AreMended() {
        IntStream.range(0, 600).forEach(seed -> {
            History old = new History(seed, FeatureLevel.V0_2);
            old.shop.upgrade(FeatureLevel.V0_3);
            old.wins.forEach(old.shop::reconcile);
            old.upgradeAndMend();

            old.winAndRefundAll(seed);
        });
    }

    /** Wins, failed refunds and write-offs come under 0.3, before the leader has read the history, and before its corrections. */
    @Test
    void aSharedBreakIsMendedWheneverItsLegsChange() {
        IntStream.range(0, 2000).forEach(seed -> {
            History old = new History(seed, FeatureLevel.V0_2, new Split(1100, 97, 61));
            old.shop.upgrade(FeatureLevel.V0_3);
            old.goOn();
            old.shop.upgrade(FeatureLevel.LATEST);
            old.goOn();
            old.shop.mend(old::goOn);

            old.winAndRefundAll(seed);
        });
    }

    @Test
    void refundsOfOneAmountThatComeBackAtAnyTimeLeaveNoUnit() {
        IntStream.range(0, 3000).forEach(seed -> {
            History old = new History(seed, FeatureLevel.V0_2, new Split(1549, 388, 265), _ -> 1 + seed % 500);
            old.shop.upgrade(FeatureLevel.V0_3);
            old.goOn();
            old.goOn();
            old.shop.upgrade(FeatureLevel.LATEST);
            old.shop.mend(old::goOn);
            old.winAndRefundAll(seed);
        });
    }

    private static final class History {
        final Random random;
        final ReconciledShop shop;
        final List<ReconcileCommand.TakeBack> wins = new ArrayList<>();
        final NavigableMap<String, Long> paidOfA = new TreeMap<>();
        final Split sold;
        long atGateway;

        History(int seed, FeatureLevel level) {
            this(seed, level, LEG);
        }

        History(int seed, FeatureLevel level, Split sold) {
            this(seed, level, sold, random -> 1 + random.nextInt(900));
        }

        History(int seed, FeatureLevel level, Split sold, ToIntFunction<Random> amounts) {
            this.sold = sold;
            atGateway = 2 * sold.amount();
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            shop = new ReconciledShop(level, false, sold, sold);
            shop.settle(Kind.AUTHORIZATION, "", SUCCEEDED);
            SELLERS.forEach(seller -> shop.settle(Kind.CAPTURE, seller, SUCCEEDED));
            shop.emptyOutbox();
            for (int step = 0; step < 8; step++) {
                String seller = SELLERS.get(random.nextInt(2));
                long amount = amounts.applyAsInt(random);
                switch (random.nextInt(5)) {
                    case 0, 1 -> refund("r" + step, seller, amount);
                    case 2, 3 -> chargeBack("cb" + step, seller, amount);
                    default -> shop.reconciliation().breaks().list(0, true, 1).forEach(this::writeOff);
                }
            }
        }

        void writeOff(Break open) {
            shop.reconcile(new ReconcileCommand.Resolve(open.number(), Break.Resolution.WRITE_OFF, "lost"));
        }

        void refund(String id, String seller, long amount) {
            if (!((Refund) shop.apply(new CheckoutCommand.AskRefund("c", id, seller, amount))).isFinal()) {
                atGateway -= shop.settle(Kind.REFUND, id, SUCCEEDED);
                if (seller.equals("a")) {
                    paidOfA.put(id, amount);
                }
                shop.emptyOutbox();
            }
        }

        void chargeBack(String id, String seller, long amount) {
            var ref = new OperationRef(Kind.CAPTURE, "c", seller, 1);
            String capture = ReconciledShop.idOf(Kind.CAPTURE, seller);
            shop.reconcile(new ReconcileCommand.TakeBack(
                    new Movement(id, Movement.Type.CHARGEBACK, "USD", amount, capture), ref));
            wins.add(new ReconcileCommand.TakeBack(
                    new Movement("won-" + id, Movement.Type.CHARGEBACK_REVERSAL, "USD", amount, capture), ref));
        }

        void goOn() {
            wins.stream().filter(_ -> random.nextInt(3) == 0).forEach(shop::reconcile);
            if (random.nextBoolean()) {
                shop.reconciliation().breaks().list(0, true, 1).forEach(this::writeOff);
            }
            if (random.nextBoolean() && !paidOfA.isEmpty()) {
                Map.Entry<String, Long> paid = paidOfA.pollFirstEntry();
                shop.failLate(Kind.REFUND, paid.getKey(), paid.getValue());
                atGateway += paid.getValue();
            }
        }

        void upgradeAndMend() {
            shop.upgrade(FeatureLevel.LATEST);
            shop.mend();
        }

        void winAndRefundAll(int seed) {
            wins.forEach(shop::reconcile);
            assertThat(-shop.balance(Account.CLEARING)).as("seed %d", seed).isEqualTo(atGateway);
            for (int leg = 0; leg < SELLERS.size(); leg++) {
                long left = sold.amount() - shop.checkout().returns().leg(leg).refunded();
                if (left > 0) {
                    refund("rest" + leg, SELLERS.get(leg), left);
                }
            }
            assertThat(List.of(
                            Account.CLEARING,
                            Account.PAYABLE,
                            Account.FEES,
                            Account.TAX,
                            Account.SUSPENSE,
                            Account.WRITE_OFFS))
                    .as("seed %d", seed)
                    .allSatisfy(account ->
                            assertThat(shop.balance(account)).as("%s", account).isZero());
            assertThat(shop.payable()).as("seed %d", seed).isZero();
            assertThat(shop.reconciliation().breaks().openCount())
                    .as("seed %d", seed)
                    .isZero();
        }
    }
}
