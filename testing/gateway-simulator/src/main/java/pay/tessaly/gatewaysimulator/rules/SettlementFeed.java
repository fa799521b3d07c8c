package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.FeedBreak;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;

/** The rows of the settlement feed, and the breaks planted in them. A row that has been read never changes. */
final class SettlementFeed {
    private static final String HEADER = "seq,id,type,reference,parent,currency,amount,created_at\n";
    /** Rows are kept in pages, so that growing never copies millions of them. */
    private static final int PAGE_ROWS = 1 << 16;

    private final OperationLog log;
    private final OperationIds ids;
    /** The handles of the rows' operations. That of a failure's row is negated. */
    private final List<IntArrayList> pages = new ArrayList<>();

    private final Long2ObjectOpenHashMap<FeedBreak.Kind> misprints = new Long2ObjectOpenHashMap<>();
    private final ArrayDeque<FeedBreak.Kind> waiting = new ArrayDeque<>();
    private final List<FeedBreak> planted = new ArrayList<>();
    private long size;

    /** Rows before this are forgotten. */
    private long firstRow;

    /** The very first row as it was served, once it is forgotten. A reader knows the feed by it. */
    private String firstPage = "";
    /** Rows before this have been read or hold a break. */
    private long fixedRows;

    /** @param handle negated for a failure's row */
    record Row(long seq, int handle, FeedBreak.@Nullable Kind misprint) {
        String currencyOf(Operation operation) {
            if (misprint != FeedBreak.Kind.WRONG_CURRENCY) {
                return operation.currency();
            }
            return operation.currency().equals("EUR") ? "USD" : "EUR";
        }

        long amountOf(Operation operation) {
            return operation.amount() + (misprint == FeedBreak.Kind.WRONG_AMOUNT ? 1 : 0);
        }
    }

    SettlementFeed(OperationLog log, OperationIds ids) {
        this.log = log;
        this.ids = ids;
    }

    synchronized void add(Operation settled) {
        if (waiting.isEmpty() || !canBreak(settled)) {
            push(settled.handle());
            return;
        }
        FeedBreak.Kind kind = waiting.removeFirst();
        int broken = kind == FeedBreak.Kind.EXTRA ? phantomOf(settled).handle() : settled.handle();
        switch (kind) {
            case LEFT_OUT -> {}
            case EXTRA, DUPLICATE -> {
                push(settled.handle());
                push(broken);
            }
            case WRONG_AMOUNT, WRONG_CURRENCY -> {
                misprints.put(size, kind);
                push(broken);
            }
        }
        planted.add(new FeedBreak(kind, ids.id(broken)));
        fixedRows = size;
    }

    synchronized void addFailure(Operation failed) {
        push(-failed.handle());
        fixedRows = size;
    }

    /** Plants the breaks in the last rows if nobody has read them yet, and otherwise in the next rows to come. */
    synchronized FeedBreak.Report plant(List<FeedBreak.Kind> kinds) {
        waiting.addAll(kinds);
        var redone = new ArrayDeque<Operation>();
        for (int wanted = waiting.size(); wanted > 0 && size > fixedRows; ) {
            size--;
            IntArrayList page = pages.get((int) (size / PAGE_ROWS));
            redone.addFirst(log.get(page.removeInt(page.size() - 1)));
            wanted -= canBreak(redone.getFirst()) ? 1 : 0;
        }
        redone.forEach(this::add);
        return new FeedBreak.Report(List.copyOf(planted), List.copyOf(waiting));
    }

    synchronized long size() {
        return size;
    }

    /** What {@link #csv} gives, or null if some of those rows are forgotten. */
    byte @Nullable [] csvIfKept(long afterSeq, int limit) {
        synchronized (this) {
            if (afterSeq < firstRow) {
                return afterSeq == 0 && limit == 1 ? firstPage.getBytes(UTF_8) : null;
            }
        }
        return csv(afterSeq, limit);
    }

    /** The oldest page of the log that has the operation of a row which nobody has read. */
    synchronized int firstUnreadPage() {
        int page = Integer.MAX_VALUE;
        for (long row = fixedRows; row < size; row++) {
            page = Math.min(page, log.pageOf(Math.abs(handleAt(row))));
        }
        return page;
    }

