package pay.tessaly.load.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static pay.tessaly.load.audit.Sale.AFTERWARDS_US;
import static pay.tessaly.load.audit.Sale.SECOND_US;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.history.BalanceRead;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Reason;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.history.Totals;
import pay.tessaly.load.history.Transfer;
import pay.tessaly.load.workload.Pass.Window;

/** Each test spoils a clean record in one way, and expects exactly the promises that this breaks. */
class AuditTest {
    private static final int COMPLETED = 0;
    private static final int COMPENSATED = 1;
    private static final int REFUNDED = 2;
    private static final int NOT_YET_SENT = 3;
    private static final int FIRST_LEG = 0;

    private final Sale sale = new Sale("");

    @BeforeEach
    void playACleanSale() {
        sale.complete(COMPLETED);
        sale.compensate(COMPENSATED);
        sale.complete(REFUNDED);
        for (int checkout = NOT_YET_SENT + 1; checkout < sale.plan.checkouts(); checkout++) {
            sale.complete(checkout);
        }
        read(15 * SECOND_US, sale.totals(sale.payable(FIRST_LEG)));
        sale.payOut(FIRST_LEG, 10);
        sale.refund(REFUNDED, sale.plan.fee(sale.plan.firstLeg(REFUNDED)));
    }

    private void read(long atUs, Totals shown) {
        sale.history.balanceReads().add(new BalanceRead(sale.payable(FIRST_LEG), "USD", atUs, atUs + 1, shown));
    }

    private void assertBroken(Promise... promises) throws Exception {
        sale.audit();
        assertThat(sale.history.findings().brokenPromises()).containsExactlyInAnyOrder(promises);
    }

    private void rewriteFirstEntry(String id, String operation, List<Posting> postings) {
        JournalEntry old = sale.journal.getFirst();
        sale.journal.set(
                0,
                new JournalEntry(
                        id,
                        old.kind(),
                        "USD",
                        old.postedUs(),
                        old.seller(),
                        old.checkout(),
                        "",
                        "",
                        operation,
                        postings));
    }

    @Test
    void cleanRecordPassesAndIsMeasured() throws Exception {
        Outcomes outcomes = sale.audit();
        Window all = new Window(0, 60, Map.of());
        int checkouts = sale.plan.checkouts();
        assertThat(sale.history.findings().brokenPromises()).isEmpty();
        assertThat(sale.history.findings().gaps()).isEmpty();
        assertThat(outcomes.entries()).isEqualTo(sale.journal.size());
        assertThat(outcomes.completedIn(all)).isEqualTo(checkouts - 2);
        assertThat(outcomes.acceptedShare(all)).isEqualTo((checkouts - 1.0) / checkouts);
        assertThat(outcomes.unforcedCompensationShare()).isZero();
        assertThat(outcomes.overhead(all, List.of()).percentileMs(100.0 * (checkouts - 1.5) / checkouts))
                .as("the slowest but for the one that was never saved")
                .isCloseTo(500, within(1.0));
        assertThat(outcomes.slowestFinalS(0)).isEqualTo(1);
    }

    @Test
    void aCaptureOfTheWholeOrderCountsForEveryLeg() throws Exception {
        GatewayOperation ofLeg = sale.operations.stream()
                .filter(each -> each.type() == OperationType.CAPTURE)
                .findFirst()
                .orElseThrow();
        sale.operations.add(ofLeg.ofLeg("", sale.plan.total(COMPLETED)));

        assertBroken(Promise.ONCE, Promise.CLEARING);
    }

    @Test
    void aRefusalIsNoFastSubmitAndACheckoutThatAFaultFoundOpenCounts() throws Exception {
        sale.history.refuse(NOT_YET_SENT);
        Window all = new Window(0, 1000, Map.of());
        Outcomes outcomes = sale.audit();

        assertThat(outcomes.refusedShare(all)).isEqualTo(1.0 / sale.plan.checkouts());
        assertThat(outcomes.timesToSave(all).percentileMs(100)).isZero();
        assertThat(outcomes.timesToComplete(all).percentileMs(100)).isBetween(1000.0, 1001.0);
        long faultUs = sale.plan.scheduledUs(COMPLETED) + 1;
        Window ofItsEnd = new Window((faultUs + SECOND_US - 2) / 1e6, (faultUs + SECOND_US) / 1e6, Map.of());
        assertThat(outcomes.addedToAll(ofItsEnd).percentileMs(100)).isBetween(500.0, 501.0);
    }

