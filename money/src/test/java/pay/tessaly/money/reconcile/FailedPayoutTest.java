package pay.tessaly.money.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/** A seller has 1000, and is paid 300 by an operation that succeeds and then fails. */
class FailedPayoutTest {
    private static final OperationRef REF = new OperationRef(OperationRef.Kind.PAYOUT, "s", "p", 1);

    private final Desk desk = new Desk();

    @ParameterizedTest
    @CsvSource({
        "success failure,                0",
        "failure success row,            0",
        "decline row,                    0",
        "row decline,                    0",
        "row failure success,            0",
        "decline failure row failure,    0",
        "success return failure failure, 100"
    })
    void theSellerHasItAllAgainAndClearingEqualsTheGateway(String news, long cameBackTwice) {
        desk.ledger().upgrade(FeatureLevel.LATEST);
        Reconciliation state = desk.reconciliation();
        desk.sell("s", "USD", "c", Split.whole(1000));
        desk.apply(new LedgerCommand.PayOut("s", "p", "USD", 300));

        for (String each : news.split(" ", -1)) {
            switch (each) {
                case "success" ->
                    desk.apply(new LedgerCommand.Settle(new Outcome(REF, Outcome.Result.SUCCEEDED, "po")));
                case "decline" -> desk.apply(new LedgerCommand.Settle(new Outcome(REF, Outcome.Result.DECLINED, "po")));
                case "failure" -> state.apply(fact("po", Movement.Type.PAYOUT_FAILURE, 300), desk.nowMs);
                case "return" -> state.apply(fact("back", Movement.Type.PAYOUT_RETURN, 100), desk.nowMs);
                default -> {
                    var row = new Movement("po", Movement.Type.PAYOUT, "USD", 300, "");
                    var found = new Difference(
                            Difference.Cause.MISSING_IN_LEDGER, row, null, "t:p:s:p:1", "", "s", GatewayNumber.BY_HASH);
                    state.apply(new ReconcileCommand.Advance(0, new Sums(), List.of(found), new byte[0]), desk.nowMs);
                }
            }
        }

        assertThat(List.of(balance(Account.PAYABLE), -balance(Account.CLEARING), balance(Account.SUSPENSE)))
                .containsExactly(1000L, 1000 + cameBackTwice, cameBackTwice);
        assertThat(state.lateFacts(0, 10))
                .filteredOn(fact -> fact.booked().movement().type().isFailure())
                .hasSize(1);
    }

    @Test
    void whatCameBackTwiceIsABreakAtThePayoutsGateway() {
        GatewayNumber second = GatewayNumber.of(2);
        desk.ledger().upgrade(FeatureLevel.LATEST);
        Reconciliation state = desk.reconciliation();
        desk.sell("s", "USD", "c", Split.whole(1000));
        desk.apply(new LedgerCommand.PayOut("s", "p", "USD", 300).at(second));
        desk.apply(new LedgerCommand.Settle(new Outcome(REF, Outcome.Result.SUCCEEDED, "po")));

        state.apply(fact("back", Movement.Type.PAYOUT_RETURN, 100), desk.nowMs);
        state.apply(fact("po", Movement.Type.PAYOUT_FAILURE, 300), desk.nowMs);

        assertThat(state.breaks().list(0, true, 10))
                .map(found -> found.difference().gateway())
                .containsExactly(second);
    }

    private static ReconcileCommand fact(String id, Movement.Type type, long amount) {
        return new ReconcileCommand.TakeBack(new Movement(id, type, "USD", amount, "po"), REF);
    }

    private long balance(Account account) {
        return desk.ledger().journal().shardTotals().get("USD").balance(account).longValueExact();
    }
}
