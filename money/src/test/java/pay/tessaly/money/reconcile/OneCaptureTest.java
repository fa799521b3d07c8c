package pay.tessaly.money.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.ChargebackAllocation;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.LegDecisions;
import pay.tessaly.money.checkout.LegShare;
import pay.tessaly.money.checkout.LegTerms;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Outcome.Result;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** An order with one capture. Its leg a is for 3,000, b for 1,000, and a gift card pays all 500 of c. */
class OneCaptureTest {
    private static final List<Order.Leg> LEGS = List.of(
            new Order.Leg("a", Split.whole(3000)),
            new Order.Leg("b", Split.whole(1000)),
            new Order.Leg("c", Split.whole(500), Funding.of("gift", 500)));

    private ReconciledShop shop = held(false, LEGS);
    private int ids;

    private static ReconciledShop held(boolean manual, List<Order.Leg> legs) {
        var submit = new CheckoutCommand.Submit("c", new Order("u", "USD", "tok", 900, manual, legs));
        var shop = new ReconciledShop(FeatureLevel.LATEST, submit.withOneCapture());
        shop.settle(Kind.AUTHORIZATION, "", Result.SUCCEEDED);
        return shop;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # what happens after the sale                        | a    | b    | in suspense
        dispute 2000                                         | 1500 | 500  | 0
        refund a 2000, dispute 1000                          | 500  | 500  | 0
        refund b 1000, dispute 3000                          | 0    | 0    | 0
        refund b 600, dispute 4000                           | 0    | 0    | -600
        asked b 600, dispute 4000, declined                  | 0    | 0    | 0
        dispute 2000, refund b 500, win 2000                 | 3000 | 500  | 0
        dispute 2000, refund b 500, win 1000                 | 2250 | 250  | 0
        dispute 400, refund a 2700, dispute 500, win 500     | 0    | 900  | 0
        dispute 400, refund a 2700, dispute 500, win 400     | 300  | 500  | 0
        dispute 400, refund a 2700, dispute 500, win 900     | 300  | 1000 | 0
        win 2000, dispute 2000                               | 3000 | 1000 | 0
        refund a 1000, failure                               | 0    | 0    | -1000
        """)
    void lateFactsAreSharedAmongTheLegs(String story, long a, long b, long suspense) {
        shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
        List.of(story.split(", ", -1)).forEach(event -> play(event.split(" ", -1)));
        assertThat(List.of(
                        balance("seller:a:payable"),
                        balance("seller:b:payable"),
                        balance("platform:suspense"),
                        balance("platform:refunds_due")))
                .containsExactly(a, b, suspense, 0L);
    }

    private void play(String[] words) {
        switch (words[0]) {
            case "dispute" -> tell(Movement.Type.CHARGEBACK, Long.parseLong(words[1]));
            case "win" -> tell(Movement.Type.CHARGEBACK_REVERSAL, Long.parseLong(words[1]));
            case "failure" -> shop.failLate(Kind.CAPTURE, "", 4000);
            case "restore" -> shop.apply(new RestorationCommand.Begin(++ids));
            case "finish" -> shop.apply(new RestorationCommand.End());
            case "declined" -> shop.settle(Kind.REFUND, "r", Result.DECLINED);
            default -> {
                shop.apply(new CheckoutCommand.AskRefund("c", "r", words[1], Long.parseLong(words[2])));
                if (words[0].equals("refund")) {
                    shop.settle(Kind.REFUND, "r", Result.SUCCEEDED);
                }
            }
        }
    }

    @Test
    void aRefundIsCappedByItsLegAndNamesTheSharedCapture() {
        assertThat(shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED)).isEqualTo(4000);
        shop.apply(new CheckoutCommand.AskRefund("c", "much", "b", 1001));
        shop.apply(new CheckoutCommand.AskRefund("c", "all", "b", 1000));
        assertThat(shop.openCalls())
                .singleElement()
                .extracting(GatewayCall::amount, GatewayCall::subject)
                .containsExactly(1000L, "CAPTURE-");
    }

    @Test
    void aCaptureThatWinsAgainstTheVoidIsRefundedOnceLessItsChargeback() {
        shop.apply(new CheckoutCommand.Signal("c", CheckoutCommand.Action.CANCEL));
        tell(Movement.Type.CHARGEBACK, 1001);
        shop.settle(Kind.VOID, "", Result.SUCCEEDED);
        shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
        assertThat(shop.settle(Kind.REVERSAL, "", Result.SUCCEEDED)).isEqualTo(2999);
        assertThat(shop.checkout().phase()).isEqualTo(Checkout.Phase.COMPENSATED);
        assertThat(shop.balances()).isEmpty();
    }

    @Test
    void legsWaitForTheLastDecisionAndThenNeedNoVoid() {
        shop = held(true, LEGS);
        shop.apply(new CheckoutCommand.CaptureLeg("c", "a", new LegTerms(1200, 0, 0, "parcel")));
        shop.apply(new CheckoutCommand.CaptureLeg("c", "c", LegTerms.WHOLE));
        assertThat(shop.openCalls()).isEmpty();
        assertThat(shop.balances()).isEmpty();
        shop.apply(new CheckoutCommand.CancelLeg("c", "b"));
        assertThat(shop.openCalls())
                .singleElement()
                .extracting(GatewayCall::reason)
                .isEqualTo("legs:xc:0:0:parcel,c,w");
        assertThat(shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED)).isEqualTo(1200);
        assertThat(shop.checkout().phase()).isEqualTo(Checkout.Phase.COMPLETED);
        assertThat(List.of(balance("seller:a:payable"), balance("seller:b:payable"), balance("seller:c:payable")))
                .containsExactly(1200L, 0L, 500L);
    }

    @Test
    void aDeclinedCaptureFailsEveryShippedLegAlsoOneThatNeedsNoCard() {
        shop = held(true, LEGS);
        List.of("c", "b", "a")
                .forEach(seller -> shop.apply(new CheckoutCommand.CaptureLeg("c", seller, LegTerms.WHOLE)));
        shop.settle(Kind.CAPTURE, "", Result.DECLINED);
        shop.settle(Kind.VOID, "", Result.SUCCEEDED);
        assertThat(shop.checkout().reason()).isEqualTo(Checkout.Reason.CAPTURE_DECLINED);
        assertThat(shop.balances()).isEmpty();
    }

    @Test
    void theLongestTermsFitTheGatewaysMetadata() {
        long third = Split.MAX_AMOUNT / 3;
        List<Order.Leg> legs = IntStream.range(0, Order.MAX_LEGS)
                .mapToObj(leg -> new Order.Leg("s" + leg, new Split(Split.MAX_AMOUNT, third, third)))
                .toList();
        shop = held(true, legs);
        legs.forEach(leg -> shop.apply(new CheckoutCommand.CaptureLeg(
                "c", leg.seller(), new LegTerms(Split.MAX_AMOUNT - 1, third, third, "p".repeat(64)))));
        String label = shop.openCalls().getFirst().reason();
        assertThat(label).hasSizeBetween(4500, 4700);
        assertThat(LegDecisions.isLabelOf(shop.checkout().order(), label)).isTrue();
    }

    @Test
    void eachShareOfAChargebackIsAllocatedByItself() {
        shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
        tell(Movement.Type.CHARGEBACK, 2000);
        assertThat(shop.reconciliation().lateFacts(0, 1).getFirst().legs())
                .containsExactly(new LegShare("a", 1500), new LegShare("b", 500));
        assertThat(shop.apply(allocation("b", 501))).isEqualTo(Verdict.EXCEEDS_CHARGEBACK);
        shop.apply(allocation("b", 500));
        shop.apply(allocation("a", 100));
        assertThat(List.of(balance("seller:a:payable"), balance("seller:b:payable")))
                .containsExactly(1600L, 1000L);
        tell(Movement.Type.CHARGEBACK_REVERSAL, 2000);
        assertThat(List.of(balance("seller:a:payable"), balance("seller:b:payable"), balance("platform:goodwill")))
                .containsExactly(3000L, 1000L, 0L);
    }

    @Test
    void financeMovesAChargebackBetweenLegsUntilAShareIsAllocated() {
        shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
        tell(Movement.Type.CHARGEBACK, 2000);
        assertThat(shop.apply(division(999, 1001))).isEqualTo(Verdict.SHARES_DONT_FIT);
        assertThat(shop.apply(division(1000, 999))).isEqualTo(Verdict.SHARES_DONT_FIT);
        assertThat(shop.apply(division(1000, 1000))).isEqualTo(Verdict.OK);
        assertThat(List.of(balance("seller:a:payable"), balance("seller:b:payable")))
                .containsExactly(2000L, 0L);
        shop.apply(allocation("b", 1000));
        assertThat(List.of(shop.apply(division(1000, 1000)), shop.apply(division(1999, 1))))
                .containsExactly(Verdict.OK, Verdict.SHARES_FIXED);
        tell(Movement.Type.CHARGEBACK_REVERSAL, 2000);
        assertThat(List.of(balance("seller:a:payable"), balance("seller:b:payable")))
                .containsExactly(3000L, 1000L);
    }

    @ParameterizedTest
    @CsvSource({"114, 108", "720, 714", "4, 3", "-1, 162"})
    void aHoldIsGivenUpBeforeTheExpiryThatTheGatewayStates(long statedH, long deadlineH) {
        var submit = new CheckoutCommand.Submit("c", new Order("u", "USD", "tok", 900, true, LEGS));
        shop = new ReconciledShop(FeatureLevel.LATEST, submit.withOneCapture());
        long createdMs = shop.checkout().createdAtMs();
        long statedMs = statedH < 0 ? createdMs : createdMs + statedH * 3_600_000;
        shop.apply(new CheckoutCommand.Settle(
                new Outcome(shop.openCalls().getFirst().ref(), Result.SUCCEEDED, "hold", "", statedMs)));
        assertThat(shop.checkout().timesOutAtMs()).isEqualTo(createdMs + deadlineH * 3_600_000);
    }

    @Test
    void aRestoredRefundThatIsStillOpenIsSettledByARowWithNoTerms() {
        shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
        shop.apply(new CheckoutCommand.AskRefund("c", "r", "b", 300));
        shop.failLate(Kind.REFUND, "r", 300);
        shop.apply(RestorationCommand.BookRefund.ofRow(
                new OperationRef(Kind.REFUND, "c", "r", 1), 300, "CAPTURE-", "REFUND-r"));
        assertThat(balance("seller:b:payable")).isEqualTo(1000);
        assertThat(shop.shard().find(Saga.key("c", "r")))
                .isInstanceOfSatisfying(
                        Refund.class, refund -> assertThat(refund.phase()).isEqualTo(Refund.Phase.SUCCEEDED));
    }

    /** A restore finds each refund with its terms, and may book it at any point among the disputes and wins, which keep their order. */
    @Test
    void sharesAreTheSameWhereverARestoreBooksEachRefund() {
        for (int seed = 0; seed < 2000; seed++) {
            var random = new Random(seed);
            shop = held(false, LEGS);
            shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
            List<Runnable> facts = new ArrayList<>();
            List<Runnable> refunds = new ArrayList<>();
            long disputed = 0;
            for (int event = 0; event < 6; event++) {
                boolean isWin = disputed > 0 && random.nextInt(3) == 0;
                if (isWin || random.nextBoolean()) {
                    long amount = 1 + random.nextLong(isWin ? disputed : 900);
                    disputed += isWin ? -amount : amount;
                    facts.add(() -> tell(isWin ? Movement.Type.CHARGEBACK_REVERSAL : Movement.Type.CHARGEBACK, amount));
                    facts.getLast().run();
                } else {
                    refund("r" + event, random.nextBoolean() ? "a" : "b", 1 + random.nextInt(700), refunds);
                }
            }
            Map<String, Long> before = Map.copyOf(shop.balances());

            shop = held(false, LEGS);
            shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
            refunds.forEach(refund -> facts.add(random.nextInt(facts.size() + 1), refund));
            facts.forEach(Runnable::run);
            assertThat(shop.balances()).as("seed %d", seed).isEqualTo(before);
        }
    }

    /** Callbacks come in any order, and the feed has the true one. */
    @ParameterizedTest
    @CsvSource({"2000, false", "1000, true", "3000, true"})
    void aWinOfNoOpenDisputesAmountIsLeftToTheFeed(long amount, boolean isLeft) {
        shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
        tell(Movement.Type.CHARGEBACK, 2000);

        var win = new Movement("win", Movement.Type.CHARGEBACK_REVERSAL, "USD", amount, "CAPTURE-");
        assertThat(shop.books().needsFeed(win, new OperationRef(Kind.CAPTURE, "c", "", 1)))
                .isEqualTo(isLeft);
    }

    /** A win of 1,000 of the open dispute may have come first, and would be taken for the new one's. */
    @ParameterizedTest
    @CsvSource({"0, false", "1000, false", "2000, true"})
    void aDisputeThatCouldTakeAnothersWinIsLeftToTheFeed(long open, boolean isLeft) {
        shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
        if (open > 0) {
            tell(Movement.Type.CHARGEBACK, open);
        }

        var next = new Movement("next", Movement.Type.CHARGEBACK, "USD", 1000, "CAPTURE-");
        assertThat(shop.books().needsFeed(next, new OperationRef(Kind.CAPTURE, "c", "", 1)))
                .isEqualTo(isLeft);
    }

    /** It is divided by what the legs have got back, which a win that waits for the feed would change. */
    @Test
    @ExpectedToFail(value = "overtaken-win-divides-the-next-dispute-otherwise", withExceptions = AssertionError.class)
    void soIsALargerOne() {
        aDisputeThatCouldTakeAnothersWinIsLeftToTheFeed(500, true);
    }

    /** The two stories leave the gateway with the same record, if the refund is refused there or never sent. */
    @Test
    void aRefundThatLeavesNoTraceChangesTheShares() {
        lateFactsAreSharedAmongTheLegs("dispute 2000", 1500, 500, 0);
        shop = held(false, LEGS);
        lateFactsAreSharedAmongTheLegs("asked b 1000, dispute 2000, declined", 1000, 1000, 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # what happens after the sale                | the break
        dispute 2000                                 |
        restore, dispute 2000                        | SHARES_IN_DOUBT 2000 OPEN
        restore, dispute 4000                        |
        dispute 2000, restore, win 500               |
        restore, finish, dispute 2000                |
        restore, finish, restore, dispute 2000       | SHARES_IN_DOUBT 2000 OPEN
        """)
    void aRestoreOpensABreakForSharesThatItCantKnow(String story, @Nullable String found) {
        shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
        List.of(story.split(", ", -1)).forEach(event -> play(event.split(" ", -1)));
        assertThat(shop.breaks()).isEqualTo(Stream.ofNullable(found).toList());
        assertThat(balance("platform:suspense")).isZero();
    }