    /** Forgets the rows up to the last whose operation is before this page of the log. */
    synchronized void forgetBefore(int logPage) {
        long first = firstRow;
        firstPage = first == 0 ? new String(csv(0, 1), UTF_8) : firstPage;
        for (long row = first; row < size; row++) {
            firstRow = log.pageOf(Math.abs(handleAt(row))) < logPage ? row + 1 : firstRow;
        }
        for (long page = first / PAGE_ROWS; page < firstRow / PAGE_ROWS; page++) {
            pages.set((int) page, new IntArrayList());
        }
    }

    /** The operation in a row, counting from 0, or null if it is forgotten or past the end. */
    synchronized @Nullable Operation operationAt(long row) {
        return row >= firstRow && row < size && log.keeps(Math.abs(handleAt(row)))
                ? log.get(Math.abs(handleAt(row)))
                : null;
    }

    byte[] csv(long afterSeq, int limit) {
        var csv = new StringBuilder(HEADER);
        for (Row row : read(afterSeq, limit)) {
            Operation operation = log.get(Math.abs(row.handle));
            csv.append(row.seq).append(',').append(ids.id(operation.handle()));
            csv.append(',').append(operation.type().label()).append(row.handle < 0 ? "_failure" : "");
            csv.append(',').append(quoted(operation.labels().reference()));
            csv.append(',').append(operation.parent() == 0 ? "" : ids.id(operation.parent()));
            csv.append(',').append(row.currencyOf(operation));
            csv.append(',').append(row.amountOf(operation));
            csv.append(',')
                    .append(Instant.ofEpochMilli(operation.createdUs() / 1000))
                    .append('\n');
        }
        return csv.toString().getBytes(UTF_8);
    }

    synchronized List<Row> read(long afterSeq, int limit) {
        List<Row> rows = new ArrayList<>();
        for (long row = Math.max(afterSeq, firstRow); row < size && rows.size() < limit; row++) {
            rows.add(new Row(row + 1, handleAt(row), misprints.get(row)));
            fixedRows = Math.max(fixedRows, row + 1);
        }
        return rows;
    }

    /** For what the gateway starts by itself, the feed may be a reader's only source, so no break could be noticed. */
    private static boolean canBreak(Operation settled) {
        return !settled.type().isStartedByGateway();
    }

    /** A capture that never happened, under a reference that no caller used. */
    private Operation phantomOf(Operation model) {
        var labels = new Labels("planted-" + (planted.size() + 1), "", new TreeMap<>());
        var order = new Order(OperationType.CAPTURE, model.amount(), model.currency(), "", "", labels);
        var draft = new Operation.Draft(order, labels.encode(), null, false, model.createdUs());
        return log.append(draft, Decline.NONE, OperationStatus.SUCCEEDED);
    }

    private int handleAt(long row) {
        return pages.get((int) (row / PAGE_ROWS)).getInt((int) (row % PAGE_ROWS));
    }

    private void push(int handle) {
        if (size / PAGE_ROWS == pages.size()) {
            pages.add(new IntArrayList());
        }
        pages.get((int) (size / PAGE_ROWS)).add(handle);
        size++;
    }

    private static String quoted(String text) {
        boolean plain =
                text.indexOf(',') < 0 && text.indexOf('"') < 0 && text.indexOf('\n') < 0 && text.indexOf('\r') < 0;
        return plain ? text : '"' + text.replace("\"", "\"\"") + '"';
    }

    /** The rows stay as they were read. Breaks that have yet to be planted are dropped. */
    synchronized void save(DataOutput out) throws IOException {
        if (firstRow > 0) {
            out.writeLong(-firstRow);
            out.writeUTF(firstPage);
        }
        out.writeLong(size);
        for (long row = firstRow; row < size; row++) {
            out.writeInt(handleAt(row));
            out.writeUTF(misprints.containsKey(row) ? misprints.get(row).name() : "");
        }
    }

    synchronized void load(DataInput in) throws IOException {
        long first = in.readLong();
        firstRow = Math.max(0, -first);
        firstPage = first < 0 ? in.readUTF() : "";
        fixedRows = first < 0 ? in.readLong() : first;
        while (pages.size() < firstRow / PAGE_ROWS) {
            pages.add(new IntArrayList());
            size += PAGE_ROWS;
        }
        while (size < firstRow) {
            push(0);
        }
        for (long row = firstRow; row < fixedRows; row++) {
            push(in.readInt());
            String misprint = in.readUTF();
            if (!misprint.isEmpty()) {
                misprints.put(row, FeedBreak.Kind.valueOf(misprint));
            }
        }
    }
}
