package pay.tessaly.engine.recovery;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.part.EnclosingHistory;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.Decline;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.SagaStateMachine;
import pay.tessaly.money.saga.Stored;

/**
 * Reads each operation in a shard's history again, unless its gateway's feed has rows for failures. One that failed after the backup was
 * told only to the lost cluster, and no time bounds a failure. The {@link PayoutGate} waits for this.
 */
final class LostFailures {
    /** Followed by a shard's id. It has how far a long reading has got, so that the next leader goes on from there. */
    static final String PROGRESS = "reread/";

    private static final int MAX_SEARCHES = 64;
    private static final int RECORDS_A_TURN = 2000;
    private static final long SAVE_EVERY_MS = 60_000;
    private static final long FETCH_PAUSE_MS = 200;
    private static final long UNKNOWN = -1;

    private final Reactor reactor;
    private final Leader leader;
    private final SagaStateMachine sagas;
    private final EnclosingHistory history;
    private final Gateways gateways;
    private final Searches searches;
    private final String setting;
    private long position;
    private long end = UNKNOWN;
    private int unanswered;

    /** It is saved one period later, by when the failures before it are committed. */
    private long toSave;

    private long saveDueMs;

    LostFailures(
            Reactor reactor,
            Leader leader,
            int shard,
            SagaStateMachine sagas,
            EnclosingHistory history,
            Gateways gateways,
            Searches searches) {
        this.reactor = reactor;
        this.leader = leader;
        this.sagas = sagas;
        this.history = history;
        this.gateways = gateways;
        this.searches = searches;
        setting = PROGRESS + shard + '/' + reactor.view().placement().clusterId();
    }

    boolean isReading() {
        return PayoutGate.isAhead(reactor.view().newest())
                && !gateways.weakestProfile().has(GatewayProfile.Feature.FAILURE_ROWS)
                && (end == UNKNOWN || position < end || unanswered > 0);
    }

    /** Only once a search shows all that the lost cluster was told. */
    void tick() {
        if (!isReading()
                || unanswered > 0
                || (sagas instanceof Orchestrator shard && shard.ownership().isFilling())) {
            return;
        }
        if (end == UNKNOWN) {
            end = history.end();
            position = Long.parseLong(reactor.view().placement().settings().getOrDefault(setting, "0"));
            toSave = position;
            saveDueMs = reactor.loop().nowMs() + SAVE_EVERY_MS;
        }
        saveProgress();
        var _ = Evicted.interrupts(this::readSome);
    }

    private void readSome() {
        int[] left = {RECORDS_A_TURN};
        history.scan(position, item -> {
            operationsIn(item).forEach(this::search);
            position = item.next();
            return --left[0] > 0 && position < end && unanswered < MAX_SEARCHES;
        });
        if (left[0] == RECORDS_A_TURN) {
            position = end;
        }
    }

    private void saveProgress() {
        if (reactor.loop().nowMs() >= saveDueMs) {
            saveDueMs = reactor.loop().nowMs() + SAVE_EVERY_MS;
            var note =
                    new DirectoryCommand.Configure(reactor.loop().random().nextLong(), setting, Long.toString(toSave));
            reactor.router().write(Shard.DIRECTORY_ID, note, _ -> {});
            toSave = position;
        }
    }

    /** Each as it would be told if it had failed. */
    private List<Decline> operationsIn(ShardHistory.Item item) {
        List<Decline> all = new ArrayList<>();
        Booked.forEachIn(item.fork(), made -> {
            boolean isOwn =
                    !(sagas instanceof Orchestrator shard) || shard.ownership().owns(made.checkout());
            if (isOwn
                    && item.kind() != Stored.LATE_FACT
                    && item.kind() != Stored.DECLINE
                    && !gateways.of(made.gateway(), made.owner())
                            .gateway()
                            .profile()
                            .has(GatewayProfile.Feature.FAILURE_ROWS)) {
                all.add(new Decline(refOf(made, item), made.operation().toString(), made.currency(), made.amount()));
            }
        });
        return all;
    }

    private static OperationRef refOf(Booked made, ShardHistory.Item item) {
        if (item.kind() == Stored.REFUND || item.kind() == Stored.PAYOUT) {
            return new OperationRef(
                    item.kind() == Stored.REFUND ? Kind.REFUND : Kind.PAYOUT, made.owner(), Saga.idOf(item.key()), 1);
        }
        if (made.type() == Movement.Type.CAPTURE) {
            return new OperationRef(Kind.CAPTURE, made.owner(), made.seller(), 1);
        }
        Checkout undone = Checkout.read(item.key(), item.fork().value());
        int attempt =
                undone.steps().reversal(undone.order().legOf(made.seller())).attempt();
        return new OperationRef(Kind.REVERSAL, made.owner(), made.seller(), attempt);
    }

    private void search(Decline ifFailed) {
        unanswered++;
        searches.find(ifFailed.ref(), () -> true, result -> {
            if (result.showsFailure(ifFailed)) {
                book(ifFailed);
            } else {
                answered();
            }
        });
    }

    private void book(Decline failure) {
        var fact = new ReconcileCommand.TakeBack(Movement.failureOf(failure), failure.ref());
        try {
            leader.propose(history.withCheckout(failure.ref().owner(), PartTag.RECONCILIATION.address(fact)));
            answered();
        } catch (Evicted _) {
            leader.later(FETCH_PAUSE_MS, () -> book(failure));
        }
    }

    private void answered() {
        unanswered--;
        tick();
    }
}
