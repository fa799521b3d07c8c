package pay.tessaly.cluster.store;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.BigEndian;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.CorruptException;

/** A shard's history as its loop sees it. Appends gather in memory, and a worker writes them a block at a time. */
final class History implements ShardHistory {
    /** The keys from before a checkpoint leave the memory once the history has grown so far with none of them asked for. */
    private static final int EARLIER_KEYS_KEPT_BYTES = 1 << 20;

    /** Of a read that found its record cut short. */
    private static final int GROWTH = 4;

    /** Many scans want only a few records. */
    private static final int FIRST_SCAN_BYTES = 8 << 10;

    /** How much of an absent segment a scan has fetched at once. */
    private static final int SCAN_AHEAD_BYTES = 1 << 20;

    /** What becomes of a request whose key the index can't look up without the disk. */
    interface Waits {
        /** The caller's thread reads the disk. */
        Waits NONE = (_, _) -> {};

        void awaitIfCold(String key, boolean isCold);
    }

    private final HistoryFile stored;
    private final Waits waits;
    private final Jobs jobs;
    private final Encoder record = new Encoder();
    private final HistoryTail tail;
    private final RecordSums sums;
    private final HistoryCache cache;
    private final BlockCache blocks;
    private final AbsentRecords absent;
    private final KeyHash.Records candidates = this::readIfOf;

    /** The keys since the last checkpoint. */
    private RecentKeys recent;

    /** Those of the stretch before, until the index has them and they are no longer asked for often. */
    private @Nullable RecentKeys earlier;

    private volatile boolean isEarlierIndexed;

    private long recentFrom;

    /** Where the history ended when one of the earlier keys was last found. */
    private long earlierUsedAt;

    private int uncountedKeys;
    private long syncedUpTo;

    /** For a history of which nothing is evicted. */
    History(HistoryFile stored, Jobs jobs, long end) {
        this(stored, jobs, end, Waits.NONE, (_, page, _) -> {
            throw stored.corrupt(page.from());
        });
    }

    History(HistoryFile stored, Jobs jobs, long end, Waits waits, AbsentRecords.Pages pages) {
        this.waits = waits;
        absent = new AbsentRecords(stored, pages);
        this.stored = stored;
        this.jobs = jobs;
        recent = new RecentKeys(stored.index().hashing(), 0, candidates);
        recentFrom = end;
        syncedUpTo = end;
        tail = new HistoryTail(end);
        sums = new RecordSums(end);
        cache = new HistoryCache(stored);
        blocks = new BlockCache(stored.segments());
    }

    @Override
    public long append(int kind, String key, Encodable value) {
        long position = end();
        value.write(record.clear().number(kind).text(key));
        Invariant.check(record.size() + Long.BYTES <= HistoryFile.MAX_RECORD_BYTES, "a record is small");
        if (!key.isEmpty()) {
            recent.put(key, position);
            uncountedKeys++;
        }
        if (tail.filling().bytes().size() + record.size() > HistoryTail.BLOCK_BYTES - HistoryFile.USUAL_RECORD_BYTES) {
            flush();
        }
        Encoder block = tail.filling().bytes();
        int start = block.size();
        sums.add(BigEndian.getInt(block.checked(record).array(), start), end());
        return position;
    }

    @Override
    public @Nullable Item find(String key) {
        return find(key, candidates);
    }

    @Override
    public @Nullable Item find(String key, long since) {
        return find(key, (_, hash, position) -> position < since ? null : readIfOf(key, hash, position));
    }

    private @Nullable Item find(String key, KeyHash.Records indexed) {
        long hash = stored.index().hashing().of(key);
        Item item = recent.find(key, hash, indexed);
        if (item == null && earlier != null) {
            item = earlier.find(key, hash, indexed);
            earlierUsedAt = item == null ? earlierUsedAt : end();
        }
        return item != null ? item : stored.index().find(key, hash, indexed);
    }

    @Override
    public @Nullable Item readIfAtHand(long position) {
        Item item = tryRead(position);
        if (item == null && isAbsent(position) && absent.hasLeft(position)) {
            return null;
        }
        return item != null ? item : read(position);
    }

    @Override
    public void prefetch(String key) {
        waits.awaitIfCold(key, stored.index().isCold(stored.index().hashing().of(key)));
    }

    /** Another key's record is passed over only if it does have this hash. Otherwise it is intact, but in the wrong place. */
    private @Nullable Item readIfOf(String key, long hash, long position) {
        Item item = read(position);
        if (item.key().equals(key)) {
            return item;
        }
        if (stored.index().hashing().of(item.key()) != hash) {
            throw stored.corrupt(position);
        }
        return null;
    }

    @Override
    public void expect(long[] positions) {
        cache.prefetch(positions);
    }

    @Override
    public Item read(long position) {
        Item item = tryRead(position);
        if (item == null && isOutlined(position)) {
            item = readOutlined(position, 0);
        }
        if (item == null) {
            requireInsideRecord(position);
            throw stored.misled(position);
        }
        return item;
    }

