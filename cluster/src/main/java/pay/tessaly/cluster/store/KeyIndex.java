package pay.tessaly.cluster.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory.Item;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * Finds a history's records by their keys. It is a folder of {@linkplain IndexRun runs}, each named for the stretch that it covers.
 * The names are its only manifest: whatever doesn't join on to the stretches before it is deleted, and read from the history again.
 *
 * <p>The shard's worker changes it, while its loop calls {@link #find}.
 */
final class KeyIndex {
    private static final Logger LOG = LoggerFactory.getLogger(KeyIndex.class);

    /** A run is merged with the newer ones unless it is over this many times as large as they are. */
    private static final int SIZE_RATIO = 2;

    /** A smaller run counts as having so many, or those of a quiet shard would pile up. */
    private static final int LEAST_ENTRIES = 4096;

    /** For each run, so that merging speeds up when it falls behind. */
    private static final int STEP_ENTRIES = 8192;

    private static final int KEYS_PER_SYNC = 1 << 18;

    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

    private final Disk disk;
    private final FilterMemory memory;
    private final String folder;
    private final KeyHash hashing;
    private final CopiedRuns copies;

    /** Oldest first. Only the worker changes it, and holds the lock then. */
    private final List<IndexRun> runs = new ArrayList<>();

    /** Each is of newer runs than the one before, and goes first. So a long merge doesn't keep short ones waiting. */
    private final ArrayDeque<IndexMerge> merges = new ArrayDeque<>();

    private @Nullable IndexRun padding;
    private volatile boolean isOpen;

    KeyIndex(Disk disk, FilterMemory memory, String folder, KeyHash hashing) {
        this.memory = memory;
        this.disk = disk;
        this.folder = folder;
        this.hashing = hashing;
        copies = new CopiedRuns(disk, folder + "-copy", hashing);
    }

    /** @throws CorruptException if a run is damaged */
    void open() {
        close();
        copies.delete();
        List<String> unused = new ArrayList<>();
        Map<Long, Long> longest = new HashMap<>();
        for (String file : disk.list(folder)) {
            unused.add(folder + '/' + file);
            Matcher stretch = NAME.matcher(file);
            if (stretch.matches()) {
                longest.merge(Long.valueOf(stretch.group(1)), Long.valueOf(stretch.group(2)), Math::max);
            }
        }
        for (Long upTo; (upTo = longest.remove(coveredUpTo())) != null; ) {
            String name = nameOf(coveredUpTo(), upTo);
            replace(List.of(), IndexRun.open(disk, memory, name, hashing, coveredUpTo(), upTo));
            unused.remove(name);
        }
        unused.forEach(disk::delete);
        padding = IndexPadding.open(disk, memory, folder.substring(0, folder.lastIndexOf('/')));
        memory.countPadding(paddedKeys());
        isOpen = true;
    }

    boolean isOpen() {
        return isOpen;
    }

    KeyHash hashing() {
        return hashing;
    }

    /** @throws CorruptException if the index is damaged */
    synchronized @Nullable Item find(String key, long hash, KeyHash.Records records) {
        Invariant.check(isOpen, "a closed index, in which every id would look new, is never asked");
        return search(key, hash, records);
    }

    /** See {@link IndexRun#isCold}. It asks for the pages of all runs at once. */
    synchronized boolean isCold(long hash) {
        boolean isCold = padding != null && padding.isCold(hash);
        for (int each = 0; each < runs.size(); each++) {
            isCold |= runs.get(each).isCold(hash);
        }
        return isCold;
    }

    /** See {@link pay.tessaly.base.ShardHistory.Evictable#test}. It is for the worker, which needs no lock. */
    boolean hasOther(Item item, String wanted, LongFunction<String> keyAt) {
        return search(
                        wanted,
                        hashing.of(wanted),
                        (key, _, position) -> (position > item.position() || !key.equals(item.key()))
                                        && keyAt.apply(position).equals(key)
                                ? item
                                : null)
                != null;
    }

