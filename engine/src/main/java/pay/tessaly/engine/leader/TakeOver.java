package pay.tessaly.engine.leader;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;

/**
 * Inherits the calls of the sagas that were open when a term as leader began, in slices, while the leader serves new work.
 *
 * <p>A call that is inherited late is only older, and its proofs count from later. Until then it is not sent, and the next leader is told
 * nothing of it. Whatever brings news of a call must first have its saga {@linkplain #now taken over}, and whatever speaks for all the
 * shard's calls must wait until this {@link #isDone}.
 */
final class TakeOver {
    private final SagaStateMachine sagas;
    private final Consumer<GatewayCall> inherit;
    private final Slices slices;

    /** The keys of the sagas that have yet to be taken over. */
    private SequencedSet<String> left;

    /** The calls that this leader has opened for those, and so must not inherit. */
    private final Set<OperationRef> own = new HashSet<>();

    TakeOver(SagaStateMachine sagas, Consumer<GatewayCall> inherit, Slices slices) {
        this.sagas = sagas;
        this.inherit = inherit;
        this.slices = slices;
        left = new LinkedHashSet<>(sagas.openKeys());
        slices.repeat(() -> !isDone(), () -> now(left.getFirst()), () -> left = new LinkedHashSet<>());
    }

    boolean isDone() {
        return left.isEmpty();
    }

    /** Takes this saga over out of turn. Never call it while a command is applied, since the saga may then be half changed. */
    void now(String key) {
        Saga saga = !isDone() && left.remove(key) ? sagas.find(key) : null;
        if (saga != null) {
            saga.forEachOpenCall(call -> {
                if (!own.remove(call.ref())) {
                    inherit.accept(call);
                }
            });
        }
    }

    /** A new call may have to wait for an older one of its saga, as a reversal does for the void. So those follow at once. */
    void opened(OperationRef ref) {
        if (!isDone() && left.contains(ref.sagaKey())) {
            own.add(ref);
            slices.timer().schedule(0, () -> now(ref.sagaKey()));
        }
    }

    /** It has no calls, and its record may leave the disk. */
    void finished(Saga saga) {
        if (!isDone()) {
            left.remove(saga.key());
        }
    }
}
