package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory.Item;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * A file with the keys of one stretch of a history, which never changes. After its header come the {@linkplain FilterLine lines
 * of its filter}, and then pages of {@linkplain KeyHash hashes and places}, in their order. A hash's high bits give its line, and the
 * line gives its page. So a key that is absent costs one cache miss, and one that is there a read more.
 */
final class IndexRun {
    static final int HEADER_BYTES = FilterLine.BYTES;
    static final int PAGE_ENTRIES = 32;
    static final int ENTRY_BYTES = 2 * Long.BYTES;

    /** With the checksum and the length. The last page may be shorter. */
    static final int PAGE_BYTES = PAGE_ENTRIES * ENTRY_BYTES + 6;

    /** For a reader of all its pages. */
    static final int PAGES_PER_READ = 128;

    /** A line has more only if one of its keys was written very often. */
    private static final int MAX_PREFETCHED_PAGES = 8;

    /**
     * Which run it is, and where its parts lie.
     *
     * @param completeFrom it has an entry for each record from here on. Before that it may have only each key's newest, as releases before
     *     0.7 wrote them. A header that doesn't say is taken for such a one
     */
    record Layout(KeyHash hashing, long from, long upTo, long entries, long completeFrom) {
        Layout(KeyHash hashing, long from, long upTo, long entries) {
            this(hashing, from, upTo, entries, from);
        }

        /** Its file may be a little shorter. */
        long mostBytes() {
            return pageStart(pages());
        }

        /** One more follows them, to say where the last one's entries end. */
        long lines() {
            return entries / FilterLine.KEYS + 1;
        }

        long lineOf(long hash) {
            return Math.unsignedMultiplyHigh(hash ^ Long.MIN_VALUE, lines());
        }

        int pages() {
            return Math.toIntExact(Math.ceilDiv(entries, PAGE_ENTRIES));
        }

        long pageStart(int page) {
            return HEADER_BYTES + (lines() + 1) * FilterLine.BYTES + (long) page * PAGE_BYTES;
        }

        /** Ties every checksum to this history, this stretch and the hash function. A line or page adds its number. */
        long salt() {
            return HashCommon.murmurHash3(HashCommon.murmurHash3(hashing.of("any key of some length") + from) + upTo)
                    + hashing.bits();
        }
    }

    private final RunFile stored;
    private final Disk.File file;
    private final Layout layout;
    private final long salt;
    private final FilterMemory memory;
    private final FilterMemory.Filter filter;

    private IndexRun(RunFile stored, FilterMemory memory) {
        this.memory = memory;
        this.stored = stored;
        file = stored.file();
        layout = stored.layout();
        salt = layout.salt();
        stored.check(HEADER_BYTES, layout.pageStart(0));
        filter = memory.open(file, HEADER_BYTES, layout.pageStart(0) - HEADER_BYTES);
    }

    /** @throws CorruptException if its header or filter is damaged, or it is another history's */
    static IndexRun open(Disk disk, FilterMemory memory, String name, KeyHash hashing, long from, long upTo) {
        RunFile stored = RunFile.open(disk, name, hashing, from, upTo);
        try {
            return new IndexRun(stored, memory);
        } catch (CorruptException damage) {
            stored.close();
            throw damage;
        }
    }

    String name() {
        return stored.name();
    }

    RunFile stored() {
        return stored;
    }

    RunId id() {
        return new RunId(layout.from, layout.upTo, file.size());
    }

    Layout layout() {
        return layout;
    }

    boolean mayHave(long hash) {
        if (!filter.isHeld()) {
            memory.count(FilterMemory.Miss.NOT_IN_MEMORY);
        }
        return mayHave(layout.lineOf(hash), hash);
    }

    private boolean mayHave(long line, long hash) {
        FilterLine.Verdict verdict = FilterLine.ask(filter.lines(), line, salt + line, hash);
        if (verdict == FilterLine.Verdict.DAMAGED) {
            throw RunFile.damaged(name());
        }
        return verdict == FilterLine.Verdict.PERHAPS;
    }

    /** Whether {@link #find} would have to wait for the disk to read its pages. If so, their reading has begun. */
    boolean isCold(long hash) {
        long line = layout.lineOf(hash);
        if (!mayHave(line, hash)) {
            return false;
        }
        int page = firstPage(line);
        int pages = Math.min(firstPage(line + 1) - page + 1, MAX_PREFETCHED_PAGES);
        return !file.prefetch(layout.pageStart(page), pages * PAGE_BYTES);
    }

    /** The key's newest record in this stretch. A key that was often written can fill many pages, so the first is found by halving. */
    @Nullable
    Item find(String key, long hash, KeyHash.Records records) {
        long line = layout.lineOf(hash);
        int page = firstPage(line);
        int lastPage = Math.min(firstPage(line + 1), layout.pages() - 1);
        long[] entries = null;
        for (int high = lastPage; page < high; ) {
            int middle = (page + high) >>> 1;
            long[] read = stored.readPages(middle, 1);
            if (read[read.length - 2] < hash) {
                page = middle + 1;
            } else {
                high = middle;
                entries = read;
            }
        }
        for (; page <= lastPage; page++, entries = null) {
            entries = entries == null ? stored.readPages(page, 1) : entries;
            for (int at = 0; at < entries.length; at += 2) {
                Item item = entries[at] == hash ? layout.hashing.recordOf(key, hash, entries[at + 1], records) : null;
                if (item != null || entries[at] > hash) {
                    return item;
                }
            }
        }
        return null;
    }

    private int firstPage(long line) {
        mayHave(line, 0);
        return FilterLine.firstPage(filter.lines(), line);
    }

    /** Gives the hashes and places of the records before a position, in their order. */
    void forEachBefore(long end, LongLongBiConsumer action) {
        for (int page = 0; page < layout.pages(); page += PAGES_PER_READ) {
            long[] entries = stored.readPages(page, PAGES_PER_READ);
            for (int at = 0; at < entries.length; at += 2) {
                if (KeyHash.position(entries[at + 1]) < end) {
                    action.accept(entries[at], entries[at + 1]);
                }
            }
        }
    }

    void close() {
        memory.release(filter);
        file.close();
    }
}
