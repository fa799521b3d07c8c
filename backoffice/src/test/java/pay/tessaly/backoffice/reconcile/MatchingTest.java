package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.part.Sideline;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.PayoutBooks;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Stored;

/** A ledger shard's payouts against two gateways' feeds, on a clock that the test moves. */
class MatchingTest {
    private static final int OF_S = GatewayNumber.BY_HASH.place("s", 2);
    private static final References REFERENCES = new References("test");

    private final ShardHistory history = new ListHistory();
    private final Ledger ledger = new Ledger(history, Balances.IN_MEMORY, () -> this.state, _ -> null);
    private final List<List<Settlements.Row>> feeds = List.of(new ArrayList<>(), new ArrayList<>());
    private final boolean[] down = new boolean[2];
    private Reconciliation state = new Reconciliation(1, history, new PayoutBooks(ledger));
    private long nowMs = 1_000_000;
    private Matching matching = lead();

    @BeforeEach
    void fund() {
        ledger.journal()
                .post(new Entry(EntryKind.SALE, "s", "USD", Split.whole(Split.MAX_AMOUNT), "c", "", "op"), nowMs);
    }

    @Test
    void nothingIsMissingWhileAnyFeedCannotBeRead() {
        down[1] = true;
        start("p");
        finish("p");
        list(1, "p");

        pass(600);
        assertThat(breaks()).isEmpty();

        down[1] = false;
        pass(30);
        assertThat(breaks()).isEmpty();
        assertThat(state.matched()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 100})
    void aRowWaitsForItsSagaThroughChangesOfLeader(int secondsEach) {
        for (int gateway = 0; gateway < 2; gateway++) {
            start("p" + gateway);
            list(gateway, "p" + gateway);
        }
        for (int change = 0; change < 3; change++) {
            pass(secondsEach);
            failOver();
        }
        finish("p0");
        finish("p1");
        pass(30);

        assertThat(breaks()).isEmpty();
        assertThat(state.matched()).isEqualTo(2);
        assertThat(matching.waiting()).isZero();
    }

    @Test
    void aRowThatComesTooLateResolvesItsBreakAndUndoesAWriteOff() {
        start("p");
        finish("p");
        pass(30);
        assertThat(breaks()).containsExactly("MISSING_AT_GATEWAY OPEN");
        state.apply(new ReconcileCommand.Resolve(1, Break.Resolution.WRITE_OFF, "n"), nowMs);
        assertThat(balance(Account.WRITE_OFFS)).isEqualTo(5);

        list(0, "p");
        pass(30);

        assertThat(breaks()).containsExactly("MISSING_AT_GATEWAY MATCHED");
        assertThat(List.of(balance(Account.WRITE_OFFS), balance(Account.SUSPENSE)))
                .containsOnly(0L);
        assertThat(balance(Account.CLEARING)).isEqualTo(5 - Split.MAX_AMOUNT);
        assertThat(state.inLedger().of("USD"))
                .isEqualTo(state.atGateway().of("USD"))
                .isEqualTo(-5);
    }

    @Test
    void moreBreaksThanMayWaitAreAllFoundAndTheRestStillMatch() {
        for (int i = 0; i < 25_000; i++) {
            start("p" + i);
            finish("p" + i);
            list(0, i % 10 == 0 ? "p" + i : "unknown" + i);
        }

        pass(60);
        failOver();
        pass(60);

        assertThat(state.matched()).isEqualTo(2500);
        assertThat(state.breaks().openCount()).isEqualTo(45_000);
        assertThat(balance(Account.CLEARING)).isEqualTo(25_000 * 5 - Split.MAX_AMOUNT);
    }

