package pay.tessaly.engine.connector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.TimeSeries;
import pay.tessaly.money.saga.Verdict;

/**
 * Numbers a provider's transactions in the order in which the cluster has learnt of them, and so makes a settlement feed of them. The
 * provider's own list can't be one, since a transaction that shows up late would shift every row after it.
 *
 * <p>Every checkout shard has this part, and only the first uses it. See {@link LogShard}.
 */
public final class TransactionLog implements Part {
    /** The first reader finds nearly all transactions. Each of the others goes over the same times again, later, for those that were late. */
    private static final int READERS = 9;

    private static final int READERS_BELOW_V0_8 = 5;

    private static final int RANKED_ROWS = 500;

    record Dated(long createdS, Transaction.Row row) implements Encodable {
        @Override
        public void write(Encoder out) {
            row.write(out.number(createdS));
        }

        static Dated read(Decoder in) {
            return new Dated(in.number(), Transaction.Row.read(in));
        }
    }

    /**
     * @param account empty until the log has begun
     * @param wholeUntilS the provider listed nothing else from before this time
     */
    record Rows(String account, long wholeUntilS, List<Dated> rows) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.text(account).number(wholeUntilS).list(rows, Dated::write);
        }

        static Rows read(Decoder in) {
            return new Rows(in.text(), in.number(), in.list(Dated::read));
        }
    }

    private final ShardHistory history;

    /** A page's time is the number of its last row, so that the search by time finds a row. */
    private final TimeSeries pages;

    private final long[] readUntilS = new long[READERS];
    private int readers = READERS_BELOW_V0_8;
    private String account = "";
    private long sinceS;

    /** The rows of a sandbox's earlier accounts. */
    private long dropped;

    public TransactionLog(ShardHistory history) {
        this.history = history;
        pages = new TimeSeries(history, Stored.TRANSACTION_PAGE, "!txns:");
    }

    String account() {
        return account;
    }

    int readers() {
        return readers;
    }

    long readUntilS(int reader) {
        return readUntilS[reader];
    }

    long sinceS() {
        return sinceS;
    }

    /**
     * The date that has this rank among the last rows', or the log's start if it has fewer rows. A late row's may be a day older than its neighbours'.
     *
     * @param rank 1 for the latest
     */
    long createdS(int rank) {
        long afterSeq = Math.max(0, pages.lastMs() - dropped - RANKED_ROWS);
        return read(new LogMessage.Read(afterSeq, RANKED_ROWS)).rows().stream()
                .map(Dated::createdS)
                .sorted(Comparator.reverseOrder())
                .skip(rank - 1L)
                .findFirst()
                .orElse(sinceS);
    }

    boolean has(Transaction transaction) {
        return history.find(keyOf(transaction)) != null;
    }

    private String keyOf(Transaction transaction) {
        return "!txn:" + dropped + ':' + transaction.id();
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        return switch (LogMessage.read(command)) {
            case LogMessage.Begin begin -> begin(begin);
            case LogMessage.Append append -> append(append);
            case LogMessage.Rewind(int reader, long toS) -> {
                readUntilS[reader] = Math.min(readUntilS[reader], toS);
                yield Verdict.OK;
            }
            case LogMessage.Read _, LogMessage.Hint _, LogMessage.Recheck _ ->
                throw new MalformedException("a query is no command");
        };
    }

    private Reply begin(LogMessage.Begin asked) {
        if (account.isEmpty() || (asked.replaces() && !account.equals(asked.account()))) {
            account = asked.account();
            sinceS = asked.sinceS();
            dropped = pages.lastMs();
            Arrays.fill(readUntilS, sinceS);
            add(asked.opening());
        }
        String bound = account;
        return Reply.of(out -> out.text(bound));
    }

    private Reply append(LogMessage.Append asked) {
        if (!asked.account().equals(account)) {
            return Verdict.OK;
        }
        add(asked.found());
        // After a gap, the log would claim to be whole without the transactions in that gap.
        if (asked.fromS() <= readUntilS[asked.reader()]) {
            readUntilS[asked.reader()] = Math.max(readUntilS[asked.reader()], asked.toS());
        }
        return Verdict.OK;
    }

    private void add(List<Transaction> found) {
        List<Dated> rows = new ArrayList<>();
        for (Transaction each : found) {
            if (!has(each)) {
                history.append(Stored.TRANSACTION_SEEN, keyOf(each), out -> out.number(each.createdS()));
                each.rows().forEach(row -> rows.add(new Dated(each.createdS(), row)));
            }
        }
        if (!rows.isEmpty()) {
            pages.append(pages.lastMs() + rows.size(), out -> out.list(rows, Dated::write));
        }
    }

    Rows read(LogMessage.Read asked) {
        long after = dropped + Math.min(asked.afterSeq(), pages.lastMs());
        List<Dated> rows = new ArrayList<>();
        for (long number = pages.firstFrom(after + 1); number < pages.size() && rows.size() < asked.limit(); number++) {
            TimeSeries.Point page = pages.get(number);
            List<Dated> all = page.record().value().list(Dated::read);
            int first = (int) Math.max(0, after - (page.atMs() - all.size()));
            rows.addAll(all.subList(first, Math.min(all.size(), first + asked.limit() - rows.size())));
        }
        return new Rows(account, readUntilS[0], rows);
    }

    @Override
    public void upgrade(FeatureLevel level) {
        if (level.atLeast(FeatureLevel.V0_8)) {
            Arrays.fill(readUntilS, readers, READERS, readUntilS[readers - 1]);
            readers = READERS;
        }
    }

    @Override
    public PartTag tag() {
        return PartTag.TRANSACTIONS;
    }

    @Override
    public Splitting splitting() {
        return Splitting.STAYS_WITH_PARENT;
    }

    @Override
    public void write(Encoder out) {
        pages.write(out.text(account).number(sinceS).number(dropped));
        LongStream.of(readUntilS).limit(readers).forEach(out::number);
    }

    @Override
    public void load(Decoder section) {
        account = section.text();
        sinceS = section.number();
        dropped = section.number();
        pages.load(section);
        Arrays.setAll(readUntilS, reader -> reader < readers ? section.number() : 0);
    }
}
