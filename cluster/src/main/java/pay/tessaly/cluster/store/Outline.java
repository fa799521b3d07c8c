package pay.tessaly.cluster.store;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;

/**
 * What a replica needs of a segment to do without it: the few records that commands may still read, and checksums by which the others
 * are known when they are fetched. Its file has a table of pages, and then compressed listings of the records.
 *
 * @param digest the sealed segment's, so that a backup which has that needn't fetch it again. It is 0 in the old form
 * @param asOf its <b>stamp</b>: no command after this entry needs a record that it lacks, but an earlier one may. It is empty in a file
 *     that a restore or a release before 0.8 has made, until that goes to a peer
 */
record Outline(Form form, long digest, List<Page> pages, LogPosition asOf) {
    /** A file's table lies within so many first bytes. */
    static final int TABLE_BYTES = 8 << 10;

    enum Form {
        /** It has nothing of the records that leave. */
        BARE,
        /** It has their lengths, kinds and keys, until an index has been built from them. */
        KEYED,
        /** As releases 0.5 and 0.6 wrote it, whose commands rely on those keys. */
        OLD;

        static final List<Form> ALL = List.of(values());
    }

    /**
     * @param from with {@code to}, the records that it stands for
     * @param checksum of those records, so that nothing else can pass for them
     * @param offset with {@code length}, the place in the file of its <b>listing</b>. Few records compress badly, so a page may have no
     *     length, and leave its records to the next listing
     */
    record Page(long from, long to, int checksum, int offset, int length) {
        int historyBytes() {
            return (int) (to - from);
        }

        boolean standsFor(byte[] records, int start) {
            return records.length - start >= historyBytes() && checksumOf(records, start, historyBytes()) == checksum;
        }
    }

    /** From the start of a file. Null if its table is damaged, or is another shard's. */
    static @Nullable Outline read(String folder, byte[] file) {
        Decoder in = new Decoder(file);
        Format.Versioned header = Format.OUTLINE.readNoted(in, folder);
        Decoder table = header == null ? null : in.checked();
        if (header == null || table == null || !table.takeTextEquals(folder)) {
            return null;
        }
        Form form = header.level().atLeast(FeatureLevel.V0_7) ? table.choice(Form.ALL) : Form.OLD;
        long digest = form == Form.OLD ? 0 : table.fixed64();
        List<Page> pages = new ArrayList<>();
        int offset = file.length - in.remaining();
        for (long from = table.number(); table.remaining() > 0; from = pages.getLast().to) {
            pages.add(new Page(from, from + table.count(), table.fixed32(), offset, table.count()));
            offset += pages.getLast().length;
        }
        return new Outline(form, digest, pages, stampIn(header));
    }

    private static LogPosition stampIn(Format.Versioned header) {
        return header.payload().remaining() == 0 ? LogPosition.EMPTY : LogPosition.read(header.payload());
    }

    static boolean isStamped(byte[] file) {
        Format.Versioned header = Format.OUTLINE.readNoted(new Decoder(file), Outlines.FOLDER);
        return header != null && !stampIn(header).equals(LogPosition.EMPTY);
    }

    /** The file with this stamp, unless it has one. A stamp is true for as long as the records stay the same. */
    static byte[] stamped(byte[] file, LogPosition asOf) {
        Decoder in = new Decoder(file);
        FeatureLevel level = Format.OUTLINE.readLevel(in, Outlines.FOLDER);
        return level == null || isStamped(file) || asOf.equals(LogPosition.EMPTY)
                ? file
                : Format.OUTLINE
                        .header(level, asOf)
                        .raw(file, file.length - in.remaining(), in.remaining())
                        .toBytes();
    }

    /** The pages that share a listing with the one that has a position. Only the last of them has a length, if any does. */
    List<Page> listedWith(long position) {
        int first = 0;
        for (int last = 0; last < pages.size(); last++) {
            if (pages.get(last).length > 0 && pages.get(last).to > position) {
                return pages.subList(first, last + 1);
            }
            first = pages.get(last).length > 0 ? last + 1 : first;
        }
        return pages.subList(first, pages.size());
    }

    /**
     * The records of a listing, in their order. Null if it is damaged.
     *
     * @param elsewhere gives the values of those of which it has only the keys
     */
    @Nullable
    List<ShardHistory.Item> unpack(List<Page> listed, Decoder stored, Function<ShardHistory.Item, Decoder> elsewhere) {
        Page page = listed.getLast();
        List<ShardHistory.Item> items = new ArrayList<>();
        if (page.length == 0) {
            return items;
        }
        Decoder packed = stored.checked((int) page.from);
        if (packed == null) {
            return null;
        }
        Decoder in = new Decoder(Zstd.decompress(packed.bytes(), packed.count()));
        for (long at = listed.getFirst().from;
                in.remaining() > 0;
                at = items.getLast().next()) {
            at += form == Form.BARE ? in.count() : 0;
            items.add(new ShardHistory.Item(
                    at, at + in.count(), in.count(), in.text(), in.flag() ? in.nested() : null, elsewhere));
        }
        return items;
    }

    boolean isIntactIn(byte[] file) {
        Decoder in = new Decoder(file, pages.getFirst().offset, file.length);
        return pages.stream().allMatch(page -> page.length == 0 || in.checked((int) page.from) != null);
    }

    long from() {
        return pages.getFirst().from;
    }

    long to() {
        return pages.getLast().to;
    }

    /** The page that has a position, and those after it that start within so many bytes. */
    List<Page> pagesFrom(long position, int bytes) {
        return pages.stream()
                .filter(page -> page.to > position && page.from <= position + bytes)
                .toList();
    }

    static int checksumOf(byte[] records, int start, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(records, start, length);
        return (int) checksum.getValue();
    }
}
