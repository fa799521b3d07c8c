package pay.tessaly.cluster.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * The file of a shard's history, and its index. Every replica has the same bytes at the same positions, so writing a
 * stretch again, from a replay or from a peer, is harmless.
 */
final class HistoryFile {
    static final long START = Format.HISTORY.header().size();
    static final int MAX_RECORD_BYTES = 64 << 10;
    private static final int INDEX_STEP_BYTES = 8 << 20;

    private final String name;
    final Disk.File file;
    final Disk.Index index;

    HistoryFile(Disk disk, String folder, long end) {
        name = folder + "/history";
        file = disk.open(name);
        if (end == START) {
            file.write(0, Format.HISTORY.header().array(), (int) START);
        }
        if (file.size() < end || !Format.HISTORY.readHeader(new Decoder(file.read(0, MAX_RECORD_BYTES)), name)) {
            file.close();
            throw corrupt(0);
        }
        index = disk.openIndex(folder + "/index");
    }

    /** Whole records from a position, each checked: at least one, and about {@code maxBytes} at most. */
    byte[] records(long from, long upTo, int maxBytes) {
        byte[] bytes = file.read(from, (int) Math.min(upTo - from, Math.max(maxBytes, MAX_RECORD_BYTES)));
        Decoder in = new Decoder(bytes);
        if (in.checked() == null) {
            throw corrupt(from);
        }
        Decoder record;
        do {
            record = in.checked();
        } while (record != null);
        return Arrays.copyOf(bytes, bytes.length - in.remaining());
    }

    /** Must never run ahead of the durable checkpoint, or a replay would find records from its own future. */
    void indexUpTo(long end) {
        long position = Math.max(START, index.coveredUpTo());
        if (position > end) {
            throw new CorruptException("the index of " + name + " is newer than its checkpoint");
        }
        while (position < end) {
            Map<String, Long> positions = new HashMap<>();
            Decoder in = new Decoder(file.read(position, (int) Math.min(end - position, INDEX_STEP_BYTES)));
            long from = position;
            for (Archive.Item item = next(in, position); item != null; item = next(in, position)) {
                if (!item.key().isEmpty()) {
                    positions.put(item.key(), position);
                }
                position = item.next();
            }
            if (position == from) {
                throw corrupt(position);
            }
            index.add(positions, position);
        }
    }

    /** The record that {@code in} is at, or null if it is cut short or damaged. */
    static Archive.@Nullable Item next(Decoder in, long position) {
        int before = in.remaining();
        Decoder record = in.checked();
        return record == null
                ? null
                : new Archive.Item(position, position + before - in.remaining(), record.count(), record.text(), record);
    }

    CorruptException corrupt(long position) {
        return new CorruptException(name + " is damaged at byte " + position);
    }

    void close() {
        file.close();
        index.close();
    }
}
