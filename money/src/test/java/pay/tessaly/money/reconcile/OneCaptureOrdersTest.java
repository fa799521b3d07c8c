package pay.tessaly.money.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.Orders;
import pay.tessaly.money.checkout.ChargebackAllocation;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.DisputeShares;
import pay.tessaly.money.checkout.LegShare;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome.Result;
import pay.tessaly.money.saga.Requester;

/** Every order of the events of one capture, which pays 1,000 for the leg a and 9,000 for b. */
class OneCaptureOrdersTest {
    /** A word is "d" for a dispute or "w" for a win, and its amount. The dispute of 3,000 stays open. */
    @ParameterizedTest
    @CsvSource({"d3000 d10000 w10000", "d3000 d4000 w4000", "d3000 d4000 w4000 d5000 w5000", "d3000 d6000 w2000"})
    void aDisputeHasItsSharesWhereverTheWinsAreBooked(String story) {
        for (List<String> events : Orders.of(story, List.of())) {
            if (!isTold(events)) {
                continue;
            }
            ReconciledShop shop = play(null, events);
            assertThat(Desk.open(shop.shard().show(DisputeShares.key("c", "d3000")))
                            .list(LegShare::read))
                    .as("%s", events)
                    .containsExactly(new LegShare("a", 300), new LegShare("b", 2700));
            if (!events.contains("w2000")) {
                shop.apply(new CheckoutCommand.Allocate(new ChargebackAllocation(
                        "c", "b", "d3000", "USD", 3000, Split.whole(2700), Requester.UNKNOWN, 0, true)));
                assertThat(shop.balances())
                        .as("%s", events)
                        .containsEntry("seller:a:payable", 700L)
                        .containsEntry("seller:b:payable", 9000L)
                        .doesNotContainKey("platform:suspense");
            }
        }
    }

    /** A win that fits into what is open may be a part of that, and a gateway disputes no more than it has captured. */
    private static boolean isTold(List<String> events) {
        long open = 0;
        for (String event : events) {
            long amount = Long.parseLong(event.substring(1));
            boolean hasOwn = events.subList(0, events.indexOf(event)).contains("d" + amount);
            boolean isOwnAhead = events.subList(0, events.indexOf(event)).contains("w" + amount);
            if (event.startsWith("d")) {
                open += isOwnAhead ? 0 : amount;
            } else if (hasOwn) {
                open -= amount;
            } else if (amount <= open && events.contains("d" + amount)) {
                return false;
            }
            if (open > 10_000) {
                return false;
            }
        }
        return true;
    }

    @Test
    void anEarlyWinGivesNoLegMoreThanItWasPaid() {
        ReconciledShop shop = play(null, List.of("refund"));
        shop.settle(Kind.REFUND, "r", Result.SUCCEEDED);
        List.of("w10000", "d10000").forEach(event -> play(shop, event));
        assertThat(shop.reconciliation().lateFacts(0, 2))
                .hasSize(2)
                .allSatisfy(fact ->
                        assertThat(fact.legs()).containsExactly(new LegShare("a", 1000), new LegShare("b", 9000)));
    }

    @Test
    void aDisputeKeepsTheSharesOfTheWinThatOvertookIt() {
        ReconciledShop shop = play(null, List.of("w1000", "refund"));
        shop.settle(Kind.REFUND, "r", Result.SUCCEEDED);
        play(shop, "d1000");

        assertThat(Desk.open(shop.shard().show(DisputeShares.key("c", "d1000"))).list(LegShare::read))
                .containsExactly(new LegShare("a", 100), new LegShare("b", 900));
    }

    @Test
    void whatIsUndoneLeavesTheReserveItsShare() {
        List<String> rules = List.of("sale<release", "sale<refund", "refund<failed");
        for (List<String> events : Orders.of("sale release refund failed d4000 w4000", rules)) {
            assertThat(play(Deferral.UNTIL_RELEASE, events).balances())
                    .as("%s", events)
                    .containsAllEntriesOf(Map.of("seller:b:payable", 7200L, "seller:b:reserve", 1800L));
        }
    }

    private static ReconciledShop play(@Nullable Deferral deferral, List<String> events) {
        var legs = List.of(new Order.Leg("a", Split.whole(1000)), new Order.Leg("b", Split.whole(9000)));
        var order = new Order("u", "USD", "tok", 900, false, legs);
        var submit = new CheckoutCommand.Submit(
                "c", deferral == null ? order : order.withDeferrals(List.of(deferral, deferral)));
        var shop = new ReconciledShop(FeatureLevel.LATEST, submit.withOneCapture());
        if (deferral != null) {
            shop.holdAFifthOf("b");
        }
        shop.settle(Kind.AUTHORIZATION, "", Result.SUCCEEDED);
        if (!events.contains("sale")) {
            play(shop, "sale");
        }
        events.forEach(event -> play(shop, event));
        return shop;
    }

    private static void play(ReconciledShop shop, String event) {
        switch (event) {
            case "sale" -> shop.settle(Kind.CAPTURE, "", Result.SUCCEEDED);
            case "release" -> shop.release("b");
            case "refund" -> shop.apply(new CheckoutCommand.AskRefund("c", "r", "b", 2000));
            case "failed" -> shop.settle(Kind.REFUND, "r", Result.DECLINED);
            default -> {
                Movement.Type type =
                        event.startsWith("d") ? Movement.Type.CHARGEBACK : Movement.Type.CHARGEBACK_REVERSAL;
                shop.reconcile(new ReconcileCommand.TakeBack(
                        new Movement(event, type, "USD", Long.parseLong(event.substring(1)), "CAPTURE-"),
                        new OperationRef(Kind.CAPTURE, "c", "", 1)));
            }
        }
        shop.emptyOutbox();
    }
}
