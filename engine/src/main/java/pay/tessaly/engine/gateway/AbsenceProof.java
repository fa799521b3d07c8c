package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.saga.OperationRef;

/**
 * What an empty search for one reference is worth. The search may be behind by any amount, so it counts only as far as a
 * witness vouches for it:
 *
 * <ul>
 *   <li>The settlement feed vouches up to the moment when it was last read to its end, unless it has the reference.
 *   <li>A {@link SearchCanary canary} that the search shows vouches up to the moment when it was made. While the search misses
 *       one, nothing does, since an operation that is pending has no row.
 * </ul>
 *
 * Holds and voids have no rows and move no money, so for them it is enough that no canary is missed.
 *
 * <p>Each round is: {@link #searchCanary} for as long as it {@link #awaitsCanary}, then the search itself, then the verdict. Times are
 * of the reactor's steady clock.
 */
public final class AbsenceProof {
    private final CallDispatcher dispatcher;
    private final OperationRef ref;
    private final GatewayScheduler scheduler;
    private final OwnRows rows;
    private final ArrayDeque<SearchCanary.Sample> awaited = new ArrayDeque<>(2);
    private long chosenMs = ShardFeed.NEVER;
    private long shownUpToMs = ShardFeed.NEVER;
    private boolean inRound;
    private boolean missed;

    /** A canary from the feed that the search has just missed. */
    private SearchCanary.@Nullable Known suspect;

    AbsenceProof(CallDispatcher dispatcher, OperationRef ref, GatewayScheduler scheduler) {
        this.scheduler = scheduler;
        this.dispatcher = dispatcher;
        this.ref = ref;
        rows = new OwnRows(dispatcher, ref);
    }

    /** For a search that is to show whatever was made by this time. */
    public boolean awaitsCanary(long madeByMs) {
        return awaitsCanary(madeByMs + gateway().profile().searchLagMs(), madeByMs);
    }

    /**
     * @param chosenAfterMs canaries that were chosen before this are too old
     * @param wantedMs others are chosen too while no witness vouches this far
     */
    boolean awaitsCanary(long chosenAfterMs, long wantedMs) {
        long nowMs = dispatcher.loop().nowMs();
        if (!inRound && gateway().profile().needsSearch(ref.kind())) {
            sampleFeed(nowMs);
            if (awaited.isEmpty() && nowMs >= chosenAfterMs && (chosenMs < chosenAfterMs || vouchedMs() < wantedMs)) {
                chosenMs = nowMs;
                awaited.addAll(canaries().due(nowMs));
            }
        }
        while (!awaited.isEmpty() && awaited.getFirst().shown) {
            shownUpToMs = Math.max(shownUpToMs, awaited.remove().madeAfterMs);
        }
        inRound = !missed && !awaited.isEmpty();
        missed = false;
        return inRound;
    }

    private void sampleFeed(long nowMs) {
        if (canaries().takeTurnAtFeed(nowMs)) {
            dispatcher
                    .feed()
                    .lastRows(
                            scheduler.place(),
                            last -> canaries()
                                    .addFromFeed(
                                            last.reversed().stream()
                                                    .mapMulti(this::settledIn)
                                                    .toList(),
                                            dispatcher.loop().nowMs()));
        }
    }

    /** A late fact's row has its parent's reference, and another id. */
    private void settledIn(Settlements.Row row, Consumer<SearchCanary.Known> then) {
        OperationRef call = dispatcher.feed().references().parse(row.reference());
        if (call != null && !row.movement().type().isLateFact()) {
            then.accept(new SearchCanary.Known(call, row.movement().id()));
        }
    }

    /** Makes one request. */
    public void searchCanary(Consumer<GatewayResult> then) {
        SearchCanary.Sample canary = awaited.getFirst();
        SearchCanary.Known known = canary.known();
        if (known.equals(suspect)) {
            suspect = null;
            checkRow(canary, known, then);
            return;
        }
        gateway().searchAny(known.ref(), (gatewayResult, _) -> {
            canary.shown |= gatewayResult.isOperation();
            missed = gatewayResult == GatewayResult.Nothing.NOT_FOUND;
            if (!canary.exists && (missed || gatewayResult == GatewayResult.Nothing.REFERENCE_TAKEN)) {
                suspect = known;
            }
            then.accept(gatewayResult);
        });
    }

    /**
     * Checks that the canary's operation exists. If its row were of none, no search would ever show it, and no absence
     * could be proved again. A read by id has no lag, so it settles that.
     */
    private void checkRow(SearchCanary.Sample canary, SearchCanary.Known known, Consumer<GatewayResult> then) {
        gateway().readAny(known.ref(), known.operation(), answer -> {
            boolean tells = answer.isOperation()
                    || answer == GatewayResult.Nothing.REJECTED
                    || answer == GatewayResult.Nothing.REFERENCE_TAKEN;
            missed = tells
                    && canary.judge(
                            known, answer.isOperation(), dispatcher.loop().nowMs());
            then.accept(tells ? GatewayResult.Nothing.NOT_FOUND : answer);
        });
    }

    /** For a caller that paces itself: makes a round's requests for canaries, and then its search. An unanswered one ends the round. */
    void afterCanaries(long madeByMs, Runnable search) {
        if (!awaitsCanary(madeByMs)) {
            search.run();
            return;
        }
        long askedMs = dispatcher.loop().nowMs();
        searchCanary(answer -> {
            scheduler.observeUnqueued(answer, askedMs);
            if (dispatcher.mayCall() && (answer.isOperation() || answer == GatewayResult.Nothing.NOT_FOUND)) {
                afterCanaries(madeByMs, search);
            }
        });
    }

    OwnRows rows() {
        return rows;
    }

    /** After a look-up that was answered and empty: up to when it is known that nothing was made. */
    long vouchedMs() {
        if (!gateway().profile().needsSearch(ref.kind())) {
            return Long.MAX_VALUE;
        }
        if (!awaited.isEmpty()) {
            return ShardFeed.NEVER;
        }
        if (!CallSafety.movesMoney(ref.kind())) {
            return Long.MAX_VALUE;
        }
        return rows.haveSettled() || rows.haveUnknown()
                ? ShardFeed.NEVER
                : Math.max(shownUpToMs, dispatcher.feed().readToEndMs(scheduler.place()));
    }

    /** After a search that was answered and empty: whether the call has made nothing, given that no copy could run after this time. */
    public boolean holds(long madeByMs) {
        return gateway().profile().promisesBounds() && vouchedMs() >= madeByMs;
    }

    private Gateway gateway() {
        return scheduler.gateway();
    }

    private SearchCanary canaries() {
        return dispatcher.canariesAt(scheduler);
    }
}