    /** @param found takes what books it after a restore, if it is made */
    private void refund(String id, String seller, long amount, List<Runnable> found) {
        shop.apply(new CheckoutCommand.AskRefund("c", id, seller, amount));
        for (GatewayCall call : shop.openCalls()) {
            shop.settle(Kind.REFUND, id, Result.SUCCEEDED);
            var row = RestorationCommand.BookRefund.ofRow(call.ref(), amount, "CAPTURE-", "REFUND-" + id);
            found.add(() -> shop.apply(row.withTerms(call.reason(), FeatureLevel.LATEST)));
        }
    }

    private static CheckoutCommand division(long a, long b) {
        return new CheckoutCommand.Divide("c", "fact-1", List.of(new LegShare("a", a), new LegShare("b", b)), 0);
    }

    private static CheckoutCommand allocation(String seller, long amount) {
        return new CheckoutCommand.Allocate(new ChargebackAllocation(
                "c", seller, "fact-1", "USD", 2000, Split.whole(amount), Requester.UNKNOWN, 0, true));
    }

    private void tell(Movement.Type type, long amount) {
        shop.reconcile(new ReconcileCommand.TakeBack(
                new Movement("fact-" + ++ids, type, "USD", amount, "CAPTURE-"),
                new OperationRef(Kind.CAPTURE, "c", "", 1)));
    }

    private long balance(String account) {
        return shop.balances().getOrDefault(account, 0L);
    }
}
