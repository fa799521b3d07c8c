package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * The folder of a history's {@linkplain Outline outlines}, each named for the stretch that it covers. They stand for the history from
 * its start on, so one that is missing is damage. Only the shard's worker adds to it, and any thread may read.
 */
final class Outlines {
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

    private final Disk disk;
    private final String shardFolder;

    /** By where each starts. */
    private final NavigableMap<Long, Long> ends = new ConcurrentSkipListMap<>();

    private volatile long end = HistoryFile.START;

    Outlines(Disk disk, String shardFolder) {
        this.disk = disk;
        this.shardFolder = shardFolder;
        for (String file : disk.list(folder())) {
            Matcher stretch = NAME.matcher(file);
            if (stretch.matches()) {
                note(Long.parseLong(stretch.group(1)), Long.parseLong(stretch.group(2)));
            }
        }
    }

    private void note(long from, long to) {
        ends.put(from, to);
        end = ends.lastEntry().getValue();
    }

    /** The history's own file needn't have anything before this. */
    long end() {
        return end;
    }

    byte[] make(long from, byte[] records, Predicate<ShardHistory.Item> leaves) {
        return Outline.make(shardFolder, from, records, leaves);
    }

    /** Takes the file of the next one, or of one that is damaged. It is durable on return. */
    Outline put(byte[] file) {
        Outline outline = requireNonNull(Outline.read(shardFolder, file));
        Invariant.check(outline.from() <= end, "outlines leave no gap");
        disk.replace(nameOf(outline.from(), outline.to()), file);
        note(outline.from(), outline.to());
        return outline;
    }

    /**
     * The one that has a position.
     *
     * @throws CorruptException with where it starts, as the other reads here do
     */
    Outline at(long position) {
        Map.Entry<Long, Long> stretch = stretchAt(position);
        Outline outline = Outline.read(
                shardFolder, disk.read(nameOf(stretch.getKey(), stretch.getValue()), 0, Outline.TABLE_BYTES));
        if (outline == null || outline.from() != stretch.getKey()) {
            throw damaged(stretch.getKey());
        }
        return outline;
    }

    private Map.Entry<Long, Long> stretchAt(long position) {
        Map.Entry<Long, Long> stretch = ends.floorEntry(position);
        if (stretch == null || stretch.getValue() <= position) {
            throw damaged(stretch == null ? HistoryFile.START : stretch.getValue());
        }
        return stretch;
    }

    /** Where the one that starts here ends, by its name, or 0 if there is none. */
    long endOf(long from) {
        return ends.getOrDefault(from, 0L);
    }

    /** The whole of the one that has a position, checked. */
    byte[] fileAt(long position) {
        Outline outline = at(position);
        byte[] file = disk.read(nameOf(outline.from(), outline.to()));
        if (file == null || !outline.isIntactIn(file)) {
            throw damaged(outline.from());
        }
        return file;
    }

    /** @param elsewhere gives the values that are evicted */
    List<ShardHistory.Item> itemsOn(
            Outline outline, Outline.Page page, Function<ShardHistory.Item, Decoder> elsewhere) {
        byte[] stored = disk.read(nameOf(outline.from(), outline.to()), page.offset(), page.length());
        List<ShardHistory.Item> items = page.unpack(new Decoder(stored), elsewhere);
        if (items == null) {
            throw damaged(outline.from());
        }
        return items;
    }

    /** Visits the records from a position to the end of its outline, without their values. */
    void forEachFrom(long position, Consumer<ShardHistory.Item> action) {
        Outline outline = at(position);
        for (Outline.Page page : outline.pagesFrom(position, Integer.MAX_VALUE)) {
            itemsOn(outline, page, _ -> {
                        throw new IllegalStateException("no value is asked for");
                    })
                    .stream()
                    .filter(item -> item.position() >= position)
                    .forEach(action);
        }
    }

    void delete() {
        disk.delete(folder());
        ends.clear();
        end = HistoryFile.START;
    }

    private CorruptException damaged(long from) {
        return CorruptException.inHistory(
                "the file in " + folder() + " from byte " + from + " is damaged or missing", from);
    }

    private String folder() {
        return shardFolder + "/outlines";
    }

    private String nameOf(long from, long to) {
        return folder() + '/' + from + '-' + to;
    }
}
