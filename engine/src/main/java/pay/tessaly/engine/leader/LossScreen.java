package pay.tessaly.engine.leader;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.admission.LostCommits;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.engine.split.Subjects;
import pay.tessaly.money.checkout.ChargebackAllocation;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.FullRefund;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;

/**
 * Keeps a shard that may have lost commits from showing its state, and from taking a caller's work. What a gateway or another shard
 * reports passes, and so do the {@link ClearedCheckouts} and what settles the doubt. Anything that isn't named here is refused.
 */
final class LossScreen {
    private static final int MAX_BEGUN = 100_000;

    private final Leader leader;
    private final SagaStateMachine sagas;
    private final ClearedCheckouts cleared;

    /** The checkouts that this leader has let in since the loss. They aren't from before it. */
    private final Set<String> begun = new HashSet<>();

    LossScreen(Leader leader, SagaStateMachine sagas, Supplier<GatewayRoster> roster) {
        this.leader = leader;
        this.sagas = sagas;
        cleared = new ClearedCheckouts(leader.continuity(), sagas, roster);
        if (sagas instanceof Orchestrator shard) {
            leader.continuity().clear(id -> cleared.mayHaveAny() && shard.isOpen(id) && cleared.has(id));
        }
    }

    /** Below V0_6 a mere doubt might never end: see {@link AnyPast}. */
    private @Nullable Answer doubt(PartTag tag) {
        return tag == PartTag.RECONCILIATION
                        || !(sagas.level().atLeast(FeatureLevel.V0_6)
                                || leader.continuity().isBroken())
                ? null
                : LostCommits.refusalUnlessWhole(leader);
    }

    @Nullable
    Answer refusalOfCommand(PartTag tag, Decoder command) {
        Answer doubt = doubt(tag);
        return doubt == null || (tag == PartTag.SAGAS && passesCommand(command.fork())) ? null : doubt;
    }

    @Nullable
    Answer refusalOfQuery(PartTag tag, Decoder query) {
        Answer doubt = doubt(tag);
        return doubt == null || (tag == PartTag.SAGAS && passesQuery(query.fork())) ? null : doubt;
    }

    private boolean passesCommand(Decoder in) {
        if (!(sagas instanceof Orchestrator)) {
            return switch (LedgerCommand.read(in)) {
                case LedgerCommand.Settle _,
                        LedgerCommand.Post _,
                        LedgerCommand.KeySpoiled _,
                        LedgerCommand.WithBank _ -> true;
                default -> false;
            };
        }
        CheckoutCommand command = CheckoutCommand.read(in);
        return switch (command) {
            case CheckoutCommand.Settle _,
                    CheckoutCommand.Captured _,
                    CheckoutCommand.KeySpoiled _,
                    CheckoutCommand.Challenged _ -> true;
            case CheckoutCommand.Submit submit -> mayBegin(submit.id(), submit.order());
            // These draw on a seller's balance, which rests on every gateway.
            case CheckoutCommand.AskRefund _,
                    CheckoutCommand.TryRefund _,
                    CheckoutCommand.RefundAll _,
                    CheckoutCommand.Divide _,
                    CheckoutCommand.Allocate _ -> isRepeatable(Subjects.of(command));
            default -> isCurrent(Subjects.of(command));
        };
    }

    private boolean passesQuery(Decoder in) {
        int number = in.count();
        return switch (Instruction.read(number, in)) {
            case null -> isCurrent(Subjects.of(Query.read(number, in)));
            case Instruction.AdmitAhead ahead -> ahead.order() != null && mayBegin(ahead.key(), ahead.order());
            case Instruction.Settle _, Instruction.Verify _ -> false;
            default -> true;
        };
    }

    private boolean mayBegin(String id, Order order) {
        if (cleared.admits(order) && sagas.find(id) == null) {
            return true;
        }
        if (leader.continuity().mayRepeat(id) && sagas.find(id) == null && begun.size() < MAX_BEGUN) {
            begun.add(id);
            return true;
        }
        return isCurrent(id);
    }

    private boolean isCurrent(@Nullable String key) {
        return isRepeatable(key) || (key != null && Ids.isValid(key) && cleared.has(key));
    }

    /** After a proved loss. An open saga may have gone further in what was lost. */
    private boolean isRepeatable(@Nullable String key) {
        if (key == null || !leader.continuity().mayRepeat(Saga.hasOwner(key) ? Saga.ownerOf(key) : key)) {
            return false;
        }
        Saga saga = FullRefund.isKey(key) || ChargebackAllocation.isKey(key) ? null : sagas.find(key);
        return saga != null && (saga.isFinal() || begun.contains(key));
    }
}
