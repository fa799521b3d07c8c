package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNullElse;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.store.SegmentList.Entry;

/**
 * The {@linkplain SegmentFile sealed segments} of one history. They never overlap. What lies between and after them is in the history's
 * own file, where a lost segment leaves a hole that reads as damage. Only the shard's worker changes the folder, and any thread may read.
 *
 * <p>The files' names are the only manifest. Each has its segment's id and whose history it is of, so that another cluster's or shard's
 * file is never read.
 */
final class SegmentFolder {
    static final String NAME = "segments";

    private static final Pattern FILE = Pattern.compile("(\\d{1,18})-(\\d{1,18})-([0-9a-f]{16})-([0-9a-f]{1,16})");
    private static final String DRAFT = ".new";

    /** About 1 MB of them, for 1 GB of history. */
    private static final int KEPT_TABLES = 256;

    private final Disk disk;
    private final String folder;
    private final long historyId;

    private final long offlineId;
    private final SegmentList entries = new SegmentList();

    /** By where each starts, as are the tables. */
    private final NavigableSet<Long> damaged = new ConcurrentSkipListSet<>();

    private final Long2ObjectLinkedOpenHashMap<SegmentFile> tables = new Long2ObjectLinkedOpenHashMap<>();
    private final AtomicLong bytes = new AtomicLong();
    private volatile long end = HistoryFile.START;

    /** A restore leaves files in a backup's form, which count only where the records may have plain checksums too. */
    SegmentFolder(Disk disk, String shardFolder, HistoryChecksums checksums) {
        this.disk = disk;
        folder = shardFolder + '/' + NAME;
        historyId = checksums.historyId();
        offlineId = HistoryChecksums.offlineId(shardFolder);
        List<Entry> found = new ArrayList<>();
        for (String file : disk.list(folder)) {
            Matcher name = FILE.matcher(file);
            if (name.matches()) {
                var id = new SegmentId(
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        HexFormat.fromHexDigitsToLong(name.group(3)));
                long owner = HexFormat.fromHexDigitsToLong(name.group(4));
                if (owner == historyId
                        || (owner == offlineId && id.to() <= checksums.plain().upTo())) {
                    found.add(new Entry(id, owner != historyId));
                }
            }
        }
        // A restored file may have outlasted the one that mended it, which then comes later and takes its place.
        found.sort(Comparator.comparingLong((Entry entry) -> entry.id().from())
                .thenComparing(entry -> !entry.isRestored()));
        found.forEach(this::note);
        found.forEach(entry -> bytes.addAndGet(disk.size(nameOf(entry))));
    }

    /** The segments of a backup, or of a folder that a restore is making. */
    static SegmentFolder offline(Disk disk, int shard) {
        return new SegmentFolder(disk, Storage.folderOf(shard), HistoryChecksums.offline(shard));
    }

    private @Nullable Entry note(Entry entry) {
        Entry replaced = entries.put(entry);
        end = Math.max(end, entry.id().to());
        return replaced;
    }

    long bytes() {
        return bytes.get();
    }

    /** No segment goes beyond this. */
    long end() {
        return end;
    }

    /** The one that has a position. */
    @Nullable
    SegmentId at(long position) {
        Entry entry = entryAt(position);
        return entry == null ? null : entry.id();
    }

    private @Nullable Entry entryAt(long position) {
        Entry last = position < end ? entries.lastUpTo(position) : null;
        return last == null || last.id().to() <= position ? null : last;
    }

    /** The first so many that start at or after a position. */
    List<SegmentId> from(long position, int most) {
        return entries.from(position, most).stream().map(Entry::id).toList();
    }

    /** The block that has a position, or else the gap between segments in which it lies. A damaged segment is noted. */
    Stretch stretchAt(long position) {
        Entry entry = entries.lastUpTo(position);
        if (entry == null || entry.id().to() <= position) {
            List<SegmentId> next = from(position + 1, 1);
            return new Stretch(
                    entry == null
                            ? Math.min(HistoryFile.START, position)
                            : entry.id().to(),
                    next.isEmpty() ? Long.MAX_VALUE : next.getFirst().from(),
                    null);
        }
        String file = nameOf(entry);
        SegmentFile.Source source = (offset, length) -> disk.read(file, offset, length);
        // A check of the whole history comes by each segment's start, and must find damage to a table that is in
        // memory.
        SegmentFile kept = position == entry.id().from() ? null : keptTable(entry);
        Stretch block = kept == null ? null : kept.blockAt(position, source);
        // The file may have been replaced since its table was read.
        block = block != null && block.records() != null
                ? block
                : readTable(entry).blockAt(position, source);
        if (block.records() == null) {
            damaged.add(entry.id().from());
        }
        return block;
    }

    private synchronized @Nullable SegmentFile keptTable(Entry entry) {
        return tables.getAndMoveToLast(entry.id().from());
    }

