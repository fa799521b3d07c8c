package pay.tessaly.backoffice.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements.Row;
import pay.tessaly.engine.part.Sideline;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.part.EnclosingHistory;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.ReconciledSagas;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;
import pay.tessaly.money.reconcile.TickedRows;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Effect;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/** More rows wait than a checkout shard's leader has room for. Every step checks what waits in memory, and each command's size. */
class MatchingBacklogTest {
    private static final References REFERENCES = new References("test");
    private static final int LEGS = 50;
    private static final int SLICE_ROWS = 10_000;
    private static final int MAX_WAITING = 135_000;
    private static final int MAX_COMMAND_BYTES = 1 << 20;

    private final EnclosingHistory history = new EnclosingHistory(new ListHistory());
    private final ReconciledSagas<Orchestrator> checkouts = ReconciledSagas.ofCheckouts(history);
    private final Orchestrator shard = checkouts.sagas();
    private final Reconciliation state = checkouts.reconciliation();
    private final List<List<Row>> feeds = List.of(new ArrayList<>(), new ArrayList<>());
    private final boolean[] down = new boolean[2];
    private final ArrayDeque<GatewayCall> calls = new ArrayDeque<>();
    private final List<GatewayCall> pending = new ArrayList<>();
    private final ArrayDeque<ReconcileCommand> uncommitted = new ArrayDeque<>();
    private UnaryOperator<String> idInFeed = UnaryOperator.identity();
    private int mostUncommitted;
    private int mostOwed;
    private int mostFindings;
    private int orders;
    private int operations;
    private long nowMs = 1_000_000;
    private Matching matching = lead();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRowsOfOpenCheckoutsNeitherFillACommandNorStopTheFeed(boolean failsOver) {
        upgrade(FeatureLevel.V0_5);
        sell(3000, true);
        Row twice = feeds.getFirst().getFirst();
        list(0, twice.movement(), twice.reference());
        sell(450, false);

        for (int minute = 0; minute < 2; minute++) {
            pass(failsOver && minute == 0 ? 9 : 70);
            failOverIf(failsOver);
        }
        passUntil(() -> state.matched() == 450 * LEGS && matching.waiting() <= 1000);
        decidePending();
        pass(1);
        failOverIf(failsOver);

        assertAllMatch();
        assertThat(breaks()).containsExactly("DUPLICATE OPEN");
    }

    @Test
    void aShardThatCannotTickYetStillSavesLittle() {
        upgrade(FeatureLevel.V0_4);
        sell(1000, true);
        pass(70);
        failOverIf(true);
        decidePending();

        assertAllMatch();
        assertThat(breaks()).isEmpty();
        assertThat(new TickedRows(history).isEmpty()).isTrue();
    }

