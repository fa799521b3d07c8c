package pay.tessaly.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.OrderHistory;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.ShownOrder;
import pay.tessaly.load.plan.MarketOrder;
import pay.tessaly.load.plan.MarketOrder.Challenge;
import pay.tessaly.load.plan.MarketOrder.Fate;
import pay.tessaly.load.plan.MarketOrder.Payable;

/** A shopper passes a challenge at 10. A coupon pays 200 of a's leg. Half of that ships at 20, is delivered at 50, and b's is dropped. */
class OrderAuditTest {
    private final Findings findings = new Findings();
    private final OrderHistory seen = new OrderHistory(
            new MarketOrder(
                    "m",
                    "USD",
                    Challenge.PASSED,
                    false,
                    List.of(
                            new MarketOrder.Leg(
                                    "a", 1000, 100, 80, Fate.SHIPPED, 500, 0, Payable.ON_DELIVERY, 0, 200, 0),
                            new MarketOrder.Leg("b", 5, 0, 0, Fate.DROPPED, 5, 0, Payable.AT_ONCE, 0, 0, 0))),
            findings);
    private final List<GatewayOperation> operations = new ArrayList<>(List.of(
            operation(OperationType.AUTHORIZATION, "", 805, 11),
            operation(OperationType.CAPTURE, "a", 400, 21),
            operation(OperationType.VOID, "", 0, 31)));
    private final List<JournalEntry> entries = new ArrayList<>(List.of(
            entry("sale", 22, sale(50, "spring-sale", 100)),
            entry("funds_deferred", 22, move(Accounts.payable("a"), Accounts.pending("a"))),
            entry("funds_released", 51, move(Accounts.pending("a"), Accounts.payable("a")))));

    OrderAuditTest() {
        seen.challengedUs = 10;
        seen.leg(0).askedUs = 20;
        seen.leg(0).releasedUs = 50;
        seen.see(shown("completed", "captured", 9), null, 40);
    }

    /** The same story at a gateway with one capture, which waits for b's cancel at 21 and needs no void. */
    private void withOneCapture() {
        seen.leg(1).askedUs = 21;
        seen.see(
                new ShownOrder(
                        "completed",
                        9,
                        null,
                        Map.of(),
                        null,
                        true,
                        shown("completed", "captured", 9).legs(),
                        List.of()),
                null,
                40);
        operations.removeLast();
        operations.set(1, operation(OperationType.CAPTURE, "", 400, 21));
    }

    private static ShownOrder shown(String status, String legStatus, long version) {
        return new ShownOrder(
                status,
                version,
                null,
                Map.of(),
                null,
                null,
                List.of(
                        new ShownOrder.Leg(legStatus, new ShownOrder.Terms(500, 50, 40, 400L), null),
                        new ShownOrder.Leg("canceled", null, null)),
                null);
    }

    private static GatewayOperation operation(OperationType type, String seller, long amount, long atUs) {
        return new GatewayOperation(
                type.label(), type, Outcome.SUCCEEDED, amount, "USD", "m", seller, "", atUs, atUs, atUs, atUs, false);
    }

    private static JournalEntry entry(String kind, long atUs, List<Posting> postings) {
        return new JournalEntry(kind, kind, "USD", atUs, "a", "m", "", "", "capture", postings);
    }

    private static List<Posting> sale(long fee, String source, long funded) {
        return EntryKind.SALE.postings("a", 500, fee, 40, new EntryKind.Shares(source, funded, 0)).stream()
                .filter(posting -> posting.debit() + posting.credit() > 0)
                .toList();
    }

    private static List<Posting> move(String from, String to) {
        return List.of(new Posting(from, 410, 0), new Posting(to, 0, 410));
    }

    private List<Promise> audit() {
        new OrderAudit(seen, operations, entries, 0).check(true);
        return findings.brokenPromises();
    }

    @Test
    void aTrueStoryIsClean() {
        assertThat(audit()).isEmpty();
    }

    @Test
    void soIsOneWithOneCapture() {
        withOneCapture();
        assertThat(audit()).isEmpty();
    }

