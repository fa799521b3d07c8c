package pay.tessaly.money.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Allocation;
import pay.tessaly.money.checkout.ChargebackAllocation;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.checkout.RefundNote;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** Leg a costs 10,000 with a fee of 1,000 and a tax of 800. A coupon pays 2,000 of it, a gift card 3,000 and the card 5,000. */
class FundedLegTest {
    private static final Order.Leg LEG = new Order.Leg(
            "a", new Split(10_000, 1000, 800), Funding.of("coupon", 2000).plus(Funding.of("gift", 3000)));
    private static final List<String> ACCOUNTS = List.of(
            "gateway:clearing",
            "platform:funding:coupon",
            "platform:funding:gift",
            "seller:a:payable",
            "platform:fees",
            "platform:tax",
            "platform:goodwill",
            "platform:suspense");

    /**
     * The steps before the bar come in their order, and those after it in every order. A refund is its id, amount, fee, tax and
     * platform's share. The balances are those of {@link #ACCOUNTS}. Evening fee and tax out stops one unit short of their share.
     */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                           | ''                                          | -5000 -2000 -3000 8200 1000 800 0 0
            refund r 1000                                | paid r                                      | -4500 -1800 -2700 7380 900 720 0 0
            refund r 3333, refund s 1, refund t 6666     | paid r, paid s, paid t                      | 0 0 0 0 0 0 0 0
            refund r 1000 0 0 0                          | paid r                                      | -4500 -1800 -2700 7200 1000 800 0 0
            refund r 1000 -1 -1 1000                     | paid r                                      | -4500 -1800 -2700 8200 1000 800 -1000 0
            refund r 1000 -1 -1 300                      | paid r                                      | -4500 -1800 -2700 7680 900 720 -300 0
            refund r 10000 0 -1 0                        | paid r                                      | 0 0 0 -1000 1000 0 0 0
            refund r 5000 -1 0 0, refund s 2500          | paid r, paid s                              | -1250 -500 -750 1850 250 400 0 0
            refund r 5000 -1 0 300, refund s 2500        | declined r, paid s                          | -3750 -1500 -2250 6151 750 599 0 0
            refund r 5000 -1 0 300, paid r, refund s 2500| returned r, paid s, chargeback 900, won 900 | -3750 -1500 -2250 6151 750 599 0 0
            chargeback 5000, refund r 5000               | ''                                          | 0 0 0 -900 500 400 0 0
            chargeback 5000, refund r 5000               | won 5000                                    | -5000 0 0 4100 500 400 0 0
            refund r 4000                                | paid r, chargeback 5000                     | 2000 -1200 -1800 1920 600 480 0 -2000
            refund r 4000                                | declined r, chargeback 5000                 | 0 -2000 -3000 3200 1000 800 0 0
            refund r 4000, refund s 1000 0 0 500         | paid r, declined s, failed, chargeback 700, won 700 | 2000 0 0 0 0 0 0 -2000
            refund r 4000 0 0 100, paid r                | returned r, failed, chargeback 700, won 700 | 0 0 0 0 0 0 0 0
            chargeback 5000, allocate 500 400 4100       | ''                                          | 0 -2000 -3000 8200 500 400 -4100 0
            chargeback 5000, allocate 500 400 4100       | won 2500                                    | -2500 -2000 -3000 8200 750 600 -2050 0
            chargeback 5000, allocate 500 400 4100       | won 1234, won 3766                          | -5000 -2000 -3000 8200 1000 800 0 0
            chargeback 5000, allocate 1000 0 0, refund r 5000 | ''                                     | 0 0 0 -400 0 400 0 0
            chargeback 5000, allocate 1000 0 0, refund r 5000 | won 2000, won 3000                     | -5000 0 0 4099 501 400 0 0
            chargeback 2000, allocate 100 0 1900         | won 2000, chargeback 1000                   | -4000 -2000 -3000 7200 1000 800 0 0
            chargeback 1500, chargeback 2500, allocate 0 0 1500 | won 2500                             | -3500 -2000 -3000 8200 1000 800 -1500 0
            chargeback 1500, chargeback 2500, allocate 0 0 1500 | won 1500                             | -2500 -2000 -3000 5700 1000 800 0 0
            chargeback 1500, chargeback 2500, allocate 0 0 1500 | won 4000                             | -5000 -2000 -3000 8200 1000 800 0 0
            chargeback 1500, allocate 0 0 1500           | chargeback 2500, won 2500                   | -3500 -2000 -3000 8200 1000 800 -1500 0
            chargeback 1500, allocate 0 0 1500, won 700  | chargeback 700                              | -3500 -2000 -3000 7500 1000 800 -800 0
            chargeback 2500, won 1000, allocate 0 0 1500 | chargeback 2000, won 2000                   | -3500 -2000 -3000 8200 1000 800 -1500 0
            refund r 9800 0 0 0, refund s 200            | paid r, paid s                              | 0 0 0 0 0 0 0 0
            refund r 9800 0 0 0, refund s 200 -1 -1 1    | paid r, paid s                              | 0 0 0 1 0 0 -1 0
            refund r 9800 0 0 0, refund s 200 200 -1 0   | paid r, paid s                              | 0 0 0 -800 800 0 0 0
            refund r 9500 -1 0 0, refund s 250 -1 0 0    | paid r, paid s                              | -125 -50 -75 -575 25 800 0 0
            refund r 9800 0 0 0, refund s 200 0 -1 0     | paid r, paid s                              | 0 0 0 -1000 1000 0 0 0
            refund r 9800 0 0 0, refund s 200, paid s    | paid r, returned s                          | -100 -40 -60 -1600 1000 800 0 0
            refund r 2000, chargeback 2000, allocate 100 0 1900 | declined r, failed, won 2000         | 0 0 0 0 0 0 0 0
            """)
    void eachStoryLeavesTheseBalances(String first, String inAnyOrder, String balances) {
        Map<String, Long> expected = new TreeMap<>();
        List<String> numbers = List.of(balances.split(" "));
        IntStream.range(0, ACCOUNTS.size()).forEach(i -> expected.put(ACCOUNTS.get(i), Long.valueOf(numbers.get(i))));
        expected.values().removeIf(balance -> balance == 0);
        for (List<String> order : orders(steps(inAnyOrder))) {
            ReconciledShop shop = sold();
            Stream.concat(steps(first).stream(), order.stream()).forEach(step -> take(shop, step));
            assertThat(shop.balances()).as("%s", order).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            refund r 2000 1001 0 0                                      | EXCEEDS_FEE
            refund r 5000, refund s 2000 0 401 0                        | EXCEEDS_TAX
            chargeback 900, allocate 900 0 0, refund r 2000 101 0 0     | EXCEEDS_FEE
            chargeback 900, allocate 0 0 901                            | EXCEEDS_CHARGEBACK
            chargeback 900, won 900, allocate 0 0 1                     | EXCEEDS_CHARGEBACK
            chargeback 900, won 900, chargeback 500, allocate 0 0 1     | EXCEEDS_CHARGEBACK
            refund r 9000, paid r, chargeback 900, allocate 0 0 501     | EXCEEDS_CHARGEBACK
            chargeback 900, allocate 0 0 1, allocate 0 0 2              | ALREADY_ALLOCATED
            chargeback 900, allocate 0 0 900, allocate 0 0 900          | OK
            refund r 1000, refund r 1000 100 80 0                       | OK
            refund r 1000 0 -1 0, refund r 1000 0 80 0                  | OK
            refund r 1000 0 -1 0, refund r 1000                         | ID_REUSED
            refund r 1000, refund r 1000 -1 -1 5                        | ID_REUSED
            """)
    void theLastStepGetsThisAnswerAndChangesNothing(String story, Verdict verdict) {
        ReconciledShop shop = sold();
        List<String> steps = steps(story);
        steps.subList(0, steps.size() - 1).forEach(step -> take(shop, step));
        Map<String, Long> before = shop.balances();
        long end = shop.history().end();

        assertThat(take(shop, steps.getLast()) instanceof Verdict refusal ? refusal : Verdict.OK)
                .isEqualTo(verdict);
        assertThat(shop.balances()).isEqualTo(before);
        assertThat(shop.history().end()).isEqualTo(end);
    }

    /** The lost cluster made these refunds before the capture failed, and the first two took no tax. */
    @Test
    void lostRefundsOfAFailedSaleMayStateTheTaxThatWasLeft() {
        Funding sources = Funding.of("gift", 2).plus(Funding.of("credit", 1));
        ReconciledShop shop = sold(new Order.Leg("a", new Split(4, 0, 1), sources));
        shop.failLate(Kind.CAPTURE, "a", 1);

        assertThat(resend(shop, "r0", Allocation.USUAL)).isInstanceOf(Refund.class);
        assertThat(resend(shop, "r1", Allocation.USUAL)).isInstanceOf(Refund.class);
        assertThat(resend(shop, "r2", new Allocation(0, 1, 0))).isInstanceOf(Refund.class);
        assertThat(shop.balances()).isEmpty();
    }

    /** The lost cluster refused the second, since the first had taken all the tax. */
    @Test
    void aLostRefundOfAFailedSaleIsRefusedAgain() {
        ReconciledShop shop = sold(new Order.Leg("a", new Split(4, 0, 1), Funding.of("gift", 3)));
        shop.failLate(Kind.CAPTURE, "a", 1);

        assertThat(resend(shop, "r0", new Allocation(0, 1, 0))).isInstanceOf(Refund.class);
        assertThat(resend(shop, "r1", new Allocation(0, 1, 0))).isEqualTo(Verdict.EXCEEDS_TAX);
    }

    private static Reply resend(ReconciledShop shop, String id, Allocation allocation) {
        return shop.apply(new RestorationCommand.RefundToSources(
                new CheckoutCommand.AskRefund("c", id, "a", 1, allocation, RefundNote.NONE)));
    }

    /** The lost cluster gave the first unit to the coupon, and all the rest in a refund that the gateway shows. */
    @Test
    void aLostRefundIsBookedAlthoughAnEarlierOneNowRoundsOtherwise() {
        ReconciledShop shop = sold();
        take(shop, "chargeback 5000");
        shop.apply(new RestorationCommand.RefundToSources(new CheckoutCommand.AskRefund("c", "first", "a", 1)));
        assertThat(shop.balances()).containsEntry("platform:funding:gift", -2999L);

        shop.apply(RestorationCommand.BookRefund.ofRow(
                        new OperationRef(Kind.REFUND, "c", "rest", 1),
                        5000,
                        ReconciledShop.idOf(Kind.CAPTURE, "a"),
                        "op")
                .withTerms("1000:800+1999+3000:1:key", FeatureLevel.LATEST));

        assertThat(shop.balances()).isEqualTo(Map.of("gateway:clearing", 5000L, "platform:suspense", -5000L));
    }

    private static ReconciledShop sold() {
        return sold(LEG);
    }

    private static ReconciledShop sold(Order.Leg leg) {
        ReconciledShop shop = new ReconciledShop(FeatureLevel.LATEST, false, List.of(leg));
        assertThat(shop.settle(Kind.AUTHORIZATION, "", Outcome.Result.SUCCEEDED))
                .isEqualTo(leg.card());
        assertThat(shop.settle(Kind.CAPTURE, "a", Outcome.Result.SUCCEEDED)).isEqualTo(leg.card());
        return shop;
    }

    private static Reply take(ReconciledShop shop, String step) {
        List<String> words = List.of(step.split(" "));
        long[] numbers = words.stream()
                .filter(word -> word.matches("-?[0-9]+"))
                .mapToLong(Long::parseLong)
                .toArray();
        switch (words.getFirst()) {
            case "refund" -> {
                Allocation asked =
                        numbers.length == 1 ? Allocation.USUAL : new Allocation(numbers[1], numbers[2], numbers[3]);
                return shop.apply(
                        new CheckoutCommand.AskRefund("c", words.get(1), "a", numbers[0], asked, RefundNote.NONE));
            }
            case "allocate" -> {
                Movement chargeback = shop.reconciliation()
                        .lateFacts(0, 1)
                        .getFirst()
                        .booked()
                        .movement();
                var moved = new Split(Arrays.stream(numbers).sum(), numbers[0], numbers[1]);
                return shop.apply(new CheckoutCommand.Allocate(new ChargebackAllocation(
                        "c", "a", chargeback.id(), "USD", chargeback.amount(), moved, Requester.UNKNOWN, 0, false)));
            }
            case "paid", "declined" -> {
                if (cardOf(shop, words.get(1)) > 0) {
                    shop.settle(
                            Kind.REFUND,
                            words.get(1),
                            step.startsWith("paid") ? Outcome.Result.SUCCEEDED : Outcome.Result.DECLINED);
                }
            }
            case "returned" -> shop.failLate(Kind.REFUND, words.get(1), cardOf(shop, words.get(1)));
            case "failed" -> shop.failLate(Kind.CAPTURE, "a", 5000);
            case "chargeback" -> shop.tell(Movement.Type.CHARGEBACK, step, numbers[0]);
            case "won" -> shop.tell(Movement.Type.CHARGEBACK_REVERSAL, step, numbers[0]);
            default -> throw new IllegalArgumentException(step);
        }
        return Verdict.OK;
    }

    private static long cardOf(ReconciledShop shop, String refund) {
        return ((Refund) shop.shard().find(Saga.key("c", refund))).shares().card();
    }

    private static List<String> steps(String story) {
        return story.isEmpty() ? List.of() : List.of(story.split(", "));
    }

    private static List<List<String>> orders(List<String> steps) {
        return steps.isEmpty()
                ? List.of(List.of())
                : steps.stream()
                        .flatMap(first -> orders(steps.stream()
                                        .filter(other -> !other.equals(first))
                                        .toList())
                                .stream()
                                .map(rest -> Stream.concat(Stream.of(first), rest.stream())
                                        .toList()))
                        .toList();
    }
}
