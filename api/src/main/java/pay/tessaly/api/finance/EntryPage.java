package pay.tessaly.api.finance;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Views;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.saga.Verdict;

/**
 * One page of a checkout's entries, oldest first. Its cursor has a position for each ledger shard, since a shard may yet
 * post an entry that is dated before those which another has shown.
 */
final class EntryPage {
    /** Where an entry comes in the list. */
    private record Rank(long postedAtMs, int ledgerShard, long position) {
        static final Comparator<Rank> ORDER = Comparator.comparingLong(Rank::postedAtMs)
                .thenComparingInt(Rank::ledgerShard)
                .thenComparingLong(Rank::position);
    }

    private final Exchange exchange;
    private final List<Integer> shards;
    private final int limit;

    /** A cursor of release 0.6 has only this, and a node of that release reads only this. */
    private final Rank after;

    private final boolean hasPositions;

    /** In the order of {@link #shards}, the lowest position that no earlier page has shown. */
    private final long[] unshown;

    private final NavigableMap<Rank, PlacedEntry> found = new TreeMap<>(Rank.ORDER);
    private boolean more;

    EntryPage(Exchange exchange, Cursor cursor, int limit, List<Shard> shards) {
        this.exchange = exchange;
        this.limit = limit;
        this.shards = shards.stream().map(Shard::index).toList();
        long[] rank = cursor.positions();
        after = new Rank(rank[0], (int) rank[1], rank[2]);
        hasPositions = cursor.marks().length > 0;
        if (hasPositions && cursor.marks().length != shards.size()) {
            throw Problem.of(Verdict.BAD_CURSOR);
        }
        unshown = Arrays.copyOf(cursor.marks(), shards.size());
    }

    void offer(Shard shard, PlacedEntry placed) {
        Rank rank = new Rank(placed.posted().postedAtMs(), shard.index(), placed.position());
        if (hasPositions ? rank.position < unshown[shards.indexOf(rank.ledgerShard)] : isBeforeCursor(rank)) {
            pass(rank);
            return;
        }
        found.put(rank, placed);
        if (found.size() > limit) {
            found.pollLastEntry();
            more = true;
        }
    }

    private boolean isBeforeCursor(Rank rank) {
        return Rank.ORDER.compare(rank, after) <= 0;
    }

    private void pass(Rank rank) {
        int at = shards.indexOf(rank.ledgerShard);
        unshown[at] = Math.max(unshown[at], rank.position + 1);
    }

    void write(JsonBuffer json) {
        found.keySet().forEach(this::pass);
        Rank last = found.isEmpty() || isBeforeCursor(found.lastKey()) ? after : found.lastKey();
        Cursor next = new Cursor(0, new long[] {last.postedAtMs, last.ledgerShard, last.position}, unshown);
        Json.objects(
                json.writeStringProperty("next", next.text(exchange.placement()))
                        .writeBooleanProperty("more", more),
                "entries",
                List.copyOf(found.entrySet()),
                each -> Views.entry(
                        each.getKey().ledgerShard,
                        each.getKey().position,
                        each.getValue().posted(),
                        GatewayRoster.of(exchange.placement()),
                        json));
    }
}
