package pay.tessaly.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.history.BalanceRead;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Totals;
import pay.tessaly.load.plan.Part;

/** The second round sells nothing, and its journal has only what the first audit has read. */
class EarlierRoundsTest {
    private static final long FIRST_AUDIT_US = -5_000_000;

    private final Sale first = new Sale("");
    private final Sale second = new Sale("", 5, Part.WHOLE, 2);
    private final String sold = first.plan.ids().of(0);

    @BeforeEach
    void playFirstRound() throws Exception {
        first.complete(0);
        first.audit();
        assertThat(first.history.findings().brokenPromises()).isEmpty();
        second.earlier = first.earlier;
        second.earlier.startRound(FIRST_AUDIT_US);
        second.journal.addAll(first.journal);
        second.statuses.put(sold, "completed");
    }

    @Test
    void theBooksGoOnFromTheLastAudit() throws Exception {
        readBalance(first.totals(first.payable(0)));
        second.audit();

        assertThat(second.history.findings().brokenPromises()).isEmpty();
        assertThat(second.history.findings().gaps()).isEmpty();
    }

    @Test
    void aBalanceThatLacksAnEarlierRoundsSaleIsFound() throws Exception {
        readBalance(Totals.ZERO);
        assertBreaks(Promise.BALANCE_READ);
    }

    @Test
    void anEarlierRoundsEntryThatIsLostIsFound() throws Exception {
        second.journal.removeLast();
        assertBreaks(Promise.TOTALS);
    }

    @Test
    void anEarlierRoundsCheckoutThatIsLostIsFound() throws Exception {
        second.statuses.clear();
        assertBreaks(Promise.DURABLE);
    }

    @Test
    void anEarlierRoundsCheckoutThatChangesIsFound() throws Exception {
        second.statuses.put(sold, "compensated");
        assertBreaks(Promise.FORWARD);
    }

    @Test
    void aSecondChargeBetweenTwoRoundsIsNoPass() throws Exception {
        long atUs = FIRST_AUDIT_US + 1;
        second.operations.add(new GatewayOperation(
                "late",
                OperationType.CAPTURE,
                Outcome.SUCCEEDED,
                1,
                "USD",
                sold,
                "",
                "",
                atUs,
                atUs,
                atUs,
                atUs,
                false));
        second.audit();

        assertThat(second.history.findings().gaps()).singleElement().asString().startsWith("1 gateway operations");
    }

    private void readBalance(Totals shown) {
        second.history.balanceReads().add(new BalanceRead(first.payable(0), "USD", 1000, 2000, shown));
    }

    private void assertBreaks(Promise promise) throws Exception {
        second.audit();
        assertThat(second.history.findings().brokenPromises()).containsExactly(promise);
    }
}