    @Test
    void rowsThatRelease04SavedWholeAreTickedOffBeforeTheNextSave() {
        upgrade(FeatureLevel.V0_4);
        sell(1500, true);
        Encoder progress = new Encoder().number(0).number(0).number(0);
        progress.list(feeds.stream().flatMap(List::stream).toList(), Row::write);
        progress.list(feeds, (feed, out) -> out.text("feed").number(feed.size()));
        state.apply(new ReconcileCommand.Advance(0, new Sums(), List.of(), progress.toBytes()), nowMs);
        failOverIf(true);
        pass(3);
        assertThat(matching.canAdvance()).isFalse();

        upgrade(FeatureLevel.V0_5);
        passUntil(() -> state.progress().remaining() < MAX_COMMAND_BYTES);
        decidePending();

        assertAllMatch();
        assertThat(breaks()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void oneFeedThatIsDownFillsNoMemoryWithTheOthersRows(FeatureLevel level) {
        upgrade(level);
        down[1] = true;
        for (int second = 0; second < 14; second++) {
            sell(500, false);
            pass(1);
            failOverIf(second == 10);
        }
        if (level == FeatureLevel.V0_5) {
            Row first = feeds.getFirst().getFirst();
            String capture = first.movement().id();
            list(0, new Movement("back", Movement.Type.CHARGEBACK, "USD", 5, capture), first.reference());
            operations++;
            passUntil(() -> !state.lateFacts(0, 1).isEmpty());
        }
        down[1] = false;

        assertAllMatch();
        assertThat(breaks()).isEmpty();
    }

    /** The scan waits for rows that never come, and the feed's end is beyond more rows than may wait. */
    @Test
    void aBacklogInWhichNothingAgreesIsAllFound() {
        upgrade(FeatureLevel.V0_5);
        idInFeed = id -> id + "x";
        sell(2600, false);

        passUntil(() -> state.breaks().openCount() == 2 * operations);

        assertThat(state.matched()).isZero();
    }

    /** The cache keeps about 500 pages. */
    @Test
    void findingsThatMayNeedEvictedCheckoutsCommitAFewAtATime() {
        upgrade(FeatureLevel.V0_5);
        history.setTiered(true);
        idInFeed = id -> id + "x";
        sell(20, false);
        passUntil(() -> state.breaks().openCount() == 2 * operations);
        assertThat(mostFindings).isBetween(1, 250);
    }

    /** A checkout shard refuses work once its outbox has 20,000 entries. */
    @Test
    void aBatchOfFeesIsBookedAFewAtATime() {
        upgrade(FeatureLevel.V0_5);
        for (; operations < 60_000; operations++) {
            list(0, new Movement("fe_" + operations, Movement.Type.FEE, "USD", 7, ""), "");
        }

        assertAllMatch();
        assertThat(mostUncommitted).isLessThanOrEqualTo(1000);
        assertThat(mostOwed).isLessThan(10_000);
    }

    @Test
    void aCallFindsItsRowWhetherThatIsPackedOrAStraggler() {
        upgrade(FeatureLevel.V0_5);
        sell(20, true);
        for (int seconds : List.of(1, 10)) {
            pass(seconds);
            assertThat(matching.rowsOf("order-7"))
                    .hasSize(LEGS - 1)
                    .allMatch(row -> row.reference().contains(":order-7:"));
            assertThat(matching.rowsOf("order-20")).isEmpty();
        }
    }

    private void assertAllMatch() {
        passUntil(() -> state.matched() >= operations && matching.waiting() == 0 && !matching.hasChanged());
        assertThat(state.matched()).isEqualTo(operations);
        assertThat(state.inLedger().of("USD")).isEqualTo(state.atGateway().of("USD"));
    }

    private List<String> breaks() {
        return state.breaks().list(0, false, 10).stream()
                .map(each -> each.difference().cause() + " " + each.resolution())
                .toList();
    }

    private void upgrade(FeatureLevel level) {
        shard.upgrade(level);
        state.upgrade(level);
    }

    private void sell(int count, boolean hasPendingLeg) {
        List<Order.Leg> legs = IntStream.range(0, LEGS)
                .mapToObj(seller -> new Order.Leg("a-seller-with-a-long-name-" + seller, Split.whole(5)))
                .toList();
        for (int left = count; left > 0; left--) {
            apply(new CheckoutCommand.Submit("order-" + orders++, new Order("u", "USD", "tok", 900, false, legs)));
            while (!calls.isEmpty()) {
                GatewayCall call = calls.remove();
                if (hasPendingLeg && call.ref().part().equals(legs.getFirst().seller())) {
                    pending.add(call);
                } else {
                    succeed(call);
                }
            }
            post();
        }
    }

    private void decidePending() {
        for (GatewayCall call : pending) {
            succeed(call);
            post();
        }
    }

    private void succeed(GatewayCall call) {
        boolean isCapture = call.ref().kind() == OperationRef.Kind.CAPTURE;
        String id = isCapture ? "op_" + operations++ : "hold";
        apply(Command.settle(new Outcome(call.ref(), Outcome.Result.SUCCEEDED, id)));
        if (isCapture) {
            list(
                    GatewayNumber.BY_HASH.place(call.ref().owner(), 2),
                    new Movement(idInFeed.apply(id), Movement.Type.CAPTURE, "USD", 5, ""),
                    REFERENCES.reference(call.ref()));
        }
    }

    private void list(int gateway, Movement movement, String reference) {
        feeds.get(gateway).add(new Row(feeds.get(gateway).size() + 1, movement, reference));
    }

    private void post() {
        apply(new CheckoutCommand.Posted(
                0, shard.outbox().acknowledged(0) + shard.outbox().size()));
    }

    private void apply(Encodable command) {
        Effects effects = new Effects();
        shard.apply(new Decoder(command.toBytes()), nowMs, effects);
        effects.drain(effect -> {
            if (effect instanceof Effect.CallOpened(GatewayCall call)) {
                calls.add(call);
            } else if (effect instanceof Effect.CapturesOpened opened) {
                opened.checkout().forEachOpenCall(calls::add);
            }
        });
    }

    private Matching lead() {
        return new Matching(history, state, REFERENCES, 2, uncommitted::add, new OnlyShard(), Sideline.INLINE, nowMs);
    }

    /** The old leader's last commands commit, but not the progress that would have followed them. */
    private void failOverIf(boolean failsOver) {
        if (failsOver) {
            nowMs += 1000;
            matching.work(nowMs);
            commit();
            matching = lead();
        }
    }

    private void passUntil(BooleanSupplier done) {
        for (int second = 0; !done.getAsBoolean(); second++) {
            assertThat(second)
                    .as("seconds, with %d waiting", matching.waiting())
                    .isLessThan(400);
            pass(1);
        }
    }

    private void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            nowMs += 1000;
            for (int poll = 0; poll < 5; poll++) {
                matching.cursors().forEach(this::fetch);
                work();
            }
            if (matching.canAdvance()) {
                mostFindings = Math.max(mostFindings, matching.findings().size());
                uncommitted.add(matching.advance(nowMs));
            }
            commit();
            post();
        }
    }

