package pay.tessaly.cluster.store;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory;

/**
 * What stays on the disk of one evicted segment: the length, kind and key of every record, and the whole of those that may not leave. So
 * the index can be built from it, and a look-up needs no store. Its file has a table, and then compressed pages.
 */
record Outline(List<Page> pages) {
    /** A file's table lies within so many first bytes. */
    static final int TABLE_BYTES = 8 << 10;

    /** How much history a page stands for, which is also the least that is fetched. */
    private static final int PAGE_BYTES = 32 << 10;

    /**
     * @param from with {@code to}, the records that it stands for
     * @param checksum of those records, so that nothing else can pass for them
     * @param offset with {@code length}, its place in the file
     */
    record Page(long from, long to, int checksum, int offset, int length) {
        int historyBytes() {
            return (int) (to - from);
        }

        boolean standsFor(byte[] records, int start) {
            return records.length - start >= historyBytes() && checksumOf(records, start, historyBytes()) == checksum;
        }

        /**
         * Null if it is damaged.
         *
         * @param elsewhere gives the values that it lacks
         */
        @Nullable
        List<ShardHistory.Item> unpack(Decoder stored, Function<ShardHistory.Item, Decoder> elsewhere) {
            Decoder packed = stored.checked((int) from);
            if (packed == null) {
                return null;
            }
            Decoder in = new Decoder(Zstd.decompress(packed.bytes(), packed.count()));
            List<ShardHistory.Item> items = new ArrayList<>();
            for (long at = from; at < to; at = items.getLast().next()) {
                items.add(new ShardHistory.Item(
                        at, at + in.count(), in.count(), in.text(), in.flag() ? in.nested() : null, elsewhere));
            }
            return items;
        }
    }

    /**
     * The file for a segment's records.
     *
     * @param folder the shard's, so that no other shard's file passes for this one
     */
    static byte[] make(String folder, long from, byte[] records, Predicate<ShardHistory.Item> leaves) {
        Encoder table = new Encoder().text(folder).number(from);
        Encoder pages = new Encoder();
        Encoder page = new Encoder();
        Records in = new Records(records, from);
        long pageFrom = from;
        for (ShardHistory.Item item = in.next(); item != null; item = in.next()) {
            boolean stays = !leaves.test(item.fork());
            page.number(item.next() - item.position())
                    .number(item.kind())
                    .text(item.key())
                    .flag(stays);
            if (stays) {
                page.nested(item.value()::copyRest);
            }
            int historyBytes = (int) (item.next() - pageFrom);
            if (historyBytes >= PAGE_BYTES || item.next() == from + records.length) {
                int offset = pages.size();
                pages.checked(new Encoder().bytes(Zstd.compress(page.toBytes())).number(page.size()), (int) pageFrom);
                table.number(historyBytes)
                        .fixed32(checksumOf(records, (int) (pageFrom - from), historyBytes))
                        .number(pages.size() - offset);
                pageFrom = item.next();
                page.clear();
            }
        }
        Encoder file = Format.OUTLINE.header(FeatureLevel.V0_5).checked(table);
        Invariant.check(
                pageFrom == from + records.length && file.size() <= TABLE_BYTES,
                "a segment is small, and has whole records");
        return file.raw(pages).toBytes();
    }

    /** From the start of a file. Null if its table is damaged, or is another shard's. */
    static @Nullable Outline read(String folder, byte[] file) {
        Decoder in = new Decoder(file);
        Decoder table = Format.OUTLINE.readHeader(in, folder) ? in.checked() : null;
        if (table == null || !table.takeTextEquals(folder)) {
            return null;
        }
        List<Page> pages = new ArrayList<>();
        int offset = file.length - in.remaining();
        for (long from = table.number(); table.remaining() > 0; from = pages.getLast().to) {
            pages.add(new Page(from, from + table.count(), table.fixed32(), offset, table.count()));
            offset += pages.getLast().length;
        }
        return new Outline(pages);
    }

    boolean isIntactIn(byte[] file) {
        Decoder in = new Decoder(file, pages.getFirst().offset, file.length);
        return pages.stream().allMatch(page -> in.checked((int) page.from) != null);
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

    private static int checksumOf(byte[] records, int start, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(records, start, length);
        return (int) checksum.getValue();
    }
}