    private @Nullable Item search(String key, long hash, KeyHash.Records records) {
        Item item = null;
        for (int each = runs.size() - 1; item == null && each >= 0; each--) {
            IndexRun run = runs.get(each);
            item = searchRun(run, key, hash, records);
        }
        return item != null || padding == null ? item : searchRun(padding, key, hash, (_, _, _) -> null);
    }

    private @Nullable Item searchRun(IndexRun run, String key, long hash, KeyHash.Records records) {
        if (!run.mayHave(hash)) {
            return null;
        }
        Item item = run.find(key, hash, records);
        if (item == null) {
            memory.count(FilterMemory.Miss.FALSE_POSITIVE);
        }
        return item;
    }

    long coveredUpTo() {
        return runs.isEmpty() ? HistoryFile.START : runs.getLast().layout().upTo();
    }

    /** About how much of the disk it takes. */
    synchronized long bytes() {
        return runs.stream().mapToLong(run -> run.layout().mostBytes()).sum();
    }

    /** Oldest first. For the worker. */
    List<RunId> runs() {
        return runs.stream().map(IndexRun::id).toList();
    }

    /** A second handle, which outlasts the merge that deletes the file. For the worker. */
    RunFile lend(RunId run) {
        return RunFile.open(disk, nameOf(run), hashing, run.from(), run.upTo());
    }

    /**
     * Reads so many of its {@link #bytes}, with the runs counted end to end. For the worker.
     *
     * @return where to go on, which is 0 after the end
     * @throws CorruptException if they are damaged
     */
    long check(long from, int bytes) {
        long start = 0;
        for (IndexRun run : runs) {
            long end = start + run.layout().mostBytes();
            if (from < end && start < from + bytes) {
                run.stored().check(from - start, from + bytes - start);
            }
            start = end;
        }
        return from + bytes < start ? from + bytes : 0;
    }

    CopiedRuns copies() {
        return copies;
    }

    /**
     * Puts a peer's runs in the place of its own, if they cover more. Either set is right, so a crash may leave any mixture of them.
     *
     * @param checkpointedEnd of the durable checkpoint. No run may pass that, so one that does is cut there, or left out
     * @throws CorruptException if one is damaged
     */
    void adoptCopies(long checkpointedEnd) {
        long end = copies.usableUpTo(checkpointedEnd);
        if (end > coveredUpTo()) {
            List<IndexRun> old = List.copyOf(runs);
            List<IndexRun> adopted = openCopies(end);
            synchronized (this) {
                stopMerges();
                runs.clear();
                runs.addAll(adopted);
            }
            old.forEach(IndexRun::close);
            LOG.info("{} is a peer's as far as byte {}", folder, coveredUpTo());
            List<String> used = adopted.stream().map(IndexRun::name).toList();
            disk.list(folder).stream()
                    .map(file -> folder + '/' + file)
                    .filter(name -> !used.contains(name))
                    .forEach(disk::delete);
        }
        copies.delete();
    }

    private List<IndexRun> openCopies(long end) {
        List<IndexRun> opened = new ArrayList<>();
        try {
            for (RunId run : copies.whole()) {
                if (run.upTo() <= end) {
                    disk.rename(copies.nameOf(run), nameOf(run));
                    opened.add(IndexRun.open(disk, memory, nameOf(run), hashing, run.from(), run.upTo()));
                } else if (run.from() < end) {
                    opened.add(cutCopy(run, end));
                }
            }
        } catch (CorruptException damage) {
            opened.forEach(IndexRun::close);
            throw damage;
        }
        return opened;
    }

