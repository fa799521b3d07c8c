package pay.tessaly.engine.recovery;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.Gateway;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.money.saga.OperationRef;

/** One leader's searches for what the lost cluster did. They start with the promotion, and are repeated until they are answered. */
final class Searches {
    private static final int MAX_IN_FLIGHT = 256;
    private static final long FIRST_PAUSE_MS = 200;
    private static final long MAX_PAUSE_MS = 4000;

    /**
     * @param operations those that were asked for under the reference, whatever their terms, oldest first
     * @param isFinal whether nothing of the lost cluster's can turn up later
     */
    record Result(List<GatewayOperation> operations, boolean isFinal) {}

    private record Search(OperationRef ref, BooleanSupplier isWanted, Consumer<Result> then, long pauseMs) {}

    private final Reactor reactor;
    private final Leader leader;
    private final Gateway gateway;
    private final SincePromotion sincePromotion;
    private final ArrayDeque<Search> queue = new ArrayDeque<>();
    private int inFlight;
    private boolean ended;

    Searches(Reactor reactor, Leader leader, Gateway gateway, SincePromotion sincePromotion) {
        this.reactor = reactor;
        this.leader = leader;
        this.gateway = gateway;
        this.sincePromotion = sincePromotion;
    }

    /** @param then runs as a task of the leader, so it may read the archive */
    void find(OperationRef ref, BooleanSupplier isWanted, Consumer<Result> then) {
        add(new Search(ref, isWanted, then, FIRST_PAUSE_MS));
    }

    private void add(Search search) {
        queue.add(search);
        proceed();
    }

    void proceed() {
        while (!ended
                && inFlight < MAX_IN_FLIGHT
                && !queue.isEmpty()
                && RecoveryStage.of(reactor.view().placement()) != RecoveryStage.STANDBY) {
            Search search = queue.remove();
            if (search.isWanted.getAsBoolean()) {
                send(search);
            }
        }
    }

    private void send(Search search) {
        inFlight++;
        boolean isFinal = sincePromotion.isOutwaited();
        gateway.searchAny(search.ref, (gatewayResult, operations) -> {
            if (operations.isEmpty() && gatewayResult != GatewayResult.Nothing.NOT_FOUND) {
                retry(search);
                return;
            }
            leader.later(0, () -> {
                inFlight--;
                if (search.isWanted.getAsBoolean()) {
                    search.then.accept(new Result(operations, isFinal));
                }
                proceed();
            });
        });
    }

    /** It keeps its place among those in flight meanwhile, which bounds the load on a gateway that is failing. */
    private void retry(Search failed) {
        leader.later(reactor.loop().random().nextLong(failed.pauseMs / 2, failed.pauseMs), () -> {
            inFlight--;
            add(new Search(failed.ref, failed.isWanted, failed.then, Math.min(2 * failed.pauseMs, MAX_PAUSE_MS)));
        });
    }

    void end() {
        ended = true;
    }
}
