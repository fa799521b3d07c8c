package pay.tessaly.money.checkout;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.reconcile.ReconciledSagas;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Outcome;

/** Release 0.2 shows an undone checkout's legs as canceled at once, and an upgrade must not take that back. */
class CapturesInDoubtTest {
    private final Desk desk = new Desk();
    private final Orchestrator shard = ReconciledSagas.ofCheckouts(desk).sagas();

    private Checkout stored() {
        return Checkout.read("c", new Decoder(requireNonNull(shard.find("c")).toBytes()));
    }

    private void succeed() {
        desk.applyTo(shard, Command.settle(new Outcome(desk.calls.getLast().ref(), Outcome.Result.SUCCEEDED, "op")));
    }

    @ParameterizedTest
    @EnumSource
    void theLevelAtWhichItWasGivenUpDecides(FeatureLevel level) {
        boolean old = level == FeatureLevel.V0_2;
        shard.upgrade(level);
        desk.applyTo(shard, new CheckoutCommand.Submit("c", Shop.order(false, Split.whole(100))));
        desk.applyTo(shard, new CheckoutCommand.Signal("c", CheckoutCommand.Action.CANCEL));
        shard.upgrade(FeatureLevel.V0_3);
        assertThat(stored().rulesOutCaptures()).isEqualTo(old);

        succeed();
        succeed();
        assertThat(stored().steps().capture(0).isOpen()).as("is looked for").isEqualTo(!old);
        assertThat(stored().isFinal()).isEqualTo(old);
    }
}