    static Stream<Arguments> faultsOfOneCapture() {
        return Stream.of(
                fault("a second capture", Promise.ONCE, it -> it.operations.add(it.operations.get(1))),
                fault(
                        "the dropped leg too",
                        Promise.ONCE,
                        it -> it.operations.set(1, operation(OperationType.CAPTURE, "", 405, 21))),
                fault(
                        "a capture of one leg",
                        Promise.ONCE,
                        it -> it.operations.set(1, operation(OperationType.CAPTURE, "a", 400, 21))),
                fault("a capture before the last decision", Promise.ONCE, it -> it.seen.leg(1).askedUs = 30),
                fault(
                        "a sale before the capture",
                        Promise.ENTRIES,
                        it -> it.operations.set(1, operation(OperationType.CAPTURE, "", 400, 25))),
                fault(
                        "a refund of nobody's",
                        Promise.ONCE,
                        it -> it.operations.add(operation(OperationType.REFUND, "", 100, 35))),
                fault("no capture", Promise.MEANING, it -> it.operations.remove(1)));
    }

    @ParameterizedTest
    @MethodSource("faultsOfOneCapture")
    void findsEachFaultOfOneCapture(Promise promise, Consumer<OrderAuditTest> plant) {
        withOneCapture();
        findsEachFault(promise, plant);
    }

    static Stream<Arguments> faults() {
        return Stream.of(
                fault("a second capture", Promise.ONCE, it -> it.operations.add(it.operations.get(1))),
                fault(
                        "a capture of the dropped leg",
                        Promise.ONCE,
                        it -> it.operations.add(operation(OperationType.CAPTURE, "b", 5, 21))),
                fault(
                        "a capture as ordered",
                        Promise.ONCE,
                        it -> it.operations.set(1, operation(OperationType.CAPTURE, "a", 1000, 21))),
                fault("a capture before its call", Promise.ONCE, it -> it.seen.leg(0).askedUs = 30),
                fault("a hold before the challenge", Promise.ONCE, it -> it.seen.challengedUs = 15),
                fault(
                        "a refund that nobody asked for",
                        Promise.ONCE,
                        it -> it.operations.add(operation(OperationType.REFUND, "a", 500, 35))),
                fault(
                        "a capture of the gross amount",
                        Promise.ONCE,
                        it -> it.operations.set(1, operation(OperationType.CAPTURE, "a", 500, 21))),
                fault(
                        "the whole coupon",
                        Promise.ENTRIES,
                        it -> it.entries.set(0, entry("sale", 22, sale(50, "spring-sale", 200)))),
                fault(
                        "another source",
                        Promise.ENTRIES,
                        it -> it.entries.set(0, entry("sale", 22, sale(50, "gift-cards", 100)))),
                fault("no void", Promise.MEANING, it -> it.operations.remove(2)),
                fault("a sale after it was shown", Promise.MEANING, it -> it.seen.leg(0).seenEndedUs = 21),
                fault("no sale", Promise.CLEARING, it -> it.entries.clear()),
                fault(
                        "the whole fee",
                        Promise.ENTRIES,
                        it -> it.entries.set(0, entry("sale", 22, sale(100, "spring-sale", 100)))),
                fault(
                        "funds that were never pending",
                        Promise.OVERDRAFT,
                        it -> it.entries.subList(1, 3).clear()),
                fault("a release before its call", Promise.OVERDRAFT, it -> it.seen.leg(0).releasedUs = 60),
                fault("no release", Promise.OVERDRAFT, it -> it.entries.remove(2)),
                fault(
                        "a leg that goes back",
                        Promise.FORWARD,
                        it -> it.seen.see(shown("completed", "capturing", 9), it.seen.shown(), 60)));
    }

    private static Arguments fault(String name, Promise promise, Consumer<OrderAuditTest> plant) {
        return Arguments.argumentSet(name, promise, plant);
    }

    @ParameterizedTest
    @MethodSource("faults")
    void findsEachFault(Promise promise, Consumer<OrderAuditTest> plant) {
        plant.accept(this);

        assertThat(audit()).contains(promise);
    }
}
