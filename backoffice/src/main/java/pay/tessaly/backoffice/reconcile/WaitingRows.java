package pay.tessaly.backoffice.reconcile;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Movement;

/**
 * The gateway's rows that have yet to meet the shard's own record. Most wait a second or two for their saga to end,
 * as two numbers in a table and a few bytes of the batch that they came in, which the garbage collector hardly sees.
 * Those that wait longer become {@link Straggler}s.
 */
final class WaitingRows {
    private static final long NONE = 0;
    private static final int SEQ_BITS = 48;

    /** Stragglers this old are saved whole, so that a stuck saga never makes a new leader read far back. */
    private static final long PARK_AFTER_MS = 60_000;

    /** A row that is looked into. Its place is its gateway and seq, or negative once it is saved whole. */
    static final class Straggler {
        final Settlements.Row row;
        final long key;
        final long sinceMs;

        /** The feed didn't have it then. */
        final long afterMs;

        long place;
        boolean gone;

        /** Its saga's record is at this position, so there is nothing to learn until the scan has passed it. */
        long recordAt = -1;

        Straggler(Settlements.Row row, long key, long place, long afterMs, long sinceMs) {
            this.afterMs = afterMs;
            this.row = row;
            this.key = key;
            this.place = place;
            this.sinceMs = sinceMs;
        }
    }

    /** @param afterMs the feed had none of these rows then */
    private record Batch(int gateway, boolean isApart, byte[] rows, long afterMs, long arrivedMs, long historyEnd) {}

    private final Long2LongOpenHashMap placeByFingerprint = new Long2LongOpenHashMap();
    private final Long2ObjectOpenHashMap<Straggler> stragglers = new Long2ObjectOpenHashMap<>();
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private final ArrayDeque<Straggler> toJudge = new ArrayDeque<>();

    /** Places that waited under the last leader, and have yet to be read again. */
    private final LongOpenHashSet inherited = new LongOpenHashSet();

    private final MatchKeys keys;
    private long lastParked;

    WaitingRows(MatchKeys keys) {
        this.keys = keys;
    }

    private long keyOf(long fingerprint, Decoder row, int gateway, boolean isApart) {
        return isApart ? keys.of(keys.placed(Settlements.Row.read(row.fork()), gateway)) : fingerprint;
    }

    static void pack(Settlements.Row row, Encoder out, Encoder scratch) {
        row.write(scratch.clear());
        out.number(row.seq())
                .number(row.movement().fingerprint())
                .flag(row.movement().type().isLateFact())
                .bytes(scratch);
    }

    /** Leaves out the packed rows up to a position. */
    static byte[] after(long seq, byte[] rows) {
        Decoder in = new Decoder(rows);
        int left = rows.length;
        while (left > 0 && in.number() <= seq) {
            in.number();
            in.flag();
            in.nested();
            left = in.remaining();
        }
        return left == rows.length ? rows : Arrays.copyOfRange(rows, rows.length - left, rows.length);
    }

    static void unpack(byte[] rows, Consumer<Settlements.Row> action) {
        for (Decoder in = new Decoder(rows); in.remaining() > 0; ) {
            in.number();
            in.number();
            in.flag();
            action.accept(Settlements.Row.read(in.nested()));
        }
    }

    /** It may also show rows that have just been matched, and a row twice. */
    void forEach(Consumer<Settlements.Row> action) {
        toJudge.forEach(straggler -> action.accept(straggler.row));
        batches.forEach(batch -> unpack(batch.rows, action));
    }

    private static long place(int gateway, long seq) {
        return (long) gateway << SEQ_BITS | seq;
    }

    /**
     * Takes in packed rows.
     *
     * @param matches tells whether the shard has an unmatched record with this {@link MatchKeys key}, and if so uses it up
     */
    void add(
            FeedCursor cursor,
            byte[] rows,
            LongPredicate matches,
            Consumer<Decoder> matched,
            long nowMs,
            long historyEnd) {
        boolean isApart = keys.tellGatewaysApart();
        for (Decoder in = new Decoder(rows); in.remaining() > 0; ) {
            long seq = in.number();
            long fingerprint = in.number();
            boolean lateFact = in.flag();
            Decoder row = in.nested();
            long place = place(cursor.gateway, seq);
            if (seq <= cursor.takenSeq && !inherited.remove(place)) {
                continue;
            }
            long key = keyOf(fingerprint, row, cursor.gateway, isApart);
            if (matches.test(key)) {
                matched.accept(row);
            } else if (placeByFingerprint.putIfAbsent(key, place) != NONE || lateFact) {
                straggle(keys.placed(Settlements.Row.read(row), cursor.gateway), key, place, cursor.completeMs, nowMs);
            }
        }
        if (rows.length > 0) {
            batches.add(new Batch(cursor.gateway, isApart, rows, cursor.completeMs, nowMs, historyEnd));
        }
    }

