package pay.tessaly.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.history.Promise;

/** Checkout 0 was completed at the second gateway, and has a hold at the first. */
class SpareHoldsTest {
    private final Sale sale = new Sale("\"payment_methods\": [{\"gateway\": \"a\"}, {\"gateway\": \"b\"}]");

    @BeforeEach
    void failOver() {
        sale.complete(0);
        sale.atSecondGateway.addAll(sale.operations);
        sale.operations.clear();
        atFirstGateway(OperationType.AUTHORIZATION);
    }

    @Test
    void aSpareHoldThatIsVoidedBreaksNothing() throws Exception {
        atFirstGateway(OperationType.VOID);

        assertThat(sale.audit().slowestAtLaterGatewayS()).isEqualTo(1);
        assertThat(sale.history.findings().brokenPromises()).isEmpty();
    }

    @Test
    void aSpareHoldThatStaysIsLate() throws Exception {
        sale.audit();

        assertThat(sale.history.findings().brokenPromises()).containsExactly(Promise.IN_TIME);
    }

    @Test
    void aCaptureAtBothGatewaysIsADoubleCharge() throws Exception {
        sale.capture(0, 0);
        atFirstGateway(OperationType.VOID);
        sale.audit();

        assertThat(sale.history.findings().brokenPromises()).containsExactly(Promise.ONCE);
    }

    private void atFirstGateway(OperationType type) {
        sale.operate(type, Outcome.SUCCEEDED, 0, "", sale.plan.total(0));
    }
}
