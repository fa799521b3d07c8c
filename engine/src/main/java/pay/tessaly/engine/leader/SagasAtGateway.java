package pay.tessaly.engine.leader;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.Slices;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.saga.DeadlineIndex;
import pay.tessaly.money.saga.OneStepSaga;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;

/** Answers {@link Query.OpenAt} for one shard. */
public record SagasAtGateway(SagaStateMachine sagas, GatewayRoster roster, int place) {
    /** The first page has the sagas in memory too. They are listed in the turn that reads it, so none is missed as it parks or wakes. */
    void onPage(long page, Slices slices, Consumer<Reply> then) {
        List<String> found = new ArrayList<>();
        if (sagas instanceof Ledger ledger) {
            ledger.finance()
                    .sweeps()
                    .open()
                    .forEach(sweep -> sweep.plannedAt(place).ifPresent(found::add));
        }
        long next = sagas instanceof Orchestrator shard
                ? shard.parkedHolds().forEachOn(page, parked -> {
                    String id = parked.key();
                    if (found.size() < 2 && shard.ownership().owns(id) && shard.isOpen(id)) {
                        consider(requireNonNull(shard.find(id)), found);
                    }
                })
                : DeadlineIndex.NO_PAGE;
        Iterator<String> keys = (page == DeadlineIndex.NO_PAGE ? sagas.openKeys() : List.<String>of()).iterator();
        slices.repeat(
                () -> found.size() < 2 && keys.hasNext(),
                () -> {
                    Saga saga = sagas.find(keys.next());
                    if (saga != null && !saga.isFinal()) {
                        consider(saga, found);
                    }
                },
                () -> then.accept(Reply.of(
                        out -> out.text(found.isEmpty() ? "" : found.getFirst()).number(next))));
    }

    /** Binding an older cluster's account needs one whose hold is known, so the next of those takes the first one's place. */
    private void consider(Saga saga, List<String> found) {
        if (found.size() < 2
                && isHere(saga)
                && (found.isEmpty()
                        || (saga instanceof Checkout checkout
                                && !holdOf(checkout).isEmpty()))) {
            found.addFirst(saga.key());
        }
    }

    /** The gateway's id of its authorization, or empty if that isn't known. */
    public static String holdOf(Checkout checkout) {
        Challenge challenge = checkout.challenge();
        return challenge == null ? checkout.steps().authorization().operation() : challenge.operation();
    }

    private boolean isHere(Saga saga) {
        return switch (saga) {
            case Checkout checkout ->
                !checkout.steps().authorization().isUnused()
                        && roster.placeOf(checkout.gateway(), checkout.key()) == place;
            case OneStepSaga transfer -> roster.placeOf(transfer.gateway(), Saga.ownerOf(transfer.key())) == place;
            default -> false;
        };
    }
}
