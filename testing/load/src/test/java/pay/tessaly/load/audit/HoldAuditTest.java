package pay.tessaly.load.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.load.audit.Sale.SECOND_US;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Reason;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.plan.Capture;

/** What the audit demands of a manual checkout. */
class HoldAuditTest {
    private final Sale sale = new Sale("\"manual_capture\": {\"share\": 1, \"canceled\": 0.3, \"left_open\": 0.3}");

    private int first(Capture capture) {
        return IntStream.range(0, sale.plan.checkouts())
                .filter(checkout -> sale.plan.capture(checkout) == capture)
                .findFirst()
                .orElseThrow();
    }

    private int hold(Capture capture) {
        int checkout = first(capture);
        sale.accept(checkout);
        sale.operate(OperationType.AUTHORIZATION, Outcome.SUCCEEDED, checkout, "", sale.plan.total(checkout));
        sale.show(checkout, Status.AUTHORIZED, Reason.NONE, SECOND_US);
        return checkout;
    }

    private void release(int checkout, long afterUs) {
        sale.history.releases().maySave(checkout, sale.plan.scheduledUs(checkout) + afterUs);
        sale.history.releases().saved(checkout, sale.plan.scheduledUs(checkout) + afterUs);
    }

    private void voidIt(int checkout, Reason reason, long afterUs) {
        sale.operate(OperationType.VOID, Outcome.SUCCEEDED, checkout, "", 0);
        sale.show(checkout, Status.COMPENSATED, reason, afterUs);
    }

    private Outcomes assertBroken(Promise... promises) throws Exception {
        Outcomes outcomes = sale.audit();
        assertThat(sale.history.findings().brokenPromises()).containsExactlyInAnyOrder(promises);
        return outcomes;
    }

    @Test
    void holdsMayWaitForTheirClients() throws Exception {
        hold(Capture.LEFT_OPEN);
        release(first(Capture.SHIPPED), 0);
        sale.complete(first(Capture.SHIPPED));
        int canceled = hold(Capture.CANCELED);
        release(canceled, 100 * SECOND_US);
        voidIt(canceled, Reason.CANCELED, 102 * SECOND_US);
        Outcomes outcomes = assertBroken();
        assertThat(outcomes.slowestFinalS(0)).isEqualTo(2);
        assertThat(outcomes.unforcedCompensationShare()).isZero();
    }

    @Test
    void aRunThatLeavesEveryHoldOpenIsTimedByItsAuthorizations() throws Exception {
        hold(Capture.LEFT_OPEN);
        assertThat(assertBroken().slowestFinalS(0)).isEqualTo(0.3);
    }

    @Test
    void capturedBeforeItsClientAsked() throws Exception {
        release(first(Capture.SHIPPED), SECOND_US);
        sale.complete(first(Capture.SHIPPED));
        assertBroken(Promise.ONCE);
    }

    @Test
    void capturedButStillOpen() throws Exception {
        release(hold(Capture.SHIPPED), SECOND_US);
        assertBroken(Promise.IN_TIME);
    }

    @Test
    void neverAuthorized() throws Exception {
        sale.accept(first(Capture.LEFT_OPEN));
        assertBroken(Promise.IN_TIME);
    }

    @Test
    void shownOpenButVoided() throws Exception {
        sale.operate(OperationType.VOID, Outcome.SUCCEEDED, hold(Capture.LEFT_OPEN), "", 0);
        assertBroken(Promise.MEANING);
    }

    @Test
    void expiredEarly() throws Exception {
        voidIt(hold(Capture.LEFT_OPEN), Reason.TIMED_OUT, 2 * SECOND_US);
        assertBroken(Promise.MEANING);
    }

    @Test
    void canceledUnasked() throws Exception {
        voidIt(hold(Capture.CANCELED), Reason.CANCELED, 2 * SECOND_US);
        assertBroken(Promise.MEANING);
    }
}
