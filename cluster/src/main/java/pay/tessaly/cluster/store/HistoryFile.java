package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * The files of a shard's history, and its index. Every replica has the same records at the same positions, so writing a
 * stretch again, from a replay or from a peer, is harmless.
 *
 * <p>Records are written to the history's own file, at their positions, and later move to {@linkplain SegmentFolder sealed segments}. A
 * read takes each from an intact block of a segment if there is one, and otherwise from that file.
 */
final class HistoryFile {
    static final long START = Format.HISTORY.header().size();

    /** With its frame. The largest is a checkout at every limit, with the gateway's longest ids, which has about 140 KB. */
    static final int MAX_RECORD_BYTES = 256 << 10;

    static final int USUAL_RECORD_BYTES = 512;

    /** Nearly every record is shorter, so reads try this much first. */
    static final int STRETCH_BYTES = 64 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(HistoryFile.class);
    private static final int INDEX_STEP_BYTES = 1 << 20;
    private static final long NO_DAMAGE = -1;
    private static final long NOT_FOUND = 0;

    /** How far one search looks back for the start of damage. It may run on the reactor, and a lost stretch may have gigabytes. */
    private static final int SEARCHED_BYTES = MAX_RECORD_BYTES + STRETCH_BYTES;

    /** An index that is built from the history gets a run for about so many keys. */
    private static final int KEYS_PER_RUN = 1 << 18;

    private final Disk disk;
    private final String name;
    private final String indexName;
    private final DamageCounts counts;
    private final Disk.File file;
    private final KeyIndex index;
    private final Outlines outlines;
    private final SegmentFolder segments;

    /** Counted before each hole is punched. A read that sees it change may have got zeros for records that had just been sealed. */
    private final AtomicInteger holes = new AtomicInteger();

    private volatile HistoryChecksums checksums;

    /** Whether the index was deleted for damage, and has yet to catch up. */
    private boolean rebuildsIndex;

    /** Whether the index is being built, and has just been given one of several runs. */
    private boolean mergesFirst;

    HistoryFile(Disk disk, String folder, HistoryChecksums checksums, DamageCounts counts) {
        this(disk, new FilterMemory(disk.spareMemoryBytes()), folder, checksums, counts, Storage.KEY_HASH_BITS);
    }

    HistoryFile(
            Disk disk,
            FilterMemory filters,
            String folder,
            HistoryChecksums checksums,
            DamageCounts counts,
            int keyHashBits) {
        this.disk = disk;
        this.checksums = checksums;
        this.counts = counts;
        name = folder + "/history";
        indexName = folder + "/index";
        index = new KeyIndex(disk, filters, indexName, new KeyHash(checksums.historyId(), keyHashBits));
        outlines = new Outlines(disk, folder);
        segments = new SegmentFolder(disk, folder, checksums);
        file = disk.open(name);
        byte[] start = file.read(0, MAX_RECORD_BYTES);
        if (!Format.HISTORY.readHeader(new Decoder(start), name)) {
            file.write(0, Format.HISTORY.header().array(), (int) START);
            if (start.length > START) {
                LOG.error("{} is damaged at byte 0; its header is written again", name);
                file.sync();
                counts.countFound(DamageCounts.Part.HISTORY);
                counts.countRepaired(DamageCounts.Part.HISTORY);
            }
        }
    }

    /** The bytes from where a record starts, with plain checksums that have yet to be checked. */
    byte[] read(long position, int length) {
        byte[] records;
        int holesBefore;
        do {
            holesBefore = holes.get();
            records = position < segments.end() ? readAcrossSegments(position, length) : readUnsealed(position, length);
        } while (holes.get() != holesBefore);
        return records;
    }

    private byte[] readAcrossSegments(long position, int length) {
        Encoder out = new Encoder(length);
        while (out.size() < length) {
            long at = position + out.size();
            Stretch stretch = segments.stretchAt(at);
            int wanted = (int) Math.min(length - out.size(), stretch.to() - at);
            byte[] sealed = stretch.records();
            if (sealed == null) {
                byte[] unsealed = readUnsealed(at, wanted);
                out.raw(unsealed, 0, unsealed.length);
            } else if (stretch.startsRecord(at)) {
                out.raw(sealed, (int) (at - stretch.from()), wanted);
            }
            if (position + out.size() < at + wanted) {
                break;
            }
        }
        return out.toBytes();
    }

