package pay.tessaly.cluster.store;

import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.cluster.host.Disk;

/** Writes an {@link IndexRun} from entries that come in their order. The file gets its name only once it is whole and synced. */
final class IndexRunWriter {
    private static final String DRAFT = ".new";

    private final Disk disk;
    private final FilterMemory memory;
    private final String name;
    private final Disk.File file;
    private final IndexRun.Layout layout;
    private final long salt;
    private final FilterLine line = new FilterLine();
    private final Encoder page = new Encoder(IndexRun.PAGE_BYTES);
    private final Encoder unwrittenLines;
    private final Encoder unwrittenPages = new Encoder();
    private long linesPosition;
    private long pagesPosition;
    private long added;
    private long lines;
    private int pages;
    private int firstPageOfLine;

    IndexRunWriter(Disk disk, FilterMemory memory, String name, IndexRun.Layout layout) {
        this.memory = memory;
        this.disk = disk;
        this.name = name;
        this.layout = layout;
        salt = layout.salt();
        file = disk.open(name + DRAFT);
        pagesPosition = layout.pageStart(0);
        unwrittenLines = Format.INDEX
                .header()
                .checked(new Encoder().number(layout.entries()).number(layout.completeFrom()), (int) salt);
        unwrittenLines.raw(new byte[IndexRun.HEADER_BYTES], 0, IndexRun.HEADER_BYTES - unwrittenLines.size());
    }

    void add(long hash, long place) {
        endLinesBefore(layout.lineOf(hash));
        line.add(hash);
        page.fixed64(hash).fixed64(place);
        if (++added % IndexRun.PAGE_ENTRIES == 0) {
            endPage();
        }
    }

    private void endLinesBefore(long next) {
        for (; lines < next; lines++) {
            line.write(firstPageOfLine, salt + lines, unwrittenLines);
            firstPageOfLine = pages;
        }
    }

    private void endPage() {
        unwrittenPages.checked(page, (int) salt + pages++);
        page.clear();
    }

    /** Writes and syncs what has been added. A long run is synced in parts, since one large sync would hold up the log's. */
    void flush() {
        linesPosition += write(linesPosition, unwrittenLines);
        pagesPosition += write(pagesPosition, unwrittenPages);
        file.sync();
    }

    private int write(long position, Encoder unwritten) {
        int bytes = unwritten.size();
        if (bytes > 0) {
            file.write(position, unwritten.array(), bytes);
        }
        unwritten.clear();
        return bytes;
    }

    IndexRun finish() {
        Invariant.check(added == layout.entries(), "a run has the entries that its header counts");
        endLinesBefore(layout.lines() + 1);
        if (page.size() > 0) {
            endPage();
        }
        flush();
        close();
        disk.rename(name + DRAFT, name);
        return IndexRun.open(disk, memory, name, layout.hashing(), layout.from(), layout.upTo());
    }

    void close() {
        file.close();
    }
}
