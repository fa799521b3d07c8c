package pay.tessaly.backoffice.reconcile;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.OperationRef;

/**
 * The gateway's rows that have yet to meet the shard's own record. Most wait a second or two for their saga to end,
 * as two numbers in a table and a few bytes of the batch that they came in, which the garbage collector hardly sees.
 * Those that wait longer become {@link Straggler}s.
 */
final class WaitingRows {
    /** With so many rows, or so many bytes of batches, no more are fetched. A straggler takes about 400 bytes. */
    static final int MAX_ROWS = 100_000;

    private static final int MAX_PACKED_BYTES = 16 << 20;

    /** Stragglers this old are saved whole, so that a stuck saga doesn't make a new leader read far back. */
    static final long PARK_AFTER_MS = 60_000;

    /** About 1,000 rows. For any more, a new leader does read back. */
    private static final int MAX_PARKED_BYTES = 128 << 10;

    /** The rows of a feed that has been replaced can't be read again, so they get more room. */
    private static final int MAX_LEFT_BYTES = 2 << 20;

    /** Only what release 0.4 left, or what waits below V0_5, can pass these. A place takes up to three bytes. */
    private static final int MAX_SAVED_BYTES = 4 << 20;

    private static final int MAX_SAVED_PLACES = 1_000_000;

    private static final long NONE = 0;
    private static final int SEQ_BITS = 48;

    /** A row that is looked into. Its place is its gateway and seq, or negative once it is saved whole. */
    static final class Straggler {
        final Settlements.Row row;
        final long key;
        final long sinceMs;

        /** The feed didn't have it then. */
        final long afterMs;

        long place;
        boolean gone;
        int parkedBytes;

        /** Its saga's record is at this position, so there is nothing to learn until the scan has passed it. */
        long recordAt = -1;

        /** Where the history ended when it came. Any record before that may be its own, whatever its reference says. */
        long historyEnd;

        /** It doesn't agree with its saga's record, or is a duplicate. */
        boolean cannotBeTicked;

        /** When its operation was first found to be declined. */
        long declinedMs = Long.MAX_VALUE;

        Straggler(Settlements.Row row, long key, long place, long afterMs, long sinceMs) {
            this.afterMs = afterMs;
            this.row = row;
            this.key = key;
            this.place = place;
            this.sinceMs = sinceMs;
        }
    }

    /** @param afterMs the feed had none of these rows then */
    private record Batch(int gateway, boolean isApart, PackedRows rows, long afterMs, long arrivedMs, long historyEnd) {
        Batch with(PackedRows fewer) {
            return new Batch(gateway, isApart, fewer, afterMs, arrivedMs, historyEnd);
        }
    }

    private final Long2LongOpenHashMap placeByFingerprint = new Long2LongOpenHashMap();
    private final Long2ObjectOpenHashMap<Straggler> stragglers = new Long2ObjectOpenHashMap<>();
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private final ArrayDeque<Straggler> toJudge = new ArrayDeque<>();

    /** Places that waited under the last leader, and have yet to be read again. */
    private final LongOpenHashSet inherited = new LongOpenHashSet();

    private final MatchKeys keys;
    private long lastParked;
    private long packedBytes;
    private long parkedBytes;

    /** It is made when a call asks, and dropped once more of its stragglers are gone than wait. */
    private @Nullable Map<String, List<Straggler>> stragglersByOwner;

    private int goneSinceIndexed;

    WaitingRows(MatchKeys keys) {
        this.keys = keys;
    }

    private long keyOf(PackedRows.Entry entry, int gateway, boolean isApart) {
        return isApart ? keys.of(keys.placed(entry.unpack(), gateway)) : entry.fingerprint();
    }

