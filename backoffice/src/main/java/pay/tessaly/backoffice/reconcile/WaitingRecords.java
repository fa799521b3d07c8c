package pay.tessaly.backoffice.reconcile;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.part.Sideline;
import pay.tessaly.money.part.CopiedPositions;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.Movement;

/** Scans a shard's history for the operations that it has made, and keeps those that have yet to meet their row. */
final class WaitingRecords {
    private static final Logger LOG = LoggerFactory.getLogger(WaitingRecords.class);

    /** With so many, the scan stops. */
    private static final int MAX_RECORDS = 20_000;

    private static final int RECORDS_PER_TURN = 400;
    /** The reactor reads so many in under a millisecond. */
    private static final int DECODED_BYTES = 256 << 10;

    private static final int MAX_MARKS = 64;

    /** Where the history ended at some time. */
    private record Mark(long atMs, long end) {}

    interface Rows {
        /** Returns whether the operation had a row that waited. */
        boolean match(Booked operation, long key);
    }

    private record Waiting(long key, long position) {}

    private final ShardHistory history;
    private final MatchKeys keys;
    private final Long2LongOpenHashMap positionByKey = new Long2LongOpenHashMap();

    /** Of the records that wait for a feed that is behind the others, so that each is read only once. */
    private final Long2LongOpenHashMap gatewayByKey = new Long2LongOpenHashMap();

    private final List<Mark> marks = new ArrayList<>();
    private final Sideline sideline;
    /** What comes next in the scan. */
    private @Nullable RecordOperations decoded;

    /** Those that were loaded after a split, and have yet to be read for their owner. */
    private final Queue<Waiting> unsorted = new PriorityQueue<>(Comparator.comparingLong(Waiting::position));

    private boolean isDecoding;
    private boolean isInherited;
    private long scanned;
    private long judgedUpToMs = Matching.NEVER;

    WaitingRecords(ShardHistory history, MatchKeys keys, Sideline sideline) {
        this.history = history;
        this.keys = keys;
        this.sideline = sideline;
    }

    /** Scans a few records. Returns whether more are ready, and not just being decoded. */
    boolean scan(Rows rows) {
        if (isInherited && Evicted.interrupts(this::alignInherited)) {
            return false;
        }
        if (mayHaveOthers()) {
            return !Evicted.interrupts(this::sortEvicted);
        }
        if (decoded == null && !isDecoding && canScan() && Evicted.interrupts(this::decodeNext)) {
            isDecoding = false;
            return false;
        }
        RecordOperations next = decoded;
        if (next != null && next.keysNameGateways != keys.nameGateways()) {
            decoded = null;
        } else if (next != null && !isFull()) {
            scanned = next.take(RECORDS_PER_TURN, (booked, key, position) -> {
                if (isOwn(booked) && !rows.match(booked, key)) {
                    positionByKey.put(key, position);
                }
            });
            decoded = next.isUsedUp() ? null : next;
        }
        return !isDecoding && canScan() && (decoded != null || (next != null && next.hasLeftSome));
    }

    /**
     * A leader whose history was wrong has saved positions that don't fit this one. The scan then goes back to the first record that
     * may still wait. It may meet some again whose rows are used up, and those become breaks.
     */
    private void alignInherited() {
        LongSummaryStatistics waiting = positionByKey.values().longStream().summaryStatistics();
        if (history.startOfRecordAt(scanned) != scanned || (size() > 0 && isInsideRecord(waiting.getMax()))) {
            long restart = history.startOfRecordAt(Math.min(scanned, waiting.getMin()));
            LOG.error(
                    "reconciliation goes on from byte {} of the history",
                    restart,
                    new IllegalStateException("its saved progress, at byte " + scanned + ", is of another history"));
            scanned = restart;
            positionByKey.clear();
            unsorted.clear();
        }
        isInherited = false;
    }

    /** The scan mustn't wait for the store to tell. */
    private boolean isInsideRecord(long position) {
        try {
            return history.startOfRecordAt(position) != position;
        } catch (Evicted _) {
            return false;
        }
    }

    private void decodeNext() {
        isDecoding = true;
        boolean nameGateways = keys.nameGateways();
        long end = history.end();
        sideline.digest(
                history,
                scanned,
                DECODED_BYTES,
                records -> new RecordOperations(records, keys, nameGateways, end),
                operations -> {
                    isDecoding = false;
                    decoded = operations;
                });
    }

    private boolean canScan() {
        return scanned < history.end() && !isFull();
    }

    private boolean isOwn(Booked booked) {
        return keys.books().ownership().owns(booked.subject());
    }

    /** The position of the next record to scan. */
    long scanned() {
        return scanned;
    }

    int size() {
        return positionByKey.size();
    }

    boolean isFull() {
        return size() >= MAX_RECORDS;
    }

    /** Uses up a waiting record with this key, if there is one. */
    boolean match(long key) {
        return positionByKey.remove(key) != 0;
    }

    /** Notes how far the history goes, so that a record's age can be told later. */
    void mark(long nowMs) {
        if (marks.size() == MAX_MARKS) {
            // A feed that is behind needs the oldest, and the others the latest.
            marks.remove(MAX_MARKS / 2);
        }
        marks.add(new Mark(nowMs, history.end()));
    }

