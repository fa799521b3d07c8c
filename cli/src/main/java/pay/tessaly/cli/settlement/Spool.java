package pay.tessaly.cli.settlement;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.HashRange;

/**
 * Keeps a file's rows and the journal's postings in temporary files, partitioned by operation, so that they can be
 * compared one partition at a time: a Grace hash join.
 */
public final class Spool implements Closeable {
    private static final long FILE_BYTES_PER_PARTITION = 4 << 20;

    /** Each is an open file. */
    private static final int MAX_PARTITIONS = 900;

    private static final int BUFFER_BYTES = 32 << 10;
    private static final int END = -1;

    private enum Item {
        ROW,
        DUE_ROW,
        POSTING
    }

    /** 16 MB, which lets few other operations pass for those of a file of 10 million rows. */
    private static final int FILTER_BITS = 1 << 27;

    private final Path folder = Files.createTempDirectory("tpay-reconcile");
    private final List<DataOutputStream> partitions = new ArrayList<>();
    private final Encoder item = new Encoder();
    private final BitSet inFile = new BitSet();

    /** @param fileBytes the size of the settlement file */
    public Spool(long fileBytes) throws IOException {
        folder.toFile().deleteOnExit();
        for (int each = 0; each < Math.min(MAX_PARTITIONS, 1 + fileBytes / FILE_BYTES_PER_PARTITION); each++) {
            pathOf(each).toFile().deleteOnExit();
            partitions.add(
                    new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(pathOf(each)), BUFFER_BYTES)));
        }
    }

    private Path pathOf(int partition) {
        return folder.resolve(Integer.toString(partition));
    }

    public void add(SettlementFile.Row row) {
        inFile.set(HashRange.of(row.id(), FILTER_BITS));
        item.clear().choice(Item.ROW).number(row.line()).text(row.id()).text(row.type());
        append(row.id(), item.text(row.reference()).text(row.currency()).number(row.net()));
    }

    /** For a row that its feed dates in the period. Call it after the file's last row, and before any posting. */
    public void addDue(FeedRow row) {
        inFile.set(HashRange.of(row.operation(), FILTER_BITS));
        append(
                row.operation(),
                item.clear().choice(Item.DUE_ROW).text(row.operation()).text(row.owner()));
    }

    /** Call it after the last row. */
    public void add(ClearingPosting posting) {
        item.clear()
                .choice(Item.POSTING)
                .text(posting.operation())
                .text(posting.owner())
                .text(posting.type())
                .text(posting.currency());
        append(posting.operation(), item.number(posting.net()).flag(posting.due()));
    }

    /** For a posting that isn't due. Call it after the last row, and before the postings that are. */
    public void addIfInFile(ClearingPosting posting) {
        if (mayBeInFile(posting.operation())) {
            add(posting);
        }
    }

    /** Whether the file may have it, or ought to. */
    public boolean mayBeInFile(String operation) {
        return inFile.get(HashRange.of(operation, FILTER_BITS));
    }

    private void append(String operation, Encoder encoded) {
        DataOutputStream out = partitions.get(HashRange.of(operation, partitions.size()));
        try {
            out.writeInt(encoded.size());
            out.write(encoded.toBytes());
        } catch (IOException failure) {
            throw new UncheckedIOException("can't write to " + folder + ": " + failure.getMessage(), failure);
        }
    }

    /** @param progress gets the percentage that is done */
    public void drainInto(FileCheck check, RowBreaks breaks, IntConsumer progress) throws IOException {
        for (int each = 0; each < partitions.size(); each++) {
            partitions.get(each).writeInt(END);
            partitions.get(each).close();
            try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(pathOf(each))))) {
                for (int size = in.readInt(); size != END; size = in.readInt()) {
                    load(new Decoder(in.readNBytes(size)), check, breaks);
                }
            }
            check.forgetThoseThatAgree();
            progress.accept(100 * (each + 1) / partitions.size());
        }
        breaks.releaseInto(check);
    }

    private static void load(Decoder in, FileCheck check, RowBreaks breaks) {
        switch (in.choice(List.of(Item.values()))) {
            case ROW -> {
                var row = new SettlementFile.Row(in.number(), in.text(), in.text(), in.text(), in.text(), in.number());
                if (!breaks.holds(row)) {
                    check.addRow(row);
                }
            }
            case DUE_ROW -> {
                var row = new FeedRow(in.text(), in.text());
                if (!breaks.holds(row)) {
                    check.addDue(row);
                }
            }
            case POSTING -> {
                var posting = new ClearingPosting(in.text(), in.text(), in.text(), in.text(), in.number(), in.flag());
                if (!breaks.holds(posting)) {
                    check.addPosting(posting);
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (int each = 0; each < partitions.size(); each++) {
            partitions.get(each).close();
            Files.delete(pathOf(each));
        }
        Files.delete(folder);
    }
}