    /** The second payout's record comes late, so its row would be left over if the first's could take its place. */
    @Test
    void twoGatewaysMayUseTheSameIdsForOperationsOfTheSameAmount() {
        upgrade();
        List<OperationRef> payouts = new ArrayList<>();
        for (int number = 0; payouts.size() < 2; number++) {
            if (GatewayNumber.BY_HASH.place("s" + number, 2) == payouts.size()) {
                payouts.add(new OperationRef(OperationRef.Kind.PAYOUT, "s" + number, "p", 1));
            }
        }
        for (int gateway = 0; gateway < 2; gateway++) {
            OperationRef ref = payouts.get(gateway);
            ledger.journal().post(new Entry(EntryKind.SALE, ref.owner(), "USD", Split.whole(5), "c", "", "op"), nowMs);
            ledger.apply(
                    new Decoder(new LedgerCommand.PayOut(ref.owner(), "p", "USD", 5).toBytes()), nowMs, Effects.NONE);
            String reference = REFERENCES.reference(ref);
            feeds.get(gateway)
                    .addAll(List.of(
                            new Settlements.Row(1, new Movement("po_1", Movement.Type.PAYOUT, "USD", 5, ""), reference),
                            new Settlements.Row(
                                    2, new Movement("re_1", Movement.Type.PAYOUT_RETURN, "USD", 5, "po_1"), reference),
                            new Settlements.Row(3, new Movement("fe_1", Movement.Type.FEE, "USD", 7, ""), "")));
        }
        for (OperationRef ref : payouts.reversed()) {
            pass(20);
            Outcome paid = new Outcome(ref, Outcome.Result.SUCCEEDED, "po_1");
            ledger.apply(new Decoder(Command.settle(paid).toBytes()), nowMs, Effects.NONE);
        }
        pass(30);

        assertThat(breaks()).isEmpty();
        assertThat(state.matched()).isEqualTo(6);
        assertThat(List.of(balance(Account.GATEWAY_FEES), balance(Account.PAYABLE)))
                .containsExactly(-14L, Split.MAX_AMOUNT + 10);
        Set<String> eventKeys = new HashSet<>();
        history.scan(0, item -> item.kind() != Stored.LATE_FACT || eventKeys.add(item.key()));
        assertThat(eventKeys).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"op_p, 5, '', 5", "op_p, 2, WRONG_AMOUNT OPEN, 2", "other, 5, MISSING_IN_LEDGER OPEN, 10"})
    void aFailuresRowThatDiffersFromWhatIsBookedIsABreak(String id, long amount, String expected, long cameBack) {
        upgrade();
        start("p");
        finish("p");
        list(OF_S, "p");
        state.apply(new ReconcileCommand.TakeBack(failure("op_p", 5), ref("p")), nowMs);
        feeds.get(OF_S).add(new Settlements.Row(2, failure(id, amount), REFERENCES.reference(ref("p"))));
        pass(30);

        assertThat(String.join(", ", breaks())).isEqualTo(expected);
        assertThat(state.inLedger().of("USD"))
                .isEqualTo(state.atGateway().of("USD"))
                .isEqualTo(cameBack - 5);
        assertThat(balance(Account.CLEARING)).isEqualTo(5 - cameBack - Split.MAX_AMOUNT);
    }

    @ParameterizedTest
    @CsvSource({"2, true, WRONG_AMOUNT OPEN, 2", "5, false, UNKNOWN_ROW OPEN, 5"})
    void andIsNotTakenAgainWithItsCallback(long amount, boolean hasReference, String expected, long cameBack) {
        upgrade();
        start("p");
        finish("p");
        list(OF_S, "p");
        feeds.get(OF_S)
                .add(new Settlements.Row(
                        2, failure("op_p", amount), hasReference ? REFERENCES.reference(ref("p")) : ""));
        pass(30);
        FailureTotals early = new FailureTotals(state, feeds.size());
        early.work();
        state.apply(new ReconcileCommand.TakeBack(failure("op_p", 5), ref("p")), nowMs);
        pass(30);

        assertThat(breaks()).containsExactly(expected);
        assertThat(state.inLedger().of("USD"))
                .isEqualTo(state.atGateway().of("USD"))
                .isEqualTo(cameBack - 5);
        assertThat(balance(Account.CLEARING)).isEqualTo(5 - cameBack - Split.MAX_AMOUNT);
        assertFailuresAddUpTo(cameBack, OF_S, early);
    }

    @ParameterizedTest
    @CsvSource({"3, ''", "60, MISSING_IN_LEDGER MATCHED"})
    void aFailuresRowMayComeBeforeItsOperations(int seconds, String expected) {
        upgrade();
        feeds.getFirst().add(new Settlements.Row(1, failure("op_p", 5), REFERENCES.reference(ref("p"))));
        pass(seconds);
        FailureTotals early = new FailureTotals(state, feeds.size());
        early.work();
        list(0, "p");
        pass(30);

        assertThat(String.join(", ", breaks())).isEqualTo(expected);
        assertThat(state.lateFacts(0, 9)).hasSize(1);
        assertThat(state.inLedger().of("USD"))
                .isEqualTo(state.atGateway().of("USD"))
                .isZero();
        assertThat(balance(Account.CLEARING)).isEqualTo(-Split.MAX_AMOUNT);
        assertFailuresAddUpTo(5, 0, early);
    }

    @Test
    void anOutsideOperationAndItsFailureAreBreaksThatCancelOut() {
        upgrade();
        feeds.getLast().add(new Settlements.Row(1, failure("op", 5), ""));
        feeds.getLast().add(new Settlements.Row(2, failure("op", 5).failedOperation(), ""));
        pass(30);

        assertThat(breaks()).containsExactly("MISSING_IN_LEDGER OPEN", "MISSING_IN_LEDGER OPEN");
        assertThat(balance(Account.CLEARING)).isEqualTo(-Split.MAX_AMOUNT);
        assertFailuresAddUpTo(5, 1, new FailureTotals(state, feeds.size()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unlessAnotherShardBooksThatFailure(boolean isWrittenOff) {
        upgrade();
        feeds.getFirst().add(new Settlements.Row(1, failure("op", 5).failedOperation(), ""));
        feeds.getFirst().add(new Settlements.Row(2, failure("op", 5), ""));
        pass(30);
        FailureTotals early = new FailureTotals(state, feeds.size());
        early.work();
        if (isWrittenOff) {
            state.apply(new ReconcileCommand.Resolve(2, Break.Resolution.WRITE_OFF, "n"), nowMs);
        }

        state.apply(new ReconcileCommand.FailedElsewhere(MatchKeys.placed(failure("op", 5), 0)), nowMs);

        assertThat(breaks()).containsExactly("MISSING_IN_LEDGER OPEN", "MISSING_IN_LEDGER MATCHED");
        assertThat(state.inLedger().of("USD"))
                .isEqualTo(state.atGateway().of("USD"))
                .isEqualTo(-5);
        assertThat(balance(Account.CLEARING)).isEqualTo(5 - Split.MAX_AMOUNT);
        assertThat(balance(Account.WRITE_OFFS)).isZero();
        assertFailuresAddUpTo(0, 0, early);
    }

    @Test
    void aPayoutThatFailsAfterAReturnCountsOnceInTheGatewaysBalance() {
        upgrade();
        start("p");
        finish("p");
        state.apply(
                new ReconcileCommand.TakeBack(
                        new Movement("back", Movement.Type.PAYOUT_RETURN, "USD", 2, "op_p"), ref("p")),
                nowMs);
        state.apply(new ReconcileCommand.TakeBack(failure("op_p", 5), ref("p")), nowMs);

        assertThat(breaks()).containsExactly("DUPLICATE OPEN");
        assertFailuresAddUpTo(5, OF_S, new FailureTotals(state, feeds.size()));
    }

    /** Both for a leader that has counted some already, and for a new one. The other gateway has none. */
    private void assertFailuresAddUpTo(long net, int gateway, FailureTotals earlier) {
        for (FailureTotals totals : List.of(earlier, new FailureTotals(state, feeds.size()))) {
            totals.work();
            assertThat(totals.of(gateway).of("USD")).isEqualTo(net);
            assertThat(totals.of(1 - gateway).of("USD")).isZero();
        }
    }

    @Test
    void anOperationThatNoSagaHasCancelsOutWithItsFailure() {
        upgrade();
        list(0, "p");
        feeds.getFirst().add(new Settlements.Row(2, failure("op_p", 5), REFERENCES.reference(ref("p"))));
        pass(30);

        assertThat(state.breaks().openCount()).isZero();
        assertThat(matching.waiting()).isZero();
        assertThat(balance(Account.CLEARING)).isEqualTo(-Split.MAX_AMOUNT);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 30", "1, 0", "1, 30"})
    void andThatFailureCountsAtTheGatewayOfItsRows(int gateway, int secondsApart) {
        upgrade();
        list(gateway, "p");
        pass(secondsApart);
        feeds.get(gateway).add(new Settlements.Row(2, failure("op_p", 5), REFERENCES.reference(ref("p"))));
        pass(30);

        assertThat(state.breaks().openCount()).isZero();
        assertFailuresAddUpTo(5, gateway, new FailureTotals(state, feeds.size()));
    }

    @Test
    void aFailureThatIsABreakCountsInTheGatewaysBalance() {
        upgrade();
        feeds.getFirst().add(new Settlements.Row(1, failure("op", 5), REFERENCES.reference(ref("p"))));
        pass(30);

        FailureTotals totals = new FailureTotals(state, feeds.size());
        assertThat(totals.work()).isFalse();
        assertFailuresAddUpTo(5, 0, totals);
    }

    @Test
    void aResolvedRowCountsInTheBalanceOfItsOwnGateway() {
        upgrade();
        feeds.getLast().add(new Settlements.Row(1, new Movement("op", Movement.Type.UNKNOWN, "", 0, "", "odd"), ""));
        pass(30);
        ResolvedRows resolved = new ResolvedRows(state, 2);
        resolved.work();
        state.apply(
                new ReconcileCommand.ResolveUnknown(
                        1, "", Break.Resolution.WRITE_OFF, "n", Movement.Type.UNKNOWN_OUT, "USD", 7),
                nowMs);

        for (ResolvedRows leaders : List.of(resolved, resolved, new ResolvedRows(state, 2))) {
            assertThat(leaders.work()).isFalse();
            assertThat(leaders.of(0).of("USD")).isZero();
            assertThat(leaders.of(1).of("USD")).isEqualTo(-7);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, UNKNOWN_IN, MATCHED, 0", "0, UNKNOWN_IN, WRITE_OFF, 5", "1, UNKNOWN_OUT, WRITE_OFF, -5"})
    void anUnknownRowIsOnlyTheFailureOfItsOwnGatewayAndDirection(
            int gateway, Movement.Type direction, String resolution, long counted) {
        upgrade();
        feeds.getLast().add(new Settlements.Row(1, new Movement("op", Movement.Type.UNKNOWN, "USD", 5, "", "odd"), ""));
        pass(30);
        state.apply(
                new ReconcileCommand.ResolveUnknown(1, "", Break.Resolution.WRITE_OFF, "n", direction, "", 0), nowMs);
        ResolvedRows resolved = new ResolvedRows(state, 2);
        resolved.work();

        for (int copy = 0; copy < 2; copy++) {
            state.apply(new ReconcileCommand.FailedElsewhere(MatchKeys.placed(failure("op", 5), gateway)), nowMs);
        }

        resolved.work();
        assertThat(breaks()).containsExactly("UNKNOWN_ROW " + resolution);
        assertThat(List.of(
                        resolved.of(1).of("USD").longValueExact(),
                        state.atGateway().of("USD").longValueExact(),
                        balance(Account.WRITE_OFFS)))
                .containsOnly(counted);
    }

    @ParameterizedTest
    @CsvSource({
        "true, UNKNOWN_IN, MATCHED, 0",
        "false, UNKNOWN_IN, MATCHED, 0",
        "true, UNKNOWN_OUT, WRITE_OFF, -5",
        "false, UNKNOWN_OUT, WRITE_OFF, -5"
    })
    void aRowThatWasResolvedUnderRelease03IsPairedToo(
            boolean isToldFirst, Movement.Type direction, String resolution, long counted) {
        var row = new Movement("op", Movement.Type.UNKNOWN, "USD", 5, "", "odd");
        var found = new Difference(Difference.Cause.UNKNOWN_ROW, row, null, "", "", "", GatewayNumber.BY_HASH);
        state.apply(new ReconcileCommand.Advance(0, new Sums(), List.of(found), new byte[0]), nowMs);
        state.apply(
                new ReconcileCommand.ResolveUnknown(1, "", Break.Resolution.WRITE_OFF, "n", direction, "", 0), nowMs);
        ResolvedRows resolved = new ResolvedRows(state, 1);
        List<ReconcileCommand> commands = new ArrayList<>();
        resolved.work();
        resolved.pair(commands::add);
        assertThat(commands).isEmpty();
        upgrade();

        resolved.pair(commands::add);
        resolved.pair(commands::add);
        assertThat(commands).hasSize(1);
        assertThat(resolved.isPairing()).isTrue();
        commands.add(isToldFirst ? 0 : 1, new ReconcileCommand.FailedElsewhere(MatchKeys.placed(failure("op", 5), 1)));
        for (int copy = 0; copy < 2; copy++) {
            commands.forEach(each -> state.apply(ReconcileCommand.read(new Decoder(each.toBytes())), nowMs));
        }
        resolved.work();
        resolved.pair(commands::add);

        assertThat(breaks()).containsExactly("UNKNOWN_ROW " + resolution);
        assertThat(resolved.isPairing()).isFalse();
        assertThat(List.of(
                        resolved.of(0).of("USD").longValueExact(),
                        state.atGateway().of("USD").longValueExact(),
                        balance(Account.WRITE_OFFS)))
                .containsOnly(counted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRowThatRelease03ReadIsPairedThoughItNamesNoGateway(boolean isResolvedFirst) {
        var row = new Movement("op", Movement.Type.UNKNOWN, "USD", 5, "", "odd");
        var found = new Difference(Difference.Cause.UNKNOWN_ROW, row, null, "", "", "", GatewayNumber.BY_HASH);
        state.apply(new ReconcileCommand.Advance(0, new Sums(), List.of(found), new byte[0]), nowMs);
        upgrade();
        List<ReconcileCommand> both = List.of(
                new ReconcileCommand.ResolveUnknown(
                        1, "", Break.Resolution.WRITE_OFF, "n", Movement.Type.UNKNOWN_IN, "", 0),
                new ReconcileCommand.FailedElsewhere(MatchKeys.placed(failure("op", 5), 1)));

        (isResolvedFirst ? both : both.reversed()).forEach(command -> state.apply(command, nowMs));

        assertThat(breaks()).containsExactly("UNKNOWN_ROW MATCHED");
        assertThat(balance(Account.CLEARING)).isEqualTo(-Split.MAX_AMOUNT);
    }

    @ParameterizedTest
    @CsvSource({"false, 8", "true, 600"})
    void aFailuresRowWaitsForItsOperationsWhileTheFeedLagsOrIsDown(boolean isDown, int seconds) {
        upgrade();
        feeds.getFirst().add(new Settlements.Row(1, failure("op_p", 5), REFERENCES.reference(ref("p"))));
        pass(1);
        down[0] = isDown;
        pass(seconds);
        down[0] = false;
        list(0, "p");
        pass(30);

        assertThat(breaks()).isEmpty();
    }

    private void upgrade() {
        ledger.upgrade(FeatureLevel.LATEST);
        state.upgrade(FeatureLevel.LATEST);
    }

    private static Movement failure(String id, long amount) {
        return new Movement(id, Movement.Type.PAYOUT_FAILURE, "USD", amount, id);
    }

    private void start(String id) {
        ledger.apply(new Decoder(new LedgerCommand.PayOut("s", id, "USD", 5).toBytes()), nowMs, Effects.NONE);
    }

    private void finish(String id) {
        Outcome paid = new Outcome(ref(id), Outcome.Result.SUCCEEDED, "op_" + id);
        ledger.apply(new Decoder(Command.settle(paid).toBytes()), nowMs, Effects.NONE);
    }

    private void list(int gateway, String id) {
        List<Settlements.Row> feed = feeds.get(gateway);
        feed.add(new Settlements.Row(
                feed.size() + 1,
                new Movement("op_" + id, Movement.Type.PAYOUT, "USD", 5, ""),
                REFERENCES.reference(ref(id))));
    }

    private static OperationRef ref(String id) {
        return new OperationRef(OperationRef.Kind.PAYOUT, "s", id, 1);
    }

    @Test
    void aFeeInEveryRoundHoldsBackOnlyItsOwnTime() {
        upgrade();
        for (int second = 0; second < 60; second++) {
            listFee();
            pass(1);
        }

        assertThat(matching.judgedUpToMs()).isBetween(nowMs - 20_000, nowMs - 1000);
    }

    private void listFee() {
        int seq = feeds.getFirst().size() + 1;
        feeds.getFirst().add(new Settlements.Row(seq, new Movement("fe_" + seq, Movement.Type.FEE, "USD", 7, ""), ""));
    }

    private Matching lead() {
        return new Matching(
                history,
                state,
                REFERENCES,
                2,
                fact -> state.apply(fact, nowMs),
                new OnlyShard(),
                Sideline.INLINE,
                nowMs);
    }

    private void failOver() {
        byte[] image = state.toBytes();
        state = new Reconciliation(1, history, new PayoutBooks(ledger));
        state.load(new Decoder(image));
        matching = lead();
    }

    private void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            nowMs += 1000;
            for (FeedCursor cursor : matching.cursors()) {
                List<Settlements.Row> feed = feeds.get(cursor.gateway);
                if (!down[cursor.gateway]) {
                    Encoder rows = new Encoder();
                    feed.stream().skip(cursor.fetchedSeq).forEach(row -> PackedRows.pack(row, rows));
                    matching.take(cursor, new FeedSlice("feed", feed.size(), rows.toBytes(), 0, ""), nowMs, nowMs);
                }
            }
            for (boolean more = true; more; ) {
                more = matching.work(nowMs);
            }
            state.apply(
                    ReconcileCommand.read(new Decoder(matching.advance(nowMs).toBytes())), nowMs);
        }
    }

    private List<String> breaks() {
        return state.breaks().list(0, false, 10).stream()
                .map(each -> each.difference().cause() + " " + each.resolution())
                .toList();
    }

    private long balance(Account account) {
        return requireNonNull(ledger.journal().shardTotals().get("USD"))
                .balance(account)
                .longValueExact();
    }
}
