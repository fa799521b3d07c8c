package pay.tessaly.money.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;

class GatewayChoiceTest {
    private final Desk desk = new Desk();

    private static String checkoutAt(int place) {
        return IntStream.range(0, 99)
                .mapToObj(number -> "c" + number)
                .filter(id -> GatewayNumber.BY_HASH.place(id, 2) == place)
                .findFirst()
                .orElseThrow();
    }

    private GatewayCall payOut(String id, long amount, long... elsewhere) {
        var others = new Holdings(List.of(elsewhere[0], elsewhere[1]));
        desk.apply(new LedgerCommand.PayOut("s", id, "USD", amount, Origin.UNKNOWN, others));
        desk.restart();
        return desk.calls.getLast();
    }

    private List<Long> held() {
        return desk.ledger().finance().gatewayFunds().in("USD").byPlace();
    }

    @Test
    void entriesFromBeforeTheUpgradeAreCountedOnceBesideNewOnes() {
        desk.ledger().upgrade(FeatureLevel.V0_4);
        IntStream.range(0, 5000).forEach(sale -> desk.sell("s", "USD", checkoutAt(sale % 5 / 4), Split.whole(1)));
        assertThat(payOut("old", 1, 0, 0).gateway()).isEqualTo(GatewayNumber.BY_HASH);
        desk.ledger().upgrade(FeatureLevel.V0_5);
        int steps = 0;
        for (; !desk.ledger().finance().gatewayFunds().hasCountedAll(); steps++) {
            desk.apply(new FinanceCommand.CountGatewayFunds(2));
            desk.sell("s", "USD", checkoutAt(1), Split.whole(10));
            desk.restart();
        }
        desk.apply(new FinanceCommand.CountGatewayFunds(2));

        assertThat(steps).isEqualTo(3);
        assertThat(held()).containsExactly(4000L, 1030L);
    }

    @Test
    void aClusterThatAddsAGatewayKnowsItsFundsBeforeItHasReadItsHistory() {
        desk.ledger().upgrade(FeatureLevel.LATEST);
        IntStream.range(0, 5000).forEach(sale -> desk.sell("s", "USD", "c" + sale, Split.whole(1)));
        desk.apply(new FinanceCommand.CountGatewayFunds(1));
        desk.restart();
        assertThat(desk.ledger().finance().gatewayFunds().hasCountedAll()).isFalse();
        assertThat(held()).containsExactly(5000L);
    }

    @Test
    void aPayoutSetsItsMoneyAsideAndCountsWhatOtherShardsHaveDrawn() {
        desk.ledger().upgrade(FeatureLevel.V0_5);
        desk.apply(new FinanceCommand.CountGatewayFunds(2));
        desk.sell("s", "USD", checkoutAt(0), Split.whole(100));
        desk.sell("s", "USD", checkoutAt(1), Split.whole(100));

        GatewayCall first = payOut("first", 60, 0, 0);
        GatewayCall second = payOut("second", 60, 0, 0);
        assertThat(List.of(first.place(2), second.place(2))).containsExactly(1, 0);
        assertThat(payOut("third", 30, 0, -20).place(2)).isZero();

        desk.apply(Command.settle(new Outcome(first.ref(), Outcome.Result.SUCCEEDED, "op")));
        desk.apply(Command.settle(new Outcome(second.ref(), Outcome.Result.DECLINED, "op")));
        assertThat(held()).containsExactly(70L, 40L);
    }
}
