package pay.tessaly.engine.recovery;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.Gateway;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.money.saga.OperationRef;

/** One leader's searches for what the lost cluster did. They start with the promotion, and are repeated until they are answered. */
final class Searches {
    /** After the promotion, by when the lost cluster's last request has run, and shows even in a search that lags 30 s. */
    static final long PROOF_AFTER_MS = 65_000;

    private static final int MAX_IN_FLIGHT = 256;
    private static final long FIRST_PAUSE_MS = 200;
    private static final long MAX_PAUSE_MS = 4000;
    private static final long NEVER = Long.MAX_VALUE;

    /**
     * @param reason what the operation was sent with, if it undid a checkout
     * @param isFinal whether nothing of the lost cluster's can turn up later
     */
    record Result(GatewayResult gatewayResult, String reason, boolean isFinal) {
        boolean isFound() {
            return gatewayResult.isOperation();
        }
    }

    private record Search(OperationRef ref, BooleanSupplier isWanted, Consumer<Result> then, long pauseMs) {}

    private final Reactor reactor;
    private final Leader leader;
    private final Gateway gateway;
    private final ArrayDeque<Search> queue = new ArrayDeque<>();
    private long promotedMs = NEVER;
    private int inFlight;
    private boolean ended;

    Searches(Reactor reactor, Leader leader, Gateway gateway) {
        this.reactor = reactor;
        this.leader = leader;
        this.gateway = gateway;
    }

    void find(OperationRef ref, BooleanSupplier isWanted, Consumer<Result> then) {
        add(new Search(ref, isWanted, then, FIRST_PAUSE_MS));
    }

    /** At least how long ago the cluster was promoted, by this leader's steady clock. A slower gateway's extra time doesn't count. */
    long sincePromotionMs() {
        return promotedMs == NEVER
                ? 0
                : Math.max(
                        0,
                        reactor.loop().nowMs() - promotedMs - gateway.profile().extraWaitMs());
    }

    private void add(Search search) {
        queue.add(search);
        proceed();
    }

    void proceed() {
        if (promotedMs == NEVER && RecoveryStage.of(reactor.view().placement()) != RecoveryStage.STANDBY) {
            promotedMs = reactor.loop().nowMs();
        }
        while (promotedMs != NEVER && !ended && inFlight < MAX_IN_FLIGHT && !queue.isEmpty()) {
            Search search = queue.remove();
            if (search.isWanted.getAsBoolean()) {
                send(search);
            }
        }
    }

    private void send(Search search) {
        inFlight++;
        boolean isFinal = sincePromotionMs() >= PROOF_AFTER_MS;
        gateway.searchAny(search.ref, (gatewayResult, reason) -> {
            if (gatewayResult.isOperation() || gatewayResult == GatewayResult.Nothing.NOT_FOUND) {
                inFlight--;
                if (!ended && search.isWanted.getAsBoolean()) {
                    search.then.accept(new Result(gatewayResult, reason, isFinal));
                }
                proceed();
            } else {
                retry(search);
            }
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