    /** An inherited row that didn't come again has gone to the other side of a split. Returns whether there was one. */
    boolean giveUpInherited(int gateway, long upToSeq) {
        return !inherited.isEmpty()
                && inherited.removeIf((long place) -> place >> SEQ_BITS == gateway && place <= place(gateway, upToSeq));
    }

    /** Whether a row that agrees with this one waits. */
    boolean has(Settlements.Row row) {
        return placeByFingerprint.containsKey(keys.of(row));
    }

    /** Uses up a waiting row with this fingerprint, if there is one. */
    boolean match(long fingerprint) {
        long place = placeByFingerprint.remove(fingerprint);
        Straggler straggler = place == NONE || stragglers.isEmpty() ? null : stragglers.remove(place);
        if (straggler != null) {
            straggler.gone = true;
        }
        return place != NONE;
    }

    /** Makes stragglers of what is left of the batches that came by a time, once the scan has passed that time too. */
    void age(long arrivedByMs, long scanned) {
        if (placeByFingerprint.isEmpty()) {
            batches.clear();
        }
        while (!batches.isEmpty()
                && batches.getFirst().arrivedMs <= arrivedByMs
                && batches.getFirst().historyEnd <= scanned) {
            Batch batch = batches.remove();
            for (Decoder in = new Decoder(batch.rows); in.remaining() > 0; ) {
                long place = place(batch.gateway, in.number());
                long fingerprint = in.number();
                in.flag();
                Decoder row = in.nested();
                long key = keyOf(fingerprint, row, batch.gateway, batch.isApart);
                if (placeByFingerprint.get(key) == place && !stragglers.containsKey(place)) {
                    straggle(Settlements.Row.read(row), key, place, batch.afterMs, batch.arrivedMs);
                }
            }
        }
    }

    private void straggle(Settlements.Row row, long key, long place, long afterMs, long sinceMs) {
        Straggler straggler = new Straggler(row, key, place, afterMs, sinceMs);
        stragglers.put(place, straggler);
        toJudge.add(straggler);
    }

    /** Every row that the feed had at this time is matched or a straggler, if it has been fetched. */
    long agedUpToMs() {
        return batches.stream().mapToLong(Batch::afterMs).min().orElse(Long.MAX_VALUE);
    }

    boolean hasStraggler(Predicate<Movement> which) {
        return toJudge.stream().anyMatch(each -> !each.gone && which.test(each.row.movement()));
    }

    int queuedStragglers() {
        return toJudge.size();
    }

    /** Shows the next straggler in turn to a judge, who says whether it is dealt with. */
    void judgeNext(Predicate<Straggler> judge) {
        Straggler next = toJudge.remove();
        if (next.gone) {
            return;
        }
        if (judge.test(next)) {
            stragglers.remove(next.place);
            placeByFingerprint.remove(next.key, next.place);
        } else {
            toJudge.add(next);
        }
    }

    int size() {
        return Math.max(placeByFingerprint.size(), stragglers.size()) + inherited.size();
    }

    /** A gateway has started a new feed, so no place in its old one can be read again. */
    void leaveFeed(int gateway) {
        age(Long.MAX_VALUE, Long.MAX_VALUE);
        inherited.removeIf((long place) -> place >> SEQ_BITS == gateway);
        park(Long.MAX_VALUE);
    }

    private void park(long sinceByMs) {
        for (Straggler straggler : toJudge) {
            if (!straggler.gone && straggler.place > 0 && straggler.sinceMs <= sinceByMs) {
                stragglers.remove(straggler.place);
                placeByFingerprint.replace(straggler.key, straggler.place, --lastParked);
                straggler.place = lastParked;
                stragglers.put(lastParked, straggler);
            }
        }
    }

    /** The position from which a new leader must read a feed to get back the rows that waited. */
    long resumeAfter(int gateway, long takenSeq) {
        return inherited
                .longStream()
                .filter(place -> place >> SEQ_BITS == gateway)
                .map(place -> place - place(gateway, 1))
                .min()
                .orElse(takenSeq);
    }

    /** Saves only the places of recent rows, at about a byte each. */
    void save(Encoder out, long nowMs) {
        park(nowMs - PARK_AFTER_MS);
        LongArrayList places = new LongArrayList(placeByFingerprint.values());
        places.addAll(inherited);
        places.addAll(stragglers.keySet());
        long[] sorted = places.toLongArray();
        Arrays.sort(sorted);
        long previous = 0;
        for (long place : sorted) {
            if (place > previous) {
                out.number(place - previous);
                previous = place;
            }
        }
        out.number(0);
        out.list(
                toJudge.stream().filter(each -> !each.gone && each.place < 0).toList(),
                (each, to) -> each.row.write(to));
    }

    void load(Decoder in, long nowMs) {
        for (long step = in.number(), place = step; step > 0; step = in.number(), place += step) {
            inherited.add(place);
        }
        for (Settlements.Row row : in.list(Settlements.Row::read)) {
            placeByFingerprint.putIfAbsent(keys.of(row), --lastParked);
            straggle(row, keys.of(row), lastParked, Matching.NEVER, nowMs);
        }
    }
}