    private byte[] readUnsealed(long position, int length) {
        // Taken first, since the scrubber may rewrite these records and move on while they are being read.
        HistoryChecksums before = checksums;
        return before.toPlain(file.read(position, length), position);
    }

    /** From anywhere in the history's own file. */
    byte[] readAsStored(long position, int length) {
        return file.read(position, length);
    }

    /** In place. A record that was read before the scrubber rewrote it comes out as damaged. */
    byte[] toPlain(byte[] records, long position) {
        return checksums.toPlain(records, position);
    }

    void write(long position, byte[] records, int length) {
        file.write(position, checksums.toStored(records, length, position), length);
    }

    void sync() {
        file.sync();
    }

    Outlines outlines() {
        return outlines;
    }

    SegmentFolder segments() {
        return segments;
    }

    /** Whether a position is outlined, and has no segment. */
    boolean isAbsent(long position) {
        return position < outlines.end() && segments.at(position) == null;
    }

    /** The first position from this one on that no segment has. */
    long firstAbsent(long from) {
        long position = from;
        for (SegmentId sealed; (sealed = segments.at(position)) != null; ) {
            position = sealed.to();
        }
        return position;
    }

    /** The first position from this one on that is neither sealed nor outlined. */
    long nextUnsealed(long from) {
        return firstAbsent(Math.max(from, outlines.end()));
    }

    /** How much of the disk it takes, but for what is unsealed. */
    long sealedBytes() {
        return segments.bytes() + outlines.bytes() + index.bytes();
    }

    /** Gives back the space of the evicted records before this position. */
    void free(long upTo) {
        segments.deleteUpTo(upTo);
        punchHole(START, upTo);
    }

    /**
     * For a segment whose draft is durable. From now on its records are read there, and the history's own file frees them.
     *
     * @return false if another has come first
     */
    boolean publish(SegmentId sealed) {
        if (segments.isDamaged(sealed)) {
            LOG.warn("{} was damaged, and is sealed again", segments.nameOf(sealed));
            counts.countFound(DamageCounts.Part.HISTORY);
            counts.countRepaired(DamageCounts.Part.HISTORY);
        }
        boolean isNew = segments.publish(sealed);
        if (isNew) {
            punchHole(sealed.from(), sealed.to());
        }
        return isNew;
    }

    /** For a segment that has just been read whole. A crash may have come before its hole, or a repair after it. */
    void freeIfLeft(SegmentId sealed) {
        if (!segments.isDamaged(sealed)) {
            punchHole(sealed.from(), sealed.to());
        }
    }

    private void punchHole(long from, long to) {
        holes.incrementAndGet();
        file.punchHole(from, to - from);
    }

    /** How far there may be records. */
    private long size() {
        return Math.max(file.size(), segments.end());
    }

    HistoryChecksums.Plain plain() {
        return checksums.plain();
    }

    /** What {@link #plain} becomes when salting starts. That must be in a checkpoint before it is set. */
    HistoryChecksums.Plain plainSoFar() {
        return checksums.isSalting() ? plain() : new HistoryChecksums.Plain(START, size());
    }

    void setPlain(HistoryChecksums.Plain plain) {
        checksums = new HistoryChecksums(checksums.historyId(), plain);
    }

    /** Whole records from a position, each checked: at least one, and about {@code maxBytes} at most. */
    byte[] records(long from, long upTo, int maxBytes) {
        byte[] bytes = read(from, (int) Math.min(upTo - from, Math.max(maxBytes, STRETCH_BYTES)));
        Decoder in = new Decoder(bytes);
        if (in.checked() == null) {
            if (maxBytes < MAX_RECORD_BYTES) {
                return records(from, upTo, MAX_RECORD_BYTES);
            }
            throw corrupt(from);
        }
        Decoder record;
        do {
            record = in.checked();
        } while (record != null);
        return Arrays.copyOf(bytes, bytes.length - in.remaining());
    }

    /** The record that is known to start at a position. */
    ShardHistory.Item recordAt(long position, long upTo) {
        ShardHistory.Item usual = next(new Decoder(read(position, USUAL_RECORD_BYTES)), position);
        return usual != null ? usual : requireNonNull(next(new Decoder(records(position, upTo, 1)), position));
    }

