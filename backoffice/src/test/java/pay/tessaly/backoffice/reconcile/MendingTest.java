package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.CheckoutBooks;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.reconcile.Reconciliation;
import pay.tessaly.money.reconcile.Sums;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

class MendingTest {
    private static final References REFERENCES = new References("test");
    private static final OperationRef CAPTURE = new OperationRef(OperationRef.Kind.CAPTURE, "c", "a", 1);

    private final Archive archive = new ListArchive();
    private final Orchestrator shard = new Orchestrator(archive, 1);
    private final Reconciliation state = new Reconciliation(1, archive, new CheckoutBooks(shard, () -> Effects.NONE));

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "WRITE_OFF", "SELLER"})
    void aChargebackThatIsAddedAgainGetsItsWinHoweverItsBreakWasResolved(Break.Resolution how) {
        List<Order.Leg> legs = List.of(new Order.Leg("a", Split.whole(1000)));
        apply(new CheckoutCommand.Submit("c", new Order("u", "USD", "tok", 900, false, legs)));
        succeed(new OperationRef(OperationRef.Kind.AUTHORIZATION, "c", "", 1));
        succeed(CAPTURE);
        apply(new CheckoutCommand.AskRefund("c", "r", "a", 900));
        succeed(new OperationRef(OperationRef.Kind.REFUND, "c", "r", 1));
        tell("cb1", Movement.Type.CHARGEBACK);
        tell("cb2", Movement.Type.CHARGEBACK);
        upgrade(FeatureLevel.V0_3);
        tell("won1", Movement.Type.CHARGEBACK_REVERSAL);
        Movement refused = tell("won2", Movement.Type.CHARGEBACK_REVERSAL);
        String reference = REFERENCES.reference(CAPTURE);
        var row = new Difference(Difference.Cause.MISSING_IN_LEDGER, refused, null, reference, "c", "a");
        state.apply(new ReconcileCommand.Advance(0, new Sums(), List.of(row), new byte[0]), 1);
        if (how != Break.Resolution.OPEN) {
            state.breaks()
                    .list(0, true, 10)
                    .forEach(open -> state.apply(new ReconcileCommand.Resolve(open.number(), how, "n"), 1));
        }

        upgrade(FeatureLevel.V0_4);
        Mending mending = new Mending(archive, state, REFERENCES, command -> state.apply(command, 1));
        for (boolean more = true; more; ) {
            more = mending.work();
        }

        Checkout checkout = (Checkout) requireNonNull(shard.find("c"));
        assertThat(checkout.returns().leg(0).refunded()).isEqualTo(900);
        assertThat(checkout.returns().leg(0).chargedBack()).isZero();
        assertThat(state.lateFacts(0, 10)).hasSize(4);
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
        Movement fact = new Movement(id, type, "USD", 500, "CAPTURE");
        state.apply(new ReconcileCommand.TakeBack(fact, CAPTURE), 1);
        return fact;
    }

    private void upgrade(FeatureLevel next) {
        shard.upgrade(next);
        state.upgrade(next);
    }
}
