package pay.tessaly.engine.recovery;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.EveryGateway;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.Decline;
import pay.tessaly.money.saga.OperationRef;

/**
 * One leader's searches for what the lost cluster did. They start with the promotion, and are repeated until they are answered.
 * A row of the feed that an answer leaves out is read by its id. If that gives an operation, the search is behind, and is no answer.
 */
final class Searches {
    private static final int MAX_IN_FLIGHT = 256;
    private static final long FIRST_PAUSE_MS = 200;
    private static final long MAX_PAUSE_MS = 4000;

    /**
     * @param operations those that were asked for under the reference, whatever their terms, oldest first
     * @param isFinal whether nothing of the lost cluster's can turn up later
     */
    record Result(List<GatewayOperation> operations, boolean isFinal) {
        boolean showsFailure(Decline asked) {
            return operations.stream()
                    .anyMatch(each -> each.id().equals(asked.operation())
                            && each.traceStatus() == Trace.Status.DECLINED
                            && each.isFor(asked.amount(), asked.currency()));
        }
    }

    private record Search(
            OperationRef ref,
            Supplier<List<String>> rows,
            BooleanSupplier isWanted,
            Consumer<Result> then,
            long pauseMs) {}

    private final Reactor reactor;
    private final Leader leader;
    private final Gateways all;
    private final ShardFeed feed;
    private final References references;
    private final SincePromotion sincePromotion;
    private final ArrayDeque<Search> queue = new ArrayDeque<>();
    private int inFlight;
    private boolean ended;

    Searches(Reactor reactor, Leader leader, Gateways all, ShardFeed feed, SincePromotion sincePromotion) {
        this.reactor = reactor;
        this.leader = leader;
        this.all = all;
        this.feed = feed;
        this.sincePromotion = sincePromotion;
        references = new References(reactor.view().placement().clusterName());
    }

    /** @param then runs as a task of the leader, so it may read the history */
    void find(OperationRef ref, BooleanSupplier isWanted, Consumer<Result> then) {
        find(ref, List::of, isWanted, then);
    }

    /** @param rows the ids of operations that exist and may have its reference, such as rows that are open breaks */
    void find(OperationRef ref, Supplier<List<String>> rows, BooleanSupplier isWanted, Consumer<Result> then) {
        add(new Search(ref, rows, isWanted, then, FIRST_PAUSE_MS));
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

    /** Without bounds, a search may never show an authorization that reserved nothing. */
    boolean showEveryDecline() {
        return all.weakestProfile().promisesBounds();
    }

    private EveryGateway gateways() {
        return new EveryGateway(all, RecoveryStage.of(reactor.view().placement()) != RecoveryStage.LIVE);
    }

    private void send(Search search) {
        inFlight++;
        boolean isFinal = sincePromotion.isOutwaited();
        gateways().search(search.ref, (gatewayResult, operations) -> {
            if (operations.isEmpty() && gatewayResult != GatewayResult.Nothing.NOT_FOUND) {
                retry(search);
                return;
            }
            leader.later(0, () -> conclude(search, new Result(operations, isFinal), leftOut(search, operations)));
        });
    }

    /** After the resume, an open call's own proof reads the rows that wait for it. */
    private Iterator<String> leftOut(Search search, List<GatewayOperation> shown) {
        String reference = references.reference(search.ref);
        List<Settlements.Row> waiting =
                RecoveryStage.of(reactor.view().placement()).hasResumed() ? List.of() : feed.rowsOf(search.ref.owner());
        Stream<String> own = waiting.stream()
                .filter(row -> row.reference().equals(reference))
                .map(Settlements.Row::movement)
                .filter(row -> row.type().isUnknown() || !row.type().isLateFact())
                .map(Movement::id);
        return Stream.concat(search.rows.get().stream(), own)
                .filter(id -> !id.isEmpty()
                        && shown.stream().noneMatch(each -> each.id().equals(id)))
                .toList()
                .iterator();
    }

    private void conclude(Search search, Result result, Iterator<String> unread) {
        if (unread.hasNext()) {
            gateways().read(search.ref, unread.next(), answer -> {
                if (answer.isAnswer() && !answer.isOperation()) {
                    leader.later(0, () -> conclude(search, result, unread));
                } else {
                    retry(search);
                }
            });
            return;
        }
        inFlight--;
        if (search.isWanted.getAsBoolean()) {
            search.then.accept(result);
        }
        proceed();
    }

    /** It keeps its place among those in flight meanwhile, which bounds the load on a gateway that is failing. */
    private void retry(Search failed) {
        leader.later(reactor.loop().random().nextLong(failed.pauseMs / 2, failed.pauseMs), () -> {
            inFlight--;
            add(new Search(
                    failed.ref, failed.rows, failed.isWanted, failed.then, Math.min(2 * failed.pauseMs, MAX_PAUSE_MS)));
        });
    }

    void end() {
        ended = true;
    }
}
