package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.backoffice.legacy.Mending;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.split.HandoverPart;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.CheckoutBooks;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Ownership;

class MendingTest {
    private static final References REFERENCES = new References("test");
    private static final OperationRef CAPTURE = new OperationRef(OperationRef.Kind.CAPTURE, "c", "a", 1);

    private final ShardHistory history = new ListHistory();
    private final Orchestrator shard = new Orchestrator(history, 1, new Ownership(), 0, () -> this.state);
    private Reconciliation state = new Reconciliation(1, history, new CheckoutBooks(shard, Effects.NONE));

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "WRITE_OFF", "SELLER"})
    void aChargebackThatIsAddedAgainGetsItsWinHoweverItsBreakWasResolved(Break.Resolution how) {
        sell("c");
        apply(new CheckoutCommand.AskRefund("c", "r", "a", 900));
        succeed(new OperationRef(OperationRef.Kind.REFUND, "c", "r", 1));
        tell("cb1", Movement.Type.CHARGEBACK);
        tell("cb2", Movement.Type.CHARGEBACK);
        upgrade(FeatureLevel.V0_3);
        tell("won1", Movement.Type.CHARGEBACK_REVERSAL);
        Movement refused = tell("won2", Movement.Type.CHARGEBACK_REVERSAL);
        String reference = REFERENCES.reference(CAPTURE);
        var row = new Difference(
                Difference.Cause.MISSING_IN_LEDGER, refused, null, reference, "c", "a", GatewayNumber.BY_HASH);
        state.apply(new ReconcileCommand.Advance(0, new Sums(), List.of(row), new byte[0]), 1);
        if (how != Break.Resolution.OPEN) {
            state.breaks()
                    .list(0, true, 10)
                    .forEach(open -> state.apply(new ReconcileCommand.Resolve(open.number(), how, "n"), 1));
        }

        upgrade(FeatureLevel.V0_4);
        mend(command -> state.apply(command, 1));

        Checkout checkout = (Checkout) requireNonNull(shard.find("c"));
        assertThat(checkout.returns().leg(0).refunded()).isEqualTo(900);
        assertThat(checkout.returns().leg(0).chargedBack()).isZero();
        assertThat(state.lateFacts(0, 10)).hasSize(4);
    }

    /** The chargeback of the order that stays gets the break of the one that goes, whose write-off is the next record. */
    @ParameterizedTest
    @CsvSource({"true, -400", "false, 0"})
    void aWriteOffThatAnotherOrderTookBackAfterASplitIsPostedAgain(boolean winsAfterSplit, long writtenOff) {
        OperationRef second = chargeBackTwoOrders(idIn(HashSlice.WHOLE.given()), idIn(HashSlice.WHOLE.kept()));
        upgrade(FeatureLevel.V0_3);
        if (!winsAfterSplit) {
            // The child then gets the break as it is afterwards, and mends it by itself.
            tell("won2", Movement.Type.CHARGEBACK_REVERSAL, second);
        }
        shard.ownership().halve(2);
        HandoverPart.appendAll(history, 2, FeatureLevel.V0_3, new byte[1]);
        tell("won2", Movement.Type.CHARGEBACK_REVERSAL, second);

        upgrade(FeatureLevel.V0_4);
        mend(command -> {
            state.apply(command, 1);
            state.apply(ReconcileCommand.read(new Decoder(command.toBytes())), 1);
        });

        assertThat(posted(Account.WRITE_OFFS)).isEqualTo(writtenOff);
    }

    /** This shard is the child. The id leads to shard 1, whose copy of the break the other order may have taken. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOpenBreakThatASplitHasPartedGetsAnIdOfItsOwn(boolean reopensBeforeUpgrade) {
        String here = idIn(HashSlice.WHOLE.kept());
        chargeBackTwoOrders(here, idIn(HashSlice.WHOLE.given()));
        upgrade(FeatureLevel.V0_3);
        shard.ownership().halve(1);
        HandoverPart.appendAll(history, 1, FeatureLevel.V0_3, new byte[1]);
        byte[] image = state.toBytes();
        state = new Reconciliation(2, history, new CheckoutBooks(shard, Effects.NONE));
        state.upgrade(FeatureLevel.V0_3);
        state.load(new Decoder(image));
        var capture = new OperationRef(OperationRef.Kind.CAPTURE, here, "a", 1);
        if (reopensBeforeUpgrade) {
            tell("cb3", Movement.Type.CHARGEBACK, capture);
        }

        upgrade(FeatureLevel.V0_4);
        mend(command -> state.apply(command, 1));
        assertThat(state.breaks().openCount()).isEqualTo(reopensBeforeUpgrade ? 1 : 0);
        tell("cb3", Movement.Type.CHARGEBACK, capture);

        assertThat(state.breaks().list(0, true, 10)).extracting(Break::id).containsExactly("b2-2");
        state.apply(new ReconcileCommand.Resolve(2, Break.Resolution.WRITE_OFF, "n"), 1);
        assertThat(posted(Account.WRITE_OFFS)).isEqualTo(-900);
        assertThat(posted(Account.SUSPENSE)).isZero();
    }

    private static String idIn(HashSlice slice) {
        return IntStream.range(0, 20)
                .mapToObj(each -> "c" + each)
                .filter(slice::contains)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the capture of the second, which the upgrade gives the first one's break. */
    private OperationRef chargeBackTwoOrders(String withBreak, String other) {
        OperationRef first = sell(withBreak);
        OperationRef second = sell(other);
        apply(new CheckoutCommand.AskRefund(withBreak, "r", "a", 900));
        succeed(new OperationRef(OperationRef.Kind.REFUND, withBreak, "r", 1));
        tell("cb1", Movement.Type.CHARGEBACK, first);
        tell("cb2", Movement.Type.CHARGEBACK, second);
        state.apply(new ReconcileCommand.Resolve(1, Break.Resolution.WRITE_OFF, "n"), 1);
        return second;
    }

    private long posted(Account account) {
        List<Entry> posted = new ArrayList<>();
        shard.outbox().holds(entry -> !posted.add(entry));
        return posted.stream().mapToLong(entry -> entry.changeOf(account)).sum();
    }

    private OperationRef sell(String id) {
        List<Order.Leg> legs = List.of(new Order.Leg("a", Split.whole(1000)));
        apply(new CheckoutCommand.Submit(id, new Order("u", "USD", "tok", 900, false, legs)));
        succeed(new OperationRef(OperationRef.Kind.AUTHORIZATION, id, "", 1));
        var capture = new OperationRef(OperationRef.Kind.CAPTURE, id, "a", 1);
        succeed(capture);
        return capture;
    }

    private void mend(Consumer<ReconcileCommand> propose) {
        Mending mending = new Mending(history, state, REFERENCES, propose);
        for (boolean more = true; more; ) {
            more = mending.work();
        }
    }

    private void apply(Encodable command) {
        shard.apply(new Decoder(command.toBytes()), 1, Effects.NONE);
    }

    private void succeed(OperationRef ref) {
        apply(new CheckoutCommand.Settle(
                new Outcome(ref, Outcome.Result.SUCCEEDED, ref.kind().name())));
        apply(new CheckoutCommand.Posted(
                0, shard.outbox().acknowledged(0) + shard.outbox().size()));
    }

    private Movement tell(String id, Movement.Type type) {
        return tell(id, type, CAPTURE);
    }

    private Movement tell(String id, Movement.Type type, OperationRef capture) {
        Movement fact = new Movement(id, type, "USD", 500, "CAPTURE");
        state.apply(new ReconcileCommand.TakeBack(fact, capture), 1);
        return fact;
    }

    private void upgrade(FeatureLevel next) {
        shard.upgrade(next);
        state.upgrade(next);
    }
}