    private void fetch(FeedCursor cursor) {
        if (!matching.wantsRows(cursor)) {
            return;
        }
        cursor.problem = down[cursor.gateway] ? "status 503" : "";
        if (!down[cursor.gateway]) {
            List<Row> feed = feeds.get(cursor.gateway);
            int last = (int) Math.min(feed.size(), cursor.fetchedSeq + SLICE_ROWS);
            Encoder rows = new Encoder();
            Encoder scratch = new Encoder();
            feed.subList((int) cursor.fetchedSeq, last).forEach(row -> PackedRows.pack(row, rows));
            long endAgeMs = last == feed.size() ? 0 : FeedSlice.NOT_AT_END;
            matching.take(cursor, new FeedSlice("feed", last, rows.toBytes(), endAgeMs, ""), nowMs, nowMs);
        }
        assertThat(matching.waiting()).isLessThanOrEqualTo(MAX_WAITING);
    }

    /** The ledger acknowledges only when the matching waits for that. */
    private void work() {
        while (matching.work(nowMs) || matching.awaitsCommits()) {
            if (matching.awaitsCommits()) {
                if (uncommitted.isEmpty()) {
                    post();
                }
                commit();
            }
        }
        commit();
    }

    private void commit() {
        mostUncommitted = Math.max(mostUncommitted, uncommitted.size());
        while (!uncommitted.isEmpty()) {
            byte[] command = uncommitted.remove().toBytes();
            assertThat(command.length).isLessThanOrEqualTo(MAX_COMMAND_BYTES);
            state.apply(ReconcileCommand.read(new Decoder(command)), nowMs);
        }
        mostOwed = Math.max(mostOwed, shard.outbox().size());
    }
}