    @Test
    void theVerdictCountsFromTheFirstClick() throws Exception {
        Outcomes outcomes = sale.audit();
        long faultUs = sale.plan.scheduledUs(COMPLETED);
        Window ofCaught = new Window(faultUs / 1e6 - 1e-6, faultUs / 1e6 + 1e-6, Map.of());

        assertThat(outcomes.overhead(new Window(0, 60, Map.of()), List.of()).percentileMs(100))
                .as("the checkout that was never saved")
                .isInfinite();
        assertThat(outcomes.overhead(ofCaught, List.of(faultUs)).percentileMs(100))
                .isZero();
        assertThat(outcomes.addedInFailover(faultUs).percentileMs(50)).isCloseTo(500, within(1.0));
    }

    @Test
    void aPayoutThatOnlyTheSweepSawIsTimedByItsRecords() throws Exception {
        sale.transferSeenUs = 200 * SECOND_US;
        sale.payOut(FIRST_LEG, 10);
        assertBroken();
    }

    @Test
    void aPayoutThatFinishedLate() throws Exception {
        sale.transferSeenUs = 200 * SECOND_US;
        sale.transferFinishedUs = 100 * SECOND_US;
        sale.payOut(FIRST_LEG, 10);
        assertBroken(Promise.IN_TIME);
    }

    @Test
    void aPayoutThatClaimsToHaveFinishedBeforeItsLateEntry() throws Exception {
        sale.transferSeenUs = 200 * SECOND_US;
        sale.payoutPaidPostedUs = 100 * SECOND_US;
        sale.payOut(FIRST_LEG, 10);
        assertBroken(Promise.IN_TIME);
    }

    @Test
    void doubleCapture() throws Exception {
        sale.capture(COMPLETED, FIRST_LEG);
        assertBroken(Promise.ONCE, Promise.CLEARING);
        assertThat(sale.history.findings().examples(Promise.ONCE).getFirst())
                .contains(sale.plan.ids().of(COMPLETED), "2 captures");
    }

    @Test
    void lostCheckout() throws Exception {
        sale.accept(NOT_YET_SENT);
        sale.history.checkouts().notFound(sale.history.checkouts().ask(NOT_YET_SENT, AFTERWARDS_US));
        assertBroken(Promise.DURABLE, Promise.IN_TIME);
    }

    @Test
    void lostCheckoutThatOnlyTheGatewayKnows() throws Exception {
        sale.history.checkouts().maySave(sale.history.checkouts().ask(NOT_YET_SENT, 0));
        sale.operate(OperationType.AUTHORIZATION, Outcome.SUCCEEDED, NOT_YET_SENT, "", sale.plan.total(NOT_YET_SENT));
        assertBroken(Promise.STRAY_HOLD);
    }

    @Test
    void lostCheckoutThatWentBeyondItsHold() throws Exception {
        sale.history.checkouts().maySave(sale.history.checkouts().ask(NOT_YET_SENT, 0));
        sale.operate(OperationType.AUTHORIZATION, Outcome.SUCCEEDED, NOT_YET_SENT, "", sale.plan.total(NOT_YET_SENT));
        sale.operate(OperationType.VOID, Outcome.SUCCEEDED, NOT_YET_SENT, "", 0);
        assertBroken(Promise.DURABLE);
    }

    @Test
    void unbalancedEntry() throws Exception {
        JournalEntry entry = sale.journal.getFirst();
        List<Posting> postings = new ArrayList<>(entry.postings());
        postings.set(0, new Posting("platform:fees", 0, postings.getFirst().credit() + 1));
        rewriteFirstEntry(entry.id(), entry.gatewayOperation(), postings);
        assertBroken(Promise.ENTRIES, Promise.TOTALS);
    }

    @Test
    void balancedEntryWithTheWrongAccount() throws Exception {
        JournalEntry entry = sale.journal.getFirst();
        List<Posting> postings = new ArrayList<>(entry.postings());
        postings.set(0, new Posting("platform:tax", 0, postings.getFirst().credit()));
        rewriteFirstEntry(entry.id(), entry.gatewayOperation(), postings);
        assertBroken(Promise.ENTRIES);
    }