    private SegmentFile readTable(Entry entry) {
        SegmentFile table = SegmentFile.read(entry.id(), disk.read(nameOf(entry), 0, SegmentFile.TABLE_BYTES));
        if (table == null) {
            damaged.add(entry.id().from());
            table = SegmentFile.salvage(entry.id(), requireNonNullElse(disk.read(nameOf(entry)), new byte[0]));
        }
        synchronized (this) {
            tables.putAndMoveToLast(entry.id().from(), table);
            if (tables.size() > KEPT_TABLES) {
                tables.removeFirst();
            }
        }
        return table;
    }

    /** One that must be sealed again, since a read has found it damaged. */
    @Nullable
    SegmentId anyDamaged() {
        // One that was deleted while it was being read has no entry.
        damaged.removeIf(from -> entries.startingAt(from) == null);
        Long first = damaged.ceiling(0L);
        return first == null ? null : at(first);
    }

    boolean isDamaged(SegmentId id) {
        return damaged.contains(id.from());
    }

    /** The whole of a file, checked. Null if it is damaged or isn't here. */
    byte @Nullable [] fileOf(SegmentId id) {
        Entry entry = entries.startingAt(id.from());
        if (entry == null || !entry.id().equals(id)) {
            return null;
        }
        byte[] whole = disk.read(nameOf(entry));
        if (whole == null || !SegmentFile.isIntact(id, whole)) {
            damaged.add(id.from());
            return null;
        }
        return whole;
    }

    /** A part of a file, unchecked. */
    SegmentPiece pieceOf(SegmentId id, int offset, int maxBytes) {
        Entry entry = entries.startingAt(id.from());
        if (entry == null || !entry.id().equals(id) || isDamaged(id)) {
            return SegmentPiece.NONE;
        }
        int fileBytes = Math.toIntExact(disk.size(nameOf(entry)));
        return new SegmentPiece(
                fileBytes, disk.read(nameOf(entry), offset, Math.clamp(fileBytes - offset, 0, maxBytes)));
    }

    /** The name that a file gets here. */
    String nameOf(SegmentId id) {
        return nameOf(new Entry(id, false));
    }

    private String nameOf(Entry entry) {
        SegmentId id = entry.id();
        return folder
                + '/'
                + id.from()
                + '-'
                + id.to()
                + '-'
                + HexFormat.of().toHexDigits(id.digest())
                + '-'
                + Long.toHexString(entry.isRestored() ? offlineId : historyId);
    }

    /** Writes and syncs a file that no reader sees until it is {@linkplain #publish published}. */
    void writeDraft(SegmentId id, List<byte[]> parts) {
        Disk.File draft = disk.open(nameOf(id) + DRAFT);
        try {
            draft.truncate(0);
            long position = 0;
            for (byte[] part : parts) {
                draft.write(position, part, part.length);
                position += part.length;
            }
            draft.sync();
        } finally {
            draft.close();
        }
    }

    /**
     * Adds a segment in a gap, or in the place of a damaged one. It is durable on return.
     *
     * @return false if another has come first, as when a copy from a peer meets this replica's own sealing
     */
    boolean publish(SegmentId id) {
        Entry last = entries.lastUpTo(id.to() - 1);
        SegmentId before = last == null ? null : last.id();
        if (before != null
                && before.to() > id.from()
                && !(before.from() == id.from() && before.to() == id.to() && isDamaged(before))) {
            disk.delete(nameOf(id) + DRAFT);
            return false;
        }
        bytes.addAndGet(disk.size(nameOf(id) + DRAFT) - disk.size(nameOf(id)));
        disk.rename(nameOf(id) + DRAFT, nameOf(id));
        Entry replaced = note(new Entry(id, false));
        forget(id.from());
        if (replaced != null && !nameOf(replaced).equals(nameOf(id))) {
            deleteFile(replaced);
        }
        return true;
    }

    /** Writes, syncs and publishes. */
    boolean put(SegmentId id, List<byte[]> parts) {
        writeDraft(id, parts);
        return publish(id);
    }

    private synchronized void forget(long from) {
        tables.remove(from);
        damaged.remove(from);
    }

    /** For segments whose records have been evicted. */
    void deleteUpTo(long position) {
        for (List<Entry> first = entries.from(0, 1);
                !first.isEmpty() && first.getFirst().id().to() <= position;
                first = entries.from(0, 1)) {
            delete(first.getFirst());
        }
    }

    /**
     * Deletes what an interrupted copy or seal has left. Only while nothing reads. The log's replay writes the records after a checkpoint to
     * the history's own file, and if the shard has since gone on without this replica, a segment would hide them behind other records.
     */
    void deleteAfter(long checkpointedEnd) {
        entries.from(checkpointedEnd, Integer.MAX_VALUE).reversed().forEach(this::delete);
        Entry last = entries.lastUpTo(Long.MAX_VALUE);
        end = last == null ? HistoryFile.START : last.id().to();
        disk.list(folder).stream()
                .filter(file -> file.endsWith(DRAFT))
                .forEach(file -> disk.delete(folder + '/' + file));
    }

    private void delete(Entry entry) {
        entries.remove(entry.id().from());
        forget(entry.id().from());
        deleteFile(entry);
    }

    private void deleteFile(Entry entry) {
        bytes.addAndGet(-disk.size(nameOf(entry)));
        disk.delete(nameOf(entry));
    }
}