    /**
     * Gives up the records that were made by a time.
     *
     * @param timesMs by the places of the records' gateways
     * @param limit the most that it gives
     */
    List<Booked> takeMadeBy(long[] timesMs, int limit) {
        long[] provenBefore = Arrays.stream(timesMs)
                .map(timeMs -> marks.stream()
                        .filter(mark -> mark.atMs <= timeMs)
                        .mapToLong(Mark::end)
                        .max()
                        .orElse(0))
                .toArray();
        // Nothing is proven at a gateway that this leader has yet to hear of.
        provenBefore = Arrays.copyOf(provenBefore, timesMs.length + 1);
        long furthest = Arrays.stream(provenBefore).max().orElseThrow();
        List<Booked> taken = new ArrayList<>();
        long firstWaiting = scanned;
        for (var each = positionByKey.long2LongEntrySet().fastIterator(); each.hasNext(); ) {
            Long2LongMap.Entry waiting = each.next();
            long key = waiting.getLongKey();
            long position = waiting.getLongValue();
            if (position < furthest
                    && taken.size() < limit
                    && !Evicted.interrupts(() -> noteGateway(key, position))
                    && position < provenBefore[(int) Math.min(gatewayByKey.get(key), timesMs.length)]
                    && !Evicted.interrupts(() -> take(key, position, taken))) {
                each.remove();
            } else {
                firstWaiting = Math.min(firstWaiting, waiting.getLongValue());
            }
        }
        gatewayByKey.keySet().removeIf((long key) -> !positionByKey.containsKey(key));
        while (!marks.isEmpty() && marks.getFirst().end <= firstWaiting) {
            judgedUpToMs = marks.removeFirst().atMs;
        }
        return taken;
    }

    private void take(long key, long position, List<Booked> taken) {
        Booked operation = operation(key, position);
        if (isOwn(operation)) {
            taken.add(operation);
        }
    }

    /** A key from before V0_4 doesn't tell the gateway, so the record is read. */
    private void noteGateway(long key, long position) {
        if (!gatewayByKey.containsKey(key)) {
            Booked own = operation(key, position);
            gatewayByKey.put(
                    key, own.owner().isEmpty() ? key - own.movement().fingerprint() : own.place(keys.founded()));
        }
    }

    private Booked operation(long key, long position) {
        return Booked.allOf(history.read(position)).stream()
                .filter(booked -> MatchKeys.isOf(booked.movement(), key))
                .findFirst()
                .orElseThrow();
    }

    /** Every record from before this time is matched or given up. */
    long judgedUpToMs() {
        return judgedUpToMs;
    }

    void save(Encoder out) {
        out.number(scanned).number(size());
        Long2LongMaps.fastForEach(
                positionByKey, each -> out.number(each.getLongKey()).number(scanned - each.getLongValue()));
    }

    void load(Decoder in) {
        scanned = in.number();
        isInherited = true;
        for (int left = in.count(); left > 0; left--) {
            long key = in.number();
            long position = scanned - in.number();
            positionByKey.put(key, position);
            if (!keys.books().ownership().isWhole()) {
                unsorted.add(new Waiting(key, position));
            }
        }
        sortAtHand();
    }

    /** A leader must start without the store, so it asks for no evicted record yet. */
    private void sortAtHand() {
        unsorted.removeIf(waiting -> {
            ShardHistory.Item record = history.readIfAtHand(waiting.position);
            return record != null && sort(waiting, record);
        });
    }

    /** By scans, which fetch far ahead. */
    private void sortEvicted() {
        for (int left = RECORDS_PER_TURN; left > 0 && !unsorted.isEmpty(); left--) {
            Waiting first = unsorted.element();
            history.scan(first.position, record -> !sort(first, record));
            unsorted.remove();
        }
    }

    private boolean sort(Waiting waiting, ShardHistory.Item record) {
        if (!Booked.allOf(record).stream().allMatch(this::isOwn)) {
            positionByKey.remove(waiting.key);
        }
        return true;
    }

    /** Until it is false, a row might match a record that has gone to a child, and both shards would count it. */
    boolean mayHaveOthers() {
        return !unsorted.isEmpty();
    }

    /** A parent's progress as its child's. */
    static byte[] translate(Decoder progress, CopiedPositions positions) {
        if (progress.remaining() == 0) {
            return new byte[0];
        }
        Encoder out = new Encoder();
        translate(progress, positions, out);
        progress.copyRest(out);
        return out.toBytes();
    }

    /** Writes what a parent has saved as its child's. Of the records that wait, it keeps those that the child has. */
    private static void translate(Decoder saved, CopiedPositions positions, Encoder out) {
        long scanned = saved.number();
        long ownScanned = positions.firstFrom(scanned);
        List<Waiting> latestFirst = new ArrayList<>(saved.list(in -> new Waiting(in.number(), scanned - in.number())));
        latestFirst.sort(Comparator.comparingLong(Waiting::position).reversed());
        List<Waiting> own = latestFirst.stream()
                .map(each -> new Waiting(each.key, positions.of(each.position)))
                .filter(each -> each.position != CopiedPositions.NOT_COPIED)
                .toList();
        out.number(ownScanned).list(own, (each, to) -> to.number(each.key).number(ownScanned - each.position));
    }

    /** One that has waited since before V0_4 is under its bare fingerprint. */
    boolean take(Movement own, int gateway) {
        return match(own.fingerprint() + gateway) || match(own.fingerprint());
    }
}