    @Test
    void entryThatNamesAnotherOperation() throws Exception {
        rewriteFirstEntry("e0", "op_other", sale.journal.getFirst().postings());
        assertBroken(Promise.CLEARING);
    }

    @Test
    void entriesWithOneId() throws Exception {
        JournalEntry entry = sale.journal.getFirst();
        rewriteFirstEntry(sale.journal.getLast().id(), entry.gatewayOperation(), entry.postings());
        assertBroken(Promise.ENTRIES);
    }

    @Test
    void missingEntry() throws Exception {
        sale.journal.remove(1);
        assertBroken(Promise.ENTRIES, Promise.CLEARING);
    }

    @Test
    void refusedCheckoutThatWasSaved() throws Exception {
        sale.captureAndPost(NOT_YET_SENT);
        sale.show(NOT_YET_SENT, Status.COMPLETED, Reason.NONE, SECOND_US);
        assertBroken(Promise.REFUSED);
    }

    @Test
    void holdLeftOpen() throws Exception {
        sale.operations.removeIf(operation -> operation.type() == OperationType.VOID);
        assertBroken(Promise.MEANING);
    }

    @Test
    void captureKeptAfterCompensation() throws Exception {
        sale.capture(COMPENSATED, sale.plan.firstLeg(COMPENSATED) + 1);
        assertBroken(Promise.MEANING, Promise.CLEARING);
    }

    @Test
    void completedBeforeItsMoneyMoved() throws Exception {
        sale.accept(NOT_YET_SENT);
        sale.captureAndPost(NOT_YET_SENT);
        sale.show(NOT_YET_SENT, Status.COMPLETED, Reason.NONE, 1000);
        assertBroken(Promise.MEANING);
    }

    @Test
    void finalTooLate() throws Exception {
        sale.accept(NOT_YET_SENT);
        sale.captureAndPost(NOT_YET_SENT);
        sale.show(NOT_YET_SENT, Status.COMPLETED, Reason.NONE, 61 * SECOND_US);
        assertBroken(Promise.IN_TIME);
    }

    @Test
    void statusMovesBackward() throws Exception {
        sale.show(COMPLETED, Status.AUTHORIZED, Reason.NONE, 2 * SECOND_US);
        assertBroken(Promise.FORWARD);
    }

    @Test
    void staleBalanceRead() throws Exception {
        read(14 * SECOND_US, Totals.ZERO);
        assertBroken(Promise.BALANCE_READ);
    }

    @Test
    void balanceReadOfMoneyNotYetCaptured() throws Exception {
        read(0, new Totals(0, 1));
        assertBroken(Promise.BALANCE_READ);
    }

    @Test
    void accountThatDiffersFromItsEntries() throws Exception {
        sale.misreadAccounts.put("platform:tax", Totals.ZERO);
        assertBroken(Promise.TOTALS);
    }

    @Test
    void unreadableJournalFailsWithoutBlamingEveryCheckout() throws Exception {
        sale.isJournalDown = true;
        assertBroken(Promise.TOTALS);
    }

    @Test
    void overdraft() throws Exception {
        sale.payOut(FIRST_LEG, sale.totals(sale.payable(FIRST_LEG)).balance() + 1);
        assertBroken(Promise.OVERDRAFT);
    }

    @Test
    void payoutRefusedDespiteFunds() throws Exception {
        sale.transfer(
                new Transfer.Payout(sale.plan.seller(FIRST_LEG), "USD", 1), Status.FAILED, Reason.INSUFFICIENT_FUNDS);
        assertBroken(Promise.FUNDS);
    }

    @Test
    void fullRefundThatKeepsSomeOfTheFee() throws Exception {
        sale.refund(COMPLETED, sale.plan.fee(FIRST_LEG) - 1);
        assertBroken(Promise.ENTRIES);
    }

    @Test
    void anotherWriterMakesTheRunPartial() throws Exception {
        List<Posting> postings =
                List.of(new Posting("gateway:clearing", 5, 0), new Posting("platform:refunds_due", 0, 5));
        sale.journal.add(
                new JournalEntry("x", "capture_held", "USD", SECOND_US, "shop", "order-1", "", "", "op_x", postings));
        assertBroken();
        assertThat(sale.history.findings().gaps()).hasSize(1);
    }
}
