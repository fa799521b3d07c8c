package pay.tessaly.money.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/** A seller has 1000, and gets a payout of 300 from each of two gateways. Both call theirs "po", and its return "back". */
class SharedIdsTest {
    private final Desk desk = new Desk();

    private void upgrade(FeatureLevel level) {
        desk.ledger().upgrade(level);
        if (level.atLeast(FeatureLevel.V0_6)) {
            reconcile(new ReconcileCommand.TellGatewaysApart(1));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "upgrade decline1 success2,                                   700,  300",
        "decline1 upgrade success2,                                   700,  300",
        "upgrade success1 failure1 success2,                          700,  300",
        "upgrade success1 success2 return1 return2 return2,           1000, 0",
        "upgrade success1 success2 failure1 failure2 failure1,        1000, 0",
        "success1 success2 return1 upgrade return1 return2,           1000, 0",
        "success1 success2 failure1 upgrade failure1,                 700,  300",
        "failure1 upgrade success1 success2,                          700,  300",
        "upgrade decline1 row1 decline2 row2,                         1000, 0",
        "upgrade row1 row2 decline2 decline1,                         1000, 0",
        "row1 upgrade row2 decline1 decline2,                         1000, 0"
    })
    void eachGatewaysNewsConcernsOnlyItsOwnPayout(String news, long payable, long paid) {
        upgrade(FeatureLevel.V0_5);
        desk.sell("s", "USD", "c", Split.whole(1000));
        for (int gateway = 1; gateway <= 2; gateway++) {
            desk.apply(new LedgerCommand.PayOut("s", "p" + gateway, "USD", 300).at(GatewayNumber.of(gateway)));
        }
        List.of(news.split(" ", -1)).forEach(this::tell);
        Totals totals = desk.ledger().journal().shardTotals().get("USD");
        assertThat(totals.balance(Account.PAYABLE)).isEqualTo(payable);
        assertThat(totals.balance(Account.CLEARING)).isEqualTo(paid - 1000);
        assertThat(desk.reconciliation().breaks().openCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"row1 row2 failure2", "failure2 row1 row2"})
    void aLostPayoutFailsAtTheGatewayOfItsRow(String news) {
        upgrade(FeatureLevel.LATEST);
        List.of(news.split(" ", -1)).forEach(this::tell);
        assertThat(desk.reconciliation().lateFacts(0, 9))
                .map(fact -> fact.booked().gateway().number())
                .containsExactly(2);
        assertThat(openBreaks()).map(found -> found.gateway().number()).containsExactly(1);
    }

    @Test
    void anOutsideRowDoesNotStandInForAnotherGatewaysMissingOne() {
        upgrade(FeatureLevel.LATEST);
        Movement payout = movement("po", Movement.Type.PAYOUT);
        find(new Difference(Difference.Cause.MISSING_AT_GATEWAY, null, payout, "", "", "s", GatewayNumber.of(1)));
        find(new Difference(Difference.Cause.MISSING_IN_LEDGER, payout, null, "", "", "", GatewayNumber.of(2)));
        assertThat(openBreaks()).hasSize(2);
        tell("row1");
        assertThat(openBreaks()).map(found -> found.gateway().number()).containsExactly(2);
    }

    private void tell(String news) {
        int gateway = news.endsWith("2") ? 2 : 1;
        var ref = new OperationRef(OperationRef.Kind.PAYOUT, "s", "p" + gateway, 1);
        switch (news.replaceAll("[12]", "")) {
            case "upgrade" -> upgrade(FeatureLevel.LATEST);
            case "success" -> desk.apply(new LedgerCommand.Settle(new Outcome(ref, Outcome.Result.SUCCEEDED, "po")));
            case "decline" -> desk.apply(new LedgerCommand.Settle(new Outcome(ref, Outcome.Result.DECLINED, "po")));
            case "failure" ->
                reconcile(new ReconcileCommand.TakeBack(movement("po", Movement.Type.PAYOUT_FAILURE), ref));
            case "return" ->
                reconcile(new ReconcileCommand.TakeBack(movement("back", Movement.Type.PAYOUT_RETURN), ref));
            default ->
                find(new Difference(
                        Difference.Cause.MISSING_IN_LEDGER,
                        movement("po", Movement.Type.PAYOUT),
                        null,
                        "t:p:s:" + ref.part() + ":1",
                        "",
                        "s",
                        GatewayNumber.of(gateway)));
        }
    }

    private static Movement movement(String id, Movement.Type type) {
        return new Movement(id, type, "USD", 300, "po");
    }

    private void find(Difference found) {
        reconcile(new ReconcileCommand.Advance(0, new Sums(), List.of(found), new byte[0]));
    }

    private void reconcile(ReconcileCommand command) {
        desk.reconciliation().apply(ReconcileCommand.read(new Decoder(command.toBytes())), desk.nowMs);
    }

    private List<Difference> openBreaks() {
        return desk.reconciliation().breaks().list(0, true, 9).stream()
                .map(Break::difference)
                .toList();
    }
}
