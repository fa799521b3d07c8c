package pay.tessaly.cluster.store;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;

/**
 * The file of an {@link IndexRun}, which is checked as it is read. It never goes through a mapping, since a bad sector under that would
 * stop the process.
 */
final class RunFile {
    private static final int LINES_PER_READ = 1 << 14;

    private final String name;
    private final Disk.File file;
    private final IndexRun.Layout layout;
    private final long salt;

    private RunFile(String name, Disk.File file, IndexRun.Layout layout) {
        this.name = name;
        this.file = file;
        this.layout = layout;
        salt = layout.salt();
    }

    /** @throws CorruptException if its header is damaged, or it is another history's */
    static RunFile open(Disk disk, String name, KeyHash hashing, long from, long upTo) {
        Disk.File file = disk.open(name);
        IndexRun.Layout layout = readLayout(name, file, hashing, from, upTo);
        if (layout == null) {
            file.close();
            throw damaged(name);
        }
        return new RunFile(name, file, layout);
    }

    private static IndexRun.@Nullable Layout readLayout(
            String name, Disk.File file, KeyHash hashing, long from, long upTo) {
        Decoder in = new Decoder(file.read(0, IndexRun.HEADER_BYTES));
        int salt = (int) new IndexRun.Layout(hashing, from, upTo, 0).salt();
        Decoder counts = Format.INDEX.readHeader(in, name) ? in.checked(salt) : null;
        return counts == null
                ? null
                : new IndexRun.Layout(
                        hashing, from, upTo, counts.number(), counts.remaining() == 0 ? upTo : counts.number());
    }

    String name() {
        return name;
    }

    Disk.File file() {
        return file;
    }

    IndexRun.Layout layout() {
        return layout;
    }

    /**
     * Reads the header, lines and pages that have a byte between two offsets.
     *
     * @throws CorruptException if one is damaged, or the file ends before it
     */
    void check(long from, long to) {
        if (from < IndexRun.HEADER_BYTES
                && !layout.equals(readLayout(name, file, layout.hashing(), layout.from(), layout.upTo()))) {
            throw damaged(name);
        }
        long endLine = Math.min(layout.lines() + 1, Math.ceilDiv(to - IndexRun.HEADER_BYTES, FilterLine.BYTES));
        for (long line = Math.max(0, from - IndexRun.HEADER_BYTES) / FilterLine.BYTES;
                line < endLine;
                line += LINES_PER_READ) {
            checkLines(line, (int) Math.min(LINES_PER_READ, endLine - line));
        }
        long endPage = Math.min(layout.pages(), Math.ceilDiv(to - layout.pageStart(0), IndexRun.PAGE_BYTES));
        for (long page = Math.max(0, from - layout.pageStart(0)) / IndexRun.PAGE_BYTES;
                page < endPage;
                page += IndexRun.PAGES_PER_READ) {
            var _ = readPages((int) page, (int) Math.min(IndexRun.PAGES_PER_READ, endPage - page));
        }
    }

    private void checkLines(long first, int lines) {
        MemorySegment read = MemorySegment.ofArray(
                file.read(IndexRun.HEADER_BYTES + first * FilterLine.BYTES, lines * FilterLine.BYTES));
        for (long line = 0; line < lines; line++) {
            if (read.byteSize() < (line + 1) * FilterLine.BYTES
                    || FilterLine.ask(read, line, salt + first + line, 0) == FilterLine.Verdict.DAMAGED) {
                throw damaged(name);
            }
        }
    }

    /** Hashes and places in turn, of up to so many pages. */
    long[] readPages(int first, int most) {
        int count = (int)
                Math.min((long) most * IndexRun.PAGE_ENTRIES, layout.entries() - (long) first * IndexRun.PAGE_ENTRIES);
        long[] entries = new long[2 * count];
        Decoder in = new Decoder(
                file.read(layout.pageStart(first), Math.ceilDiv(count, IndexRun.PAGE_ENTRIES) * IndexRun.PAGE_BYTES));
        for (int page = first, at = 0; at < entries.length; page++) {
            Decoder words = in.checked((int) salt + page);
            if (words == null) {
                throw damaged(name);
            }
            while (words.remaining() > 0) {
                entries[at++] = words.fixed64();
            }
        }
        return entries;
    }

    static CorruptException damaged(String name) {
        return CorruptException.inIndex(name + " is damaged, or is of another history");
    }

    void close() {
        file.close();
    }
}