    /** For a read that has failed. The worker may have deleted the segment meanwhile, or brought it back, and neither is damage. */
    private @Nullable Item readOutlined(long position, int aheadBytes) {
        if (!isAbsent(position)) {
            Item item = tryRead(position);
            if (item != null || !isAbsent(position)) {
                return item;
            }
        }
        return absent.read(position, aheadBytes);
    }

    private boolean isOutlined(long position) {
        return position < Math.min(stored.outlines().end(), writtenEnd());
    }

    private boolean isAbsent(long position) {
        return stored.isAbsent(position) && position < writtenEnd();
    }

    private @Nullable Item tryRead(long position) {
        if (position >= end()) {
            return null;
        }
        byte[] kept = tail.recordAt(position);
        return kept != null ? HistoryFile.next(new Decoder(kept), position) : tryReadFile(position);
    }

    private @Nullable Item tryReadFile(long position) {
        if (stored.isAbsent(position)) {
            return null;
        }
        byte[] cached = stored.segments().at(position) != null
                ? blocks.recordAt(position)
                : cache.recordAt(position, writtenEnd());
        Item item = HistoryFile.next(new Decoder(cached), position);
        for (int bytes = HistoryFile.USUAL_RECORD_BYTES;
                item == null && bytes < GROWTH * HistoryFile.MAX_RECORD_BYTES;
                bytes *= GROWTH) {
            item = HistoryFile.next(
                    new Decoder(stored.read(position, (int) Math.min(bytes, writtenEnd() - position))), position);
        }
        return item;
    }

    @Override
    public boolean scan(long from, Predicate<Item> visitor) {
        long position = from == 0 ? HistoryFile.START : from;
        if (position < HistoryFile.START || position > end()) {
            return false;
        }
        Decoder in = new Decoder(new byte[0]);
        if (position < end()) {
            in = bytesAt(position, FIRST_SCAN_BYTES);
        }
        while (position < end()) {
            Item item = HistoryFile.next(in, position);
            for (int bytes = HistoryFile.STRETCH_BYTES;
                    item == null && bytes <= HistoryFile.MAX_RECORD_BYTES && !isAbsent(position);
                    bytes *= GROWTH) {
                in = bytesAt(position, bytes);
                item = HistoryFile.next(in, position);
            }
            if (item == null && isOutlined(position)) {
                in = new Decoder(new byte[0]);
                item = readOutlined(position, SCAN_AHEAD_BYTES);
            }
            if (item == null) {
                requireInsideRecord(position);
                return false;
            }
            if (!visitor.test(item)) {
                break;
            }
            position = item.next();
        }
        return true;
    }

    @Override
    public long scanStartFor(long position) {
        return position >= writtenEnd()
                ? writtenEnd()
                : RecordStarts.find(stored, position).orElseThrow(() -> stored.corrupt(position));
    }

    /** Tells a client's wrong position, which must not stop this replica, from damage. */
    private void requireInsideRecord(long position) {
        try {
            if (!isAbsent(position) && position < writtenEnd()) {
                stored.requireInsideRecord(position, writtenEnd());
            }
        } catch (CorruptException damage) {
            if (!isAbsent(position)) {
                throw damage;
            }
        }
    }

    private Decoder bytesAt(long position, int maxBytes) {
        long writtenEnd = writtenEnd();
        if (position < writtenEnd) {
            return new Decoder(stored.read(position, (int) Math.min(maxBytes, writtenEnd - position)));
        }
        return new Decoder(tail.bytesAt(position, maxBytes));
    }

    RecordSums sums() {
        return sums;
    }

    /** How many keys it has been given since the last call. */
    int takeKeyCount() {
        int keys = uncountedKeys;
        uncountedKeys = 0;
        return keys;
    }

    /** The file has all records before this. */
    long writtenEnd() {
        return tail.writtenEnd();
    }

    @Override
    public long end() {
        return tail.filling().end();
    }

    /** Any job that is started after this finds all records so far in the file. */
    void flush() {
        HistoryTail.Block block = tail.filling();
        if (block.bytes().size() > 0) {
            tail.startBlock();
            jobs.run(
                    () -> stored.write(
                            block.start(), block.bytes().array(), block.bytes().size()),
                    tail::written);
        }
        if (isEarlierIndexed && end() - Math.max(recentFrom, earlierUsedAt) > EARLIER_KEYS_KEPT_BYTES) {
            earlier = null;
        }
        if (end() - syncedUpTo + block.bytes().size() > jobs.sliceBytes()) {
            syncedUpTo = end();
            jobs.syncInTurn(stored);
        }
    }

    /** Returns the job that indexes all records so far. It may run once a checkpoint covers them. */
    Runnable startIndexing() {
        long from = recentFrom;
        long end = end();
        syncedUpTo = end;
        tail.dropIfUnread();
        cache.dropIfUnread();
        blocks.dropIfUnread();
        RecentKeys keys = recent;
        earlier = keys;
        isEarlierIndexed = false;
        recent = recent.successor();
        recentFrom = end;
        return () -> {
            stored.index(from, keys.entries(), end);
            isEarlierIndexed = true;
        };
    }
}
