package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
    private final ArrayDeque<SearchCanary.Sample> awaited = new ArrayDeque<>(2);
    private long chosenMs = ShardFeed.NEVER;
    private long shownUpToMs = ShardFeed.NEVER;
    private boolean inRound;
    private boolean missed;

    AbsenceProof(CallDispatcher dispatcher, OperationRef ref) {
        this.dispatcher = dispatcher;
        this.ref = ref;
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
                awaited.addAll(canaries().due(ref, nowMs));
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
        if (canaries().takeTurnAtFeed(gateway().placeOf(ref), nowMs)) {
            dispatcher.feed().lastRows(gateway().placeOf(ref), rows -> {
                for (Settlements.Row row : rows.reversed()) {
                    OperationRef settled = callOf(row);
                    if (settled != null) {
                        canaries().addFromFeed(settled, dispatcher.loop().nowMs());
                        return;
                    }
                }
            });
        }
    }

    /** Makes one request. */
    public void searchCanary(Consumer<GatewayResult> then) {
        SearchCanary.Sample canary = awaited.getFirst();
        gateway().searchAny(canary.ref, (gatewayResult, _) -> {
            canary.shown |= gatewayResult.isOperation();
            missed = gatewayResult == GatewayResult.Nothing.NOT_FOUND;
            then.accept(gatewayResult);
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
            dispatcher.scheduler().observeUnqueued(answer, askedMs);
            if (dispatcher.mayCall() && (answer.isOperation() || missed)) {
                afterCanaries(madeByMs, search);
            }
        });
    }

    /** The id of an operation that the feed has under the reference, or null. */
    public @Nullable String settledOperation() {
        return rows().filter(row -> callOf(row) != null)
                .map(row -> row.movement().id())
                .findFirst()
                .orElse(null);
    }

    /** Whether a row that isn't understood has the reference, and no amount that tells it from the call's own row. */
    boolean mayBeInUnknownRow() {
        InFlightCall open = dispatcher.find(ref);
        return CallSafety.movesMoney(ref.kind())
                && rows().map(Settlements.Row::movement)
                        .anyMatch(row -> row.type().isUnknown()
                                && (open == null
                                        || row.currency().isEmpty()
                                        || Math.abs(row.amount()) == open.call().amount()));
    }

    private Stream<Settlements.Row> rows() {
        String reference = dispatcher.feed().references().reference(ref);
        return dispatcher.feed().rowsOf(ref.owner()).stream()
                .filter(row -> row.reference().equals(reference));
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
        return settledOperation() != null || mayBeInUnknownRow()
                ? ShardFeed.NEVER
                : Math.max(shownUpToMs, dispatcher.feed().readToEndMs(gateway().placeOf(ref)));
    }

    /** After a search that was answered and empty: whether the call has made nothing, given that no copy could run after this time. */
    public boolean holds(long madeByMs) {
        return gateway().profile().promisesBounds() && vouchedMs() >= madeByMs;
    }

    /** A late fact's row has its parent's reference, and another id. */
    private @Nullable OperationRef callOf(Settlements.Row row) {
        return row.movement().type().isLateFact()
                ? null
                : dispatcher.feed().references().parse(row.reference());
    }

    private Gateway gateway() {
        return dispatcher.scheduler().gateway();
    }

    private SearchCanary canaries() {
        return dispatcher.canaries();
    }
}
