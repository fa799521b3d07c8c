package pay.tessaly.money.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.journal.FundsSurvey;
import pay.tessaly.money.journal.FundsSurvey.Loan;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Loans.Total;
import pay.tessaly.money.journal.ShardFunds;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.Origin;

class AllowanceTest {
    private static final long CLUSTER = 7;
    private static final GatewayNumber FIRST = GatewayNumber.of(1);

    private final Desk desk = new Desk();

    @BeforeEach
    void sellAtTheFirstGateway() {
        desk.ledger().upgrade(FeatureLevel.LATEST);
        desk.apply(new FinanceCommand.CountGatewayFunds(1));
        desk.sell("s", "USD", "c", Split.whole(100));
    }

    private ShardFunds told(long cluster) {
        desk.restart();
        return desk.ledger().finance().gatewayFunds().tell("USD", cluster, null, List.of());
    }

    private void lendUpTo(long total) {
        desk.apply(new FinanceCommand.Lend(CLUSTER, "USD", new Total(2, FIRST, total)));
    }

    private void receive(long total) {
        desk.apply(new FinanceCommand.TakeLoans(CLUSTER, "USD", List.of(new Total(2, FIRST, total))));
    }

    @Test
    void aShardLendsOnceAndNoMoreThanItHas() {
        List.of(30L, 30L, 10L).forEach(this::lendUpTo);
        assertThat(told(CLUSTER).allowance().at(0)).isEqualTo(70);
        lendUpTo(500);
        assertThat(told(CLUSTER).lent()).containsExactly(new Total(2, FIRST, 100));
        List.of(40L, 40L, 25L).forEach(this::receive);
        assertThat(told(CLUSTER).allowance().at(0)).isEqualTo(40);
        assertThat(told(CLUSTER).slice().at(0)).isEqualTo(100);
    }

    @Test
    void itSpendsNothingThatItHasLentUntilThatIsBack() {
        var payOut = new LedgerCommand.PayOut("s", "p", "USD", 100, Origin.UNKNOWN, Holdings.zero(2));
        lendUpTo(1);
        desk.apply(payOut);
        assertThat(desk.calls).isEmpty();
        receive(1);
        desk.apply(payOut);
        assertThat(desk.calls).hasSize(1);
    }

    @Test
    void aRestoredClusterForgetsTheLoansOfTheLostOne() {
        receive(50);
        assertThat(told(CLUSTER + 1).hasForeignLoans()).isTrue();
        desk.apply(new FinanceCommand.TakeLoans(CLUSTER + 1, "USD", List.of()));
        assertThat(told(CLUSTER + 1).hasForeignLoans()).isFalse();
        assertThat(told(CLUSTER + 1).allowance().at(0)).isEqualTo(100);
    }

    private static ShardFunds having(long amount, Total... lent) {
        var held = new Holdings(List.of(amount));
        return new ShardFunds(held, held, false, List.of(lent), List.of(), -1, 50, List.of());
    }

    @Test
    void theRichestMakeUpForAnOverdraftAndThenLendInBulk() {
        var survey = new FundsSurvey(
                new TreeMap<>(Map.of(1, having(10), 2, having(-300), 3, having(1000), 4, having(200))),
                2,
                GatewaySet.NONE);
        List<Draw> shortfall = survey.shortfallOf(1, 50);
        assertThat(shortfall).containsExactly(new Draw(FIRST, 340));
        assertThat(survey.loansFor(1, shortfall.getFirst()))
                .containsExactly(new Loan(3, 2, FIRST, 300), new Loan(3, 1, FIRST, 350));
        assertThat(survey.shortfallOf(1, 51)).as("above the seller's balance").isEmpty();
        assertThat(survey.loansFor(1, new Draw(FIRST, 1201))).isEmpty();
    }

    @Test
    void aLoanThatNeverArrivedIsFound() {
        var survey = new FundsSurvey(
                new TreeMap<>(Map.of(1, having(0), 2, having(0, new Total(1, FIRST, 80)))), 2, GatewaySet.NONE);
        assertThat(survey.undelivered()).containsExactly(new Loan(2, 1, FIRST, 80));
    }
}