    /** Those of a checkout or seller. It may also give rows that have just been matched. */
    List<Settlements.Row> of(String owner) {
        if (stragglersByOwner == null) {
            stragglersByOwner = new HashMap<>();
            goneSinceIndexed = 0;
            toJudge.forEach(this::index);
        }
        Set<Settlements.Row> found = new LinkedHashSet<>();
        for (Straggler straggler : stragglersByOwner.getOrDefault(owner, List.of())) {
            if (!straggler.gone) {
                found.add(straggler.row);
            }
        }
        batches.forEach(batch -> batch.rows.forEachOf(owner, this::ownerOf, found::add));
        return List.copyOf(found);
    }

    private void index(Straggler straggler) {
        if (stragglersByOwner != null && !straggler.gone) {
            stragglersByOwner
                    .computeIfAbsent(ownerOf(straggler.row), _ -> new ArrayList<>(2))
                    .add(straggler);
        }
    }

    private String ownerOf(Settlements.Row row) {
        OperationRef ref = keys.references().parse(row.reference());
        return ref == null ? "" : ref.owner();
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
            byte[] packed,
            LongPredicate matches,
            Consumer<Decoder> matched,
            long nowMs,
            long historyEnd) {
        boolean isApart = keys.tellApart(cursor.gateway);
        PackedRows rows = new PackedRows(packed).only(entry -> {
            long place = place(cursor.gateway, entry.seq());
            if (entry.seq() <= cursor.takenSeq && !inherited.remove(place)) {
                return false;
            }
            long key = keyOf(entry, cursor.gateway, isApart);
            if (matches.test(key)) {
                matched.accept(entry.row());
                return false;
            }
            if (placeByFingerprint.putIfAbsent(key, place) != NONE || entry.isLateFact()) {
                straggle(keys.placed(entry.unpack(), cursor.gateway), key, place, cursor.completeMs, nowMs);
            }
            return true;
        });
        keep(new Batch(cursor.gateway, isApart, rows, cursor.completeMs, nowMs, historyEnd));
    }

    private void keep(Batch batch) {
        if (batch.rows.size() > 0) {
            batches.add(batch);
            packedBytes += batch.rows.size();
        }
    }

