package pay.tessaly.backoffice.reconcile;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Splits;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.money.saga.Reply;

/**
 * Where one shard gets one gateway's rows: from its parent in the {@link RelayTree}. If that lacks them or is down, it
 * goes on up the tree as far as the reader, so no shard depends on a relay.
 */
final class FeedSource {
    private static final long POLL_MS = 500;

    /** A relay that didn't answer is passed over for this long. */
    private static final long DETOUR_MS = 10_000;

    private final Reactor reactor;
    private final int gateway;
    private final int shard;
    private final int reader;
    private final Map<Integer, Long> failedAtMs = new HashMap<>();

    FeedSource(Reactor reactor, int gateway, int shard, int reader) {
        this.reactor = reactor;
        this.gateway = gateway;
        this.shard = shard;
        this.reader = reader;
    }

    /** How long to wait after an answer, or after none, before asking again. */
    static long pauseMs(@Nullable FeedBatch answer, long askedAfterSeq) {
        boolean hasMore = answer != null
                && answer.endAgeMs() == FeedSlice.NOT_AT_END
                && answer.problem().isEmpty()
                && answer.lastSeq() > askedAfterSeq;
        return hasMore ? 0 : POLL_MS;
    }

    /** @param then gets null if the reader didn't answer */
    void fetch(boolean subtree, String feed, long afterSeq, Consumer<@Nullable FeedBatch> then) {

        askRelay(
                shard != reader ? RelayTree.parentOf(shard) : RelayTree.READER,
                new ReconcileQuery.RelayedRows(gateway, shard, subtree, feed, afterSeq),
                then);
    }

    private void askRelay(int relay, ReconcileQuery.RelayedRows query, Consumer<@Nullable FeedBatch> then) {
        if (relay == RelayTree.READER) {
            askReader(query.subtree(), query.afterSeq(), then);
        } else if (reactor.loop().nowMs() < failedAtMs.getOrDefault(relay, Matching.NEVER) + DETOUR_MS) {
            askRelay(RelayTree.parentOf(relay), query, then);
        } else {
            ask(relay, query, body -> {
                if (body == null) {
                    failedAtMs.put(relay, reactor.loop().nowMs());
                }
                if (body != null && body.flag()) {
                    then.accept(FeedBatch.read(body));
                } else {
                    askRelay(RelayTree.parentOf(relay), query, then);
                }
            });
        }
    }

    private void askReader(boolean subtree, long afterSeq, Consumer<@Nullable FeedBatch> then) {
        if (subtree) {
            ask(
                    reader,
                    new ReconcileQuery.SubtreeRows(gateway, shard, afterSeq),
                    body -> then.accept(body == null ? null : FeedBatch.read(body)));
        } else {
            ask(
                    reader,
                    new ReconcileQuery.Rows(gateway, shard, afterSeq),
                    body -> then.accept(body == null ? null : FeedBatch.of(shard, FeedSlice.read(body))));
        }
    }

    private void ask(int target, ReconcileQuery query, Consumer<@Nullable Decoder> then) {
        Splits splits = reactor.view().placement().splits();
        reactor.router()
                .read(
                        target,
                        splits.all().isEmpty()
                                ? query
                                : new ReconcileQuery.SortedFor(Math.max(splits.workingCount(), shard + 1), query),
                        0,
                        answer -> then.accept(answer instanceof Answer.Ok ok ? Reply.valueOf(ok.body()) : null));
    }
}