    /** A run with only the copy's entries for the records before a position. */
    private IndexRun cutCopy(RunId copy, long end) {
        IndexRun whole = IndexRun.open(disk, memory, copies.nameOf(copy), hashing, copy.from(), copy.upTo());
        try {
            long[] entries = {0};
            whole.forEachBefore(end, (_, _) -> entries[0]++);
            IndexRunWriter cut =
                    start(copy.from(), end, entries[0], whole.layout().completeFrom());
            whole.forEachBefore(end, (hash, place) -> {
                cut.add(hash, place);
                if (--entries[0] % KEYS_PER_SYNC == 0) {
                    cut.flush();
                }
            });
            return cut.finish();
        } finally {
            whole.close();
        }
    }

    /** Takes the keys of the stretch that comes next. They are durable on return. */
    void add(IndexEntries entries, long upTo) {
        if (upTo > coveredUpTo()) {
            IndexRunWriter run = start(coveredUpTo(), upTo, entries.size(), coveredUpTo());
            entries.writeSorted(run);
            replace(List.of(), run.finish());
        }
    }

    /** Merges for a few milliseconds. Returns false if there was nothing to do. */
    boolean mergeSome() {
        startMergeIfDue();
        IndexMerge merge = merges.peekLast();
        if (merge == null) {
            return false;
        }
        if (merge.step(STEP_ENTRIES * runs.size())) {
            replace(merges.removeLast().inputs(), merge.output().finish());
            for (IndexRun replaced : merge.inputs()) {
                replaced.close();
                disk.delete(replaced.name());
            }
        } else {
            merge.output().flush();
        }
        return true;
    }

    void mergeAll() {
        for (boolean hasMerged = true; hasMerged; ) {
            hasMerged = mergeSome();
        }
    }

    private void startMergeIfDue() {
        int firstFree =
                merges.isEmpty() ? 0 : runs.indexOf(merges.getLast().inputs().getLast()) + 1;
        long roomEntries = (disk.freeBytes() - Storage.RESERVE_BYTES) / (2 * IndexRun.ENTRY_BYTES);
        int first = runs.size();
        long entries = 0;
        for (; first > firstFree; first--) {
            long older = runs.get(first - 1).layout().entries();
            boolean isTooLarge = first < runs.size() && older > SIZE_RATIO * Math.max(entries, LEAST_ENTRIES);
            if (isTooLarge || entries + older > roomEntries) {
                break;
            }
            entries += older;
        }
        List<IndexRun> inputs = List.copyOf(runs.subList(first, runs.size()));
        if (inputs.size() > 1) {
            long from = inputs.getFirst().layout().from();
            long completeFrom = inputs.stream()
                    .map(IndexRun::layout)
                    .filter(input -> input.completeFrom() > input.from())
                    .mapToLong(IndexRun.Layout::completeFrom)
                    .max()
                    .orElse(from);
            merges.add(new IndexMerge(inputs, start(from, coveredUpTo(), entries, completeFrom)));
        }
    }

    private IndexRunWriter start(long from, long upTo, long entries, long completeFrom) {
        return new IndexRunWriter(
                disk, memory, nameOf(from, upTo), new IndexRun.Layout(hashing, from, upTo, entries, completeFrom));
    }

    String nameOf(RunId run) {
        return nameOf(run.from(), run.upTo());
    }

    private String nameOf(long from, long upTo) {
        return folder + '/' + from + '-' + upTo;
    }

    /** No look-up uses the old runs once this returns. */
    private synchronized void replace(List<IndexRun> old, IndexRun run) {
        runs.add(old.isEmpty() ? runs.size() : runs.indexOf(old.getFirst()), run);
        runs.removeAll(old);
    }

    private void stopMerges() {
        merges.forEach(merge -> merge.output().close());
        merges.clear();
    }

    synchronized void close() {
        isOpen = false;
        stopMerges();
        runs.forEach(IndexRun::close);
        runs.clear();
        memory.countPadding(-paddedKeys());
        if (padding != null) {
            padding.close();
            padding = null;
        }
    }

    private long paddedKeys() {
        return padding == null ? 0 : padding.layout().entries();
    }
}