    /** The fewest whole records from a position that reach another, each checked. */
    byte[] recordsReaching(long from, long reach, long upTo) {
        byte[] bytes = read(from, (int) (Math.min(upTo, reach + MAX_RECORD_BYTES) - from));
        Decoder in = new Decoder(bytes);
        for (long at = from; at < reach; at = from + bytes.length - in.remaining()) {
            if (in.checked() == null) {
                throw corrupt(at);
            }
        }
        return Arrays.copyOf(bytes, bytes.length - in.remaining());
    }

    /** Like {@link #records}, for a position that may lie inside a record. */
    Optional<byte[]> recordsIfAny(long from, long upTo, int maxBytes) {
        try {
            return Optional.of(records(from, upTo, maxBytes));
        } catch (CorruptException _) {
            requireInsideRecord(from, upTo);
            return Optional.empty();
        }
    }

    /**
     * For a position at which no intact record starts. It returns if that lies inside one, and so is merely wrong.
     *
     * @throws CorruptException with the start of the damaged stretch, or else with how far back it has searched for that
     */
    void requireInsideRecord(long position, long upTo) {
        searchBack(position, position, upTo);
    }

    /** The same, for a search that has got so far. */
    void searchBack(long position, long searchedFrom, long upTo) {
        long damageStart;
        int holesBefore;
        do {
            holesBefore = holes.get();
            Stretch stretch = segments.stretchAt(position);
            if (stretch.records() == null) {
                long first = position < outlines.end() ? stretch.from() : Math.max(outlines.end(), stretch.from());
                damageStart = findDamage(first, searchedFrom, position, upTo);
            } else {
                damageStart = stretch.startsRecord(position) ? position : NO_DAMAGE;
            }
        } while (holes.get() != holesBefore);
        if (damageStart == NOT_FOUND) {
            throw CorruptException.deepInHistory(
                    name + " is damaged around byte " + position, position, searchedFrom - SEARCHED_BYTES);
        }
        if (damageStart != NO_DAMAGE) {
            throw corrupt(damageStart);
        }
    }

    /** Looks in the history's own file for the last intact record before a position, and no earlier than where one is known to start. */
    private long findDamage(long first, long searchedFrom, long position, long upTo) {
        HistoryChecksums now = checksums;
        long damageStart = NOT_FOUND;
        for (long windowEnd = searchedFrom; damageStart == NOT_FOUND && windowEnd > first; windowEnd -= STRETCH_BYTES) {
            if (windowEnd <= searchedFrom - SEARCHED_BYTES) {
                return NOT_FOUND;
            }
            long from = Math.max(first, windowEnd - STRETCH_BYTES);
            byte[] around = file.read(from, (int) Math.min(upTo - from, STRETCH_BYTES + MAX_RECORD_BYTES));
            for (int at = (int) (windowEnd - from) - 1; at >= 0; at--) {
                int end = Frames.end(around, at, Math.min(around.length, at + MAX_RECORD_BYTES));
                if (end != Frames.NONE && now.isIntact(around, at, end, from + at)) {
                    if (from + end > position) {
                        return NO_DAMAGE;
                    }
                    damageStart = Math.max(damageStart, from + end);
                }
            }
        }
        return Math.max(damageStart, first);
    }

    /** Tries the record that is known to start at a position, or its outline if it is absent. */
    Optional<CorruptException> damageAt(long position, long upTo) {
        try {
            if (position < upTo) {
                var _ = isAbsent(position) ? outlines.fileAt(position) : records(position, upTo, 1);
            }
            return Optional.empty();
        } catch (CorruptException damage) {
            return Optional.of(damage);
        }
    }

    /** Makes the history ready to be read as far as a checkpoint. An index that can't be trusted is built again. */
    void prepare(long end) {
        index.close();
        var _ = prepare(end, Integer.MAX_VALUE);
    }

    /** The same in steps, since building an index may take hours. Returns whether it is ready. */
    boolean prepareSome(long end) {
        return prepare(end, 1);
    }

