package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * The folder of a history's {@linkplain Outline outlines}, each named for the stretch that it covers. They stand for the history from
 * its start on, so one that is missing is damage. A name has a suffix until its segment is <b>evicted</b>, which says that two stores
 * have given that segment back, and all before it. Only the shard's worker changes the folder, and any thread may read.
 */
final class Outlines {
    static final String FOLDER = "outlines";

    private static final String UNEVICTED = ".unevicted";
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})(\\" + UNEVICTED + ")?");

    /** Some pages in a row, with the records that they list. */
    record Listing(Outline outline, List<Outline.Page> pages, List<ShardHistory.Item> items) {
        long from() {
            return pages.getFirst().from();
        }

        boolean has(long position) {
            return from() <= position && position < pages.getLast().to();
        }

        Outline.Page pageAt(long position) {
            return pages.stream()
                    .filter(page -> page.to() > position)
                    .findFirst()
                    .orElseThrow();
        }

        ShardHistory.@Nullable Item itemAt(long position) {
            var wanted = new ShardHistory.Item(position, 0, 0, "", null, null);
            int index = Collections.binarySearch(items, wanted, Comparator.comparingLong(ShardHistory.Item::position));
            return index < 0 ? null : items.get(index).fork();
        }
    }

    private record Entry(long from, long to, boolean isEvicted) {}

    private final Disk disk;
    private final String shardFolder;
    private final NavigableMap<Long, Entry> entries = new ConcurrentSkipListMap<>();
    private final AtomicLong bytes = new AtomicLong();
    private volatile long end = HistoryFile.START;
    private volatile long evictedEnd = HistoryFile.START;

    /** The entries of the durable checkpoint. Every rule that was used here is from no later than that. */
    private volatile Lineage checkpointed = Lineage.EMPTY;

    /** Those that the state machine has applied since, as far as is known. */
    private volatile Lineage applied = Lineage.EMPTY;

    Outlines(Disk disk, String shardFolder) {
        this.disk = disk;
        this.shardFolder = shardFolder;
        for (String file : disk.list(folder())) {
            Matcher name = NAME.matcher(file);
            if (name.matches()) {
                note(new Entry(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)), name.group(3) == null));
                bytes.addAndGet(disk.size(folder() + '/' + file));
            }
        }
    }

    private void note(Entry entry) {
        entries.put(entry.from, entry);
        end = entries.lastEntry().getValue().to;
        evictedEnd = Math.max(evictedEnd, entry.isEvicted ? entry.to : 0);
    }

    /** A segment before this may be absent. */
    long end() {
        return end;
    }

    /** One before this may stay absent. */
    long evictedEnd() {
        return evictedEnd;
    }

    long bytes() {
        return bytes.get();
    }

    void noteCheckpoint(Lineage entries) {
        checkpointed = entries;
    }

    void noteApplied(Lineage entries) {
        applied = entries;
    }

    /** Whether it may lack records that the next commands need, as a peer's may, or one that was copied later than the checkpoint. */
    boolean isAhead(Outline outline) {
        return !isBehindCheckpoint(outline) && !applied.includes(outline.asOf());
    }

    /** Whether it has all that a replay needs too. */
    boolean isBehindCheckpoint(Outline outline) {
        return outline.asOf().equals(LogPosition.EMPTY) || checkpointed.includes(outline.asOf());
    }

    /** With the checkpoint's entry, unless it has a stamp. */
    byte[] stamped(byte[] file) {
        return Outline.stamped(file, checkpointed.end());
    }

    /** Whether a peer's file is whole, ends no later than a position, and is cut like any that it would replace. */
    boolean isIntactUpTo(byte[] file, long position) {
        Outline outline = Outline.read(shardFolder, file);
        return outline != null
                && outline.to() <= position
                && (endOf(outline.from()) == 0 || endOf(outline.from()) == outline.to())
                && outline.isIntactIn(file);
    }

    OutlineDraft draft(Outline.Form form, long digest, long from) {
        return new OutlineDraft(shardFolder, form, digest, from);
    }

    /** The file for all of a segment's records. */
    byte[] make(Outline.Form form, int segmentBytes, long from, byte[] records, Predicate<ShardHistory.Item> leaves) {
        return draft(form, SegmentDraft.idOf(from, records, segmentBytes).digest(), from)
                .addAll(records, leaves)
                .finish();
    }

    /** The file for the same segment, with fewer of its records. For the worker. */
    byte[] thinned(Outline outline, Outline.Form form, Predicate<ShardHistory.Item> leaves) {
        OutlineDraft draft = draft(form, outline.digest(), outline.from());
        for (Listing listing : listingsOf(outline.from())) {
            Queue<ShardHistory.Item> items = new ArrayDeque<>(listing.items());
            for (Outline.Page page : listing.pages()) {
                while (!items.isEmpty() && items.element().position() < page.to()) {
                    draft.add(items.remove(), leaves);
                }
                draft.endPage(page.to(), page.checksum(), page.to() == outline.to());
            }
        }
        return draft.finish();
    }

    /** Takes the file of the next one, or one in another's place. It is durable on return. */
    Outline put(byte[] file, boolean isEvicted) {
        Outline outline = requireNonNull(Outline.read(shardFolder, file));
        Invariant.check(outline.from() <= end, "outlines leave no gap");
        Entry entry = entries.getOrDefault(
                outline.from(), new Entry(outline.from(), outline.to(), isEvicted || outline.to() <= evictedEnd));
        Invariant.check(entry.to == outline.to(), "every replica cuts a history at the same records");
        long replacedBytes = disk.size(nameOf(entry));
        disk.replace(nameOf(entry), file);
        bytes.addAndGet(file.length - replacedBytes);
        note(entry);
        if (isEvicted) {
            markEvicted(entry.from);
        }
        return outline;
    }

    /** It is durable on return. */
    void markEvicted(long from) {
        Entry entry = entryAt(from);
        if (!entry.isEvicted) {
            var _ = fileAt(from);
            disk.rename(nameOf(entry), evictedNameOf(entry));
            note(new Entry(entry.from, entry.to, true));
        }
    }

    /**
     * The one that has a position.
     *
     * @throws CorruptException with where it starts, as the other reads here do
     */
    Outline at(long position) {
        Entry entry = entryAt(position);
        Outline outline = Outline.read(shardFolder, read(entry, 0, Outline.TABLE_BYTES));
        if (outline == null || outline.from() != entry.from) {
            throw damaged(entry.from);
        }
        return outline;
    }

    private Entry entryAt(long position) {
        Map.Entry<Long, Entry> last = entries.floorEntry(position);
        if (last == null || last.getValue().to <= position) {
            throw damaged(last == null ? HistoryFile.START : last.getValue().to);
        }
        return last.getValue();
    }

    /** The worker may be renaming the file just now. */
    private byte[] read(Entry entry, int offset, int length) {
        byte[] read = disk.read(nameOf(entry), offset, length);
        return read.length > 0 ? read : disk.read(evictedNameOf(entry), offset, length);
    }

    /** Where the last one starts that starts no later than a position, or else the history. */
    long startUpTo(long position) {
        return requireNonNullElse(entries.floorKey(position), HistoryFile.START);
    }

    /** Where the one that starts here ends, by its name, or 0 if there is none. */
    long endOf(long from) {
        Entry entry = entries.get(from);
        return entry == null ? 0 : entry.to;
    }

    /** The whole of the one that has a position, checked. For the worker. */
    byte[] fileAt(long position) {
        Outline outline = at(position);
        byte[] file = disk.read(nameOf(entryAt(position)));
        if (file == null || !outline.isIntactIn(file)) {
            throw damaged(outline.from());
        }
        return file;
    }

    /**
     * The listing that has a position.
     *
     * @param elsewhere gives the values that are evicted
     */
    Listing listingAt(long position, Function<ShardHistory.Item, Decoder> elsewhere) {
        for (Outline outline = at(position); ; ) {
            List<Outline.Page> pages = outline.listedWith(position);
            Outline.Page page = pages.getLast();
            byte[] stored = page.length() == 0 ? new byte[0] : read(entryAt(position), page.offset(), page.length());
            List<ShardHistory.Item> items = outline.unpack(pages, new Decoder(stored), elsewhere);
            // The worker may have replaced the file between the two reads.
            Outline now = page.length() == 0 ? outline : at(position);
            if (!now.equals(outline)) {
                outline = now;
            } else if (items == null) {
                throw damaged(outline.from());
            } else {
                return new Listing(outline, pages, items);
            }
        }
    }

    /** The same for the worker, which asks for no value that is evicted. */
    Listing listingAt(long position) {
        return listingAt(position, Outlines::noValue);
    }

    private static Decoder noValue(ShardHistory.Item evicted) {
        throw new IllegalStateException("the value at byte " + evicted.position() + " is evicted");
    }

    /** All listings of the one that has a position. The values that they lack can't be asked for. For the worker. */
    List<Listing> listingsOf(long position) {
        byte[] file = fileAt(position);
        Outline outline = requireNonNull(Outline.read(shardFolder, file));
        List<Listing> listings = new ArrayList<>();
        for (long at = outline.from(); at < outline.to(); ) {
            List<Outline.Page> pages = outline.listedWith(at);
            Decoder stored = new Decoder(file, pages.getLast().offset(), file.length);
            listings.add(new Listing(outline, pages, requireNonNull(outline.unpack(pages, stored, Outlines::noValue))));
            at = pages.getLast().to();
        }
        return listings;
    }

    /** Deletes those that an interrupted copy has left, for the reason that {@link SegmentFolder#deleteAfter} gives. Only while nothing reads. */
    void deleteAfter(long checkpointedEnd) {
        while (end > checkpointedEnd) {
            Entry last = entries.pollLastEntry().getValue();
            bytes.addAndGet(-disk.size(nameOf(last)));
            disk.delete(nameOf(last));
            end = entries.isEmpty() ? HistoryFile.START : entries.lastEntry().getValue().to;
        }
        evictedEnd = Math.min(evictedEnd, end);
    }

    void delete() {
        disk.delete(folder());
        entries.clear();
        bytes.set(0);
        end = HistoryFile.START;
        evictedEnd = HistoryFile.START;
    }

    private CorruptException damaged(long from) {
        return CorruptException.inHistory(
                "the file in " + folder() + " from byte " + from + " is damaged or missing", from);
    }

    private String folder() {
        return shardFolder + '/' + FOLDER;
    }

    private String nameOf(Entry entry) {
        return evictedNameOf(entry) + (entry.isEvicted ? "" : UNEVICTED);
    }

    private String evictedNameOf(Entry entry) {
        return folder() + '/' + entry.from + '-' + entry.to;
    }
}