    private Batch takeOldest() {
        Batch batch = batches.remove();
        packedBytes -= batch.rows.size();
        return batch;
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

    /** Whether its record would be matched with this row, and not with a duplicate of it. */
    boolean isFirst(Straggler straggler) {
        return placeByFingerprint.get(straggler.key) == straggler.place;
    }

    /** Uses up a waiting row with this fingerprint, if there is one. */
    boolean match(long fingerprint) {
        long place = placeByFingerprint.remove(fingerprint);
        Straggler straggler = place == NONE || stragglers.isEmpty() ? null : stragglers.get(place);
        if (straggler != null) {
            remove(straggler);
        }
        return place != NONE;
    }

    private void remove(Straggler straggler) {
        stragglers.remove(straggler.place);
        straggler.gone = true;
        parkedBytes -= straggler.parkedBytes;
        if (++goneSinceIndexed > stragglers.size()) {
            stragglersByOwner = null;
        }
    }

    /**
     * Makes stragglers of what is left of the batches that came by a time, once the scan has passed that time too.
     *
     * @param limit it takes no further batch once it has made so many
     */
    void age(long arrivedByMs, long scanned, int limit) {
        if (placeByFingerprint.isEmpty()) {
            batches.clear();
            packedBytes = 0;
        }
        int before = toJudge.size();
        while (!batches.isEmpty()
                && batches.getFirst().arrivedMs <= arrivedByMs
                && batches.getFirst().historyEnd <= scanned
                && toJudge.size() - before < limit) {
            Batch batch = takeOldest();
            batch.rows.forEach(entry -> {
                if (waitsPacked(entry, batch)) {
                    long key = keyOf(entry, batch.gateway, batch.isApart);
                    long place = place(batch.gateway, entry.seq());
                    straggle(
                                    keys.withGateway(entry.unpack(), batch.gateway),
                                    key,
                                    place,
                                    batch.afterMs,
                                    batch.arrivedMs)
                            .historyEnd = batch.historyEnd;
                }
            });
        }
    }

    /** A batch stays until it is aged, which a scan that is behind puts off. So full ones give up the rows that have been matched. */
    void repackIfFull() {
        for (int left = packedBytes < MAX_PACKED_BYTES ? 0 : batches.size(); left > 0; left--) {
            Batch batch = takeOldest();
            keep(batch.with(batch.rows.only(entry -> waitsPacked(entry, batch))));
        }
    }

    private boolean waitsPacked(PackedRows.Entry entry, Batch batch) {
        long place = place(batch.gateway, entry.seq());
        return placeByFingerprint.get(keyOf(entry, batch.gateway, batch.isApart)) == place
                && !stragglers.containsKey(place);
    }

    private Straggler straggle(Settlements.Row row, long key, long place, long afterMs, long sinceMs) {
        Straggler straggler = new Straggler(row, key, place, afterMs, sinceMs);
        stragglers.put(place, straggler);
        toJudge.add(straggler);
        index(straggler);
        return straggler;
    }

    /** Every row that the feed had at this time is matched or a straggler, if it has been fetched. */
    long agedUpToMs() {
        return batches.stream().mapToLong(Batch::afterMs).min().orElse(Long.MAX_VALUE);
    }

    boolean hasStraggler(Predicate<Movement> which) {
        return toJudge.stream().anyMatch(each -> !each.gone && which.test(each.row.movement()));
    }

    int stragglers() {
        return stragglers.size();
    }

    /** It counts those too that were matched since their last turn. */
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
            remove(next);
            placeByFingerprint.remove(next.key, next.place);
        } else {
            toJudge.add(next);
        }
    }

    int size() {
        return Math.max(placeByFingerprint.size(), stragglers.size()) + inherited.size();
    }

    /** Inherited places don't count, or those of a feed that is down would keep another feed from being read. */
    boolean isFull() {
        return Math.max(placeByFingerprint.size(), toJudge.size()) >= MAX_ROWS || packedBytes >= MAX_PACKED_BYTES;
    }

    /**
     * A gateway has started a new feed, so no place in its old one can be read again.
     *
     * @return false if too many of its rows still wait to be saved whole
     */
    boolean leaveFeed(int gateway) {
        age(Long.MAX_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE);
        inherited.removeIf((long place) -> place >> SEQ_BITS == gateway);
        return park(straggler -> straggler.place >> SEQ_BITS == gateway, MAX_LEFT_BYTES);
    }

    /** Returns whether there was room for all. */
    private boolean park(Predicate<Straggler> which, int maxBytes) {
        for (Straggler straggler : toJudge) {
            if (!straggler.gone && straggler.place > 0 && which.test(straggler)) {
                if (parkedBytes >= maxBytes) {
                    return false;
                }
                stragglers.remove(straggler.place);
                placeByFingerprint.replace(straggler.key, straggler.place, --lastParked);
                straggler.place = lastParked;
                stragglers.put(lastParked, straggler);
                countParked(straggler);
            }
        }
        return true;
    }

    private void countParked(Straggler straggler) {
        straggler.parkedBytes = straggler.row.toBytes().length;
        parkedBytes += straggler.parkedBytes;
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

    /** Whether {@link #save} fits into a command. */
    boolean canSave() {
        return parkedBytes <= MAX_SAVED_BYTES && size() <= MAX_SAVED_PLACES;
    }

    /** Saves only the places of most rows, at about a byte each. */
    void save(Encoder out, long nowMs) {
        park(straggler -> straggler.sinceMs <= nowMs - PARK_AFTER_MS, MAX_PARKED_BYTES);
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
            countParked(straggle(row, keys.of(row), lastParked, Matching.NEVER, nowMs));
        }
    }

    /** Below V0_4 a won dispute fits only once its chargeback is booked, and the two may have been read together. */
    boolean hasChargebackOf(Movement fact) {
        return fact.type() == Movement.Type.CHARGEBACK_REVERSAL
                && hasStraggler(other -> other.type() == Movement.Type.CHARGEBACK
                        && other.parent().equals(fact.parent()));
    }
}