    private boolean prepare(long end, int steps) {
        if (Math.max(size(), outlines.end()) < end) {
            requireInsideRecord(size(), end);
        }
        try {
            openAndIndex(end, steps);
        } catch (CorruptException damage) {
            if (damage.part() != CorruptException.Part.INDEX) {
                throw damage;
            }
            dropIndex(damage.getMessage());
            openAndIndex(end, steps);
        }
        boolean isReady = index.coveredUpTo() == end;
        if (isReady && rebuildsIndex) {
            rebuildsIndex = false;
            counts.countRepaired(DamageCounts.Part.INDEX);
        }
        return isReady;
    }

    private void openAndIndex(long end, int steps) {
        if (!index.isOpen()) {
            index.open();
        }
        indexUpTo(end, steps);
    }

    /** Only while nothing reads it. */
    void dropIndex(@Nullable String why) {
        LOG.warn("{}; it is rebuilt from the history", why);
        index.close();
        disk.delete(indexName);
        if (!rebuildsIndex) {
            rebuildsIndex = true;
            counts.countFound(DamageCounts.Part.INDEX);
        }
    }

    KeyIndex index() {
        return index;
    }

    /** Must never run ahead of the durable checkpoint, or a replay would find records from its own future. */
    void indexUpTo(long end) {
        indexUpTo(end, Integer.MAX_VALUE);
    }

    /** Each step adds a run, or merges for a while. */
    private void indexUpTo(long end, int steps) {
        if (index.coveredUpTo() > end) {
            throw CorruptException.inIndex("the index of " + name + " is newer than its checkpoint");
        }
        for (int left = steps; left > 0 && index.coveredUpTo() < end; left--) {
            if (mergesFirst && index.mergeSome()) {
                continue;
            }
            IndexEntries entries = new IndexEntries(0);
            long position = index.coveredUpTo();
            while (position < end && entries.size() < KEYS_PER_RUN) {
                position = collectKeys(position, end, entries);
            }
            index.add(entries, position);
            mergesFirst = position < end;
        }
    }

    /** Returns how far it has read. */
    private long collectKeys(long from, long end, IndexEntries entries) {
        Decoder in = new Decoder(read(from, (int) Math.min(end - from, INDEX_STEP_BYTES)));
        long position = from;
        for (ShardHistory.Item item = next(in, position); item != null; item = next(in, position)) {
            collectKey(item, entries);
            position = item.next();
        }
        if (position == from && isAbsent(from)) {
            return collectOutlinedKeys(from, end, entries);
        }
        if (position == from) {
            requireInsideRecord(position, end);
            throw misled(position);
        }
        return position;
    }

    private long collectOutlinedKeys(long from, long end, IndexEntries entries) {
        Outline outline = outlines.at(from);
        if (outline.form() == Outline.Form.BARE) {
            throw CorruptException.lackingKeys(indexName + " lacks the keys of absent segments", from);
        }
        outlines.listingsOf(from).stream()
                .flatMap(listing -> listing.items().stream())
                .filter(item -> item.position() >= from && item.position() < end)
                .forEach(item -> collectKey(item, entries));
        return Math.min(end, outline.to());
    }

    private void collectKey(ShardHistory.Item item, IndexEntries entries) {
        if (!item.key().isEmpty()) {
            entries.add(index.hashing().of(item.key()), index.hashing().place(item.key(), item.position()));
        }
    }

    /** Like {@link #indexUpTo}, but it needn't read the records after {@code from} again, since these are their keys. */
    void index(long from, IndexEntries keys, long end) {
        indexUpTo(from);
        index.add(keys, end);
    }

    /** The record that {@code in} is at, or null if it is cut short or damaged. */
    static ShardHistory.@Nullable Item next(Decoder in, long position) {
        int before = in.remaining();
        Decoder record = before == 0 ? null : in.checked();
        return record == null
                ? null
                : new ShardHistory.Item(
                        position, position + before - in.remaining(), record.count(), record.text(), record);
    }

    CorruptException corrupt(long position) {
        return CorruptException.inHistory(name + " is damaged at byte " + position, position);
    }

    CorruptException misled(long position) {
        return CorruptException.inIndex(
                "the index of " + name + " names byte " + position + ", where no record starts");
    }

    void close() {
        file.close();
        index.close();
    }
}
