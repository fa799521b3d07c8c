package pay.tessaly.backoffice.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.money.reconcile.Breaks;
import pay.tessaly.money.saga.OperationRef;

/** Shows a leader's calls in doubt the rows that wait in its {@link Matching}. They are indexed only while some call asks. */
final class FeedWitness implements ShardFeed.Reader {
    /** The index keeps rows that have been matched since, so it is dropped after this long. */
    private static final long INDEX_MS = 10_000;

    /** Enough to reach past a few fees and chargebacks. */
    private static final int LAST_ROWS = 8;

    private final Matching matching;
    private final List<Settlements> feeds;
    private final References references;
    private final Breaks breaks;
    private final LongSupplier judgedUpToMs;
    private @Nullable Map<String, List<Settlements.Row>> byOwner;
    private long droppedMs = Matching.NEVER;

    FeedWitness(
            Matching matching,
            List<Settlements> feeds,
            References references,
            Breaks breaks,
            LongSupplier judgedUpToMs) {
        this.breaks = breaks;
        this.judgedUpToMs = judgedUpToMs;
        this.matching = matching;
        this.feeds = feeds;
        this.references = references;
    }

    /** The matching has taken these packed rows. */
    void taken(byte[] rows, long nowMs) {
        Map<String, List<Settlements.Row>> index = byOwner;
        if (nowMs >= droppedMs + INDEX_MS) {
            droppedMs = nowMs;
            byOwner = null;
        } else if (index != null) {
            WaitingRows.unpack(rows, row -> add(row, index));
        }
    }

    private void add(Settlements.Row row, Map<String, List<Settlements.Row>> index) {
        OperationRef ref = references.parse(row.reference());
        if (ref != null) {
            index.computeIfAbsent(ref.owner(), _ -> new ArrayList<>(2)).add(row);
        }
    }

    @Override
    public List<Settlements.Row> rowsOf(String owner) {
        if (byOwner == null) {
            Map<String, List<Settlements.Row>> index = new HashMap<>();
            matching.forEachWaitingRow(row -> add(row, index));
            byOwner = index;
        }
        return byOwner.getOrDefault(owner, List.of()).stream().distinct().toList();
    }

    @Override
    public Breaks breaks() {
        return breaks;
    }

    @Override
    public long judgedUpToMs() {
        return judgedUpToMs.getAsLong();
    }

    @Override
    public long readToEndMs(int place) {
        return matching.cursors().get(place).completeMs;
    }

    @Override
    public void lastRows(int place, Consumer<List<Settlements.Row>> then) {
        long lastSeq = matching.cursors().get(place).takenSeq;
        if (lastSeq > 0) {
            feeds.get(place)
                    .read(
                            Math.max(0, lastSeq - LAST_ROWS),
                            LAST_ROWS,
                            page -> {
                                List<Settlements.Row> rows = new ArrayList<>();
                                try {
                                    page.forEachRemaining(rows::add);
                                } catch (MalformedException | Settlements.Unfinished _) {
                                    // The feed's reader reports it.
                                    return;
                                }
                                then.accept(rows);
                            },
                            _ -> {});
        }
    }
}
