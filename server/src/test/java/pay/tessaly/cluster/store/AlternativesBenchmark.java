package pay.tessaly.cluster.store;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.PackedMap;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.ledger.Entry;
import pay.tessaly.money.ledger.EntryKind;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.ledger.Split;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/**
 * One replica's cost under two designs that the product doesn't use: followers that store a leader's results, and a
 * journal in RocksDB. The arguments are an empty folder and one of commands, results, file and rocksdb.
 */
final class AlternativesBenchmark implements Effects {
    private static final int ROUNDS = 8;
    private static final int WARM_UP_ROUNDS = 3;
    private static final int CHECKOUTS_PER_ROUND = 200_000;
    private static final int IN_EACH_PHASE = 1500;
    private static final int PUT = 0;
    private static final int FINISH = 1;
    private static final int QUEUE = 2;
    private static final int DROP = 3;

    private record Timed(byte[] bytes, long atMs) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final ArrayDeque<GatewayCall> authorizations = new ArrayDeque<>();
    private final ArrayDeque<GatewayCall> captures = new ArrayDeque<>();
    private final List<Timed> commands = new ArrayList<>();
    private final List<byte[]> results = new ArrayList<>();
    private long sold;
    private long posted;

    public static void main(String[] arguments) throws RocksDBException {
        Path folder = Path.of(arguments[0]);
        AlternativesBenchmark benchmark = new AlternativesBenchmark();
        switch (arguments[1]) {
            case "commands", "results" -> benchmark.follow(folder, arguments[1].equals("results"));
            default -> benchmark.post(arguments[1].equals("file") ? new InFile(folder) : new InRocks(folder));
        }
        System.exit(0);
    }

    private void follow(Path folder, boolean storesResults) {
        InFile leaders = new InFile(folder.resolve("leader"));
        InFile own = new InFile(folder.resolve("follower"));
        Orchestrator leader = new Orchestrator(leaders.archive(), 1);
        Orchestrator follower = new Orchestrator(own.archive(), 1);
        PackedMap open = new PackedMap();
        ArrayDeque<byte[]> outbox = new ArrayDeque<>();
        long cpuNs = 0;
        long logBytes = 0;
        for (int round = 0; round < ROUNDS; round++) {
            commands.clear();
            results.clear();
            IntStream.range(0, CHECKOUTS_PER_ROUND).forEach(_ -> sellOne(leader));
            leaders.checkpoint();
            long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            if (storesResults) {
                results.forEach(result -> store(new Decoder(result), open, outbox, own.archive()));
            } else {
                commands.forEach(each -> follower.apply(new Decoder(each.bytes), each.atMs, Effects.NONE));
            }
            own.checkpoint();
            if (round >= WARM_UP_ROUNDS) {
                cpuNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
                logBytes += (storesResults
                                ? results.stream()
                                : commands.stream().map(Timed::bytes))
                        .mapToLong(bytes -> bytes.length)
                        .sum();
            }
        }
        long timed = (long) (ROUNDS - WARM_UP_ROUNDS) * CHECKOUTS_PER_ROUND;
        System.out.printf(
                "a checkout: %d ns on a follower, %d bytes of log; same history: %b%n",
                cpuNs / timed,
                logBytes / timed,
                own.archive().end() == leaders.archive().end());
    }

    private static void store(Decoder result, PackedMap open, ArrayDeque<byte[]> outbox, Archive archive) {
        switch (result.count()) {
            case PUT -> open.put(result.text(), result.number(), result::copyRest);
            case FINISH -> {
                String key = result.text();
                open.remove(key);
                archive.append(Stored.CHECKOUT, key, result::copyRest);
            }
            case QUEUE -> outbox.add(result.rest());
            default -> IntStream.range(0, result.count()).forEach(_ -> outbox.remove());
        }
    }

    private void sellOne(Orchestrator leader) {
        List<Order.Leg> legs = IntStream.range(0, 4)
                .mapToObj(leg -> new Order.Leg("s-" + leg + random.nextInt(100_000), new Split(2599, 260, 193)))
                .toList();
        Order order = new Order("u-10930012", "USD", "tok_u10930012", 900, false, legs);
        lead(leader, new CheckoutCommand.Submit("order-" + sold++, order, true));
        if (authorizations.size() > IN_EACH_PHASE) {
            lead(leader, Command.settle(success(authorizations.remove())));
        }
        if (captures.size() > 4 * IN_EACH_PHASE) {
            List<Outcome> done = IntStream.range(0, 4)
                    .mapToObj(_ -> success(captures.remove()))
                    .toList();
            lead(leader, new CheckoutCommand.Captured(done.getFirst().ref().owner(), done));
            for (Entry entry : leader.outbox().next(0, 0, posted, posted, 4).entries()) {
                Encodable queued = out -> entry.write(out.number(QUEUE));
                results.add(queued.toBytes());
            }
            posted += 4;
            results.add(new Encoder().number(DROP).number(4).toBytes());
            lead(leader, new CheckoutCommand.Posted(0, posted));
        }
    }

    private Outcome success(GatewayCall call) {
        return new Outcome(call.ref(), Outcome.Result.SUCCEEDED, operationId());
    }

    private String operationId() {
        return "op_" + Long.toHexString(random.nextLong() | Long.MIN_VALUE);
    }

    private void lead(Orchestrator leader, Encodable command) {
        Timed timed = new Timed(command.toBytes(), 1_800_000_000_000L + sold / 3);
        commands.add(timed);
        leader.apply(new Decoder(timed.bytes), timed.atMs, this);
    }

    @Override
    public void opened(GatewayCall call) {
        (call.ref().kind() == OperationRef.Kind.CAPTURE ? captures : authorizations).add(call);
    }

    @Override
    public void changed(Saga saga) {
        Encoder out = new Encoder().number(saga.isFinal() ? FINISH : PUT).text(saga.key());
        ((Checkout) saga).write(saga.isFinal() ? out : out.number(saga.dueMs()));
        results.add(out.toBytes());
    }

    private interface Store {
        Archive archive();

        void checkpoint();
    }

    /** The whole process is timed, since RocksDB works on threads of its own. */
    private void post(Store store) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        Ledger ledger = new Ledger(store.archive());
        long cpuNs = 0;
        for (int round = 0; round < ROUNDS; round++) {
            List<byte[]> batches =
                    IntStream.range(0, 5000).mapToObj(_ -> batch()).toList();
            long startNs = system.getProcessCpuTime();
            batches.forEach(batch -> ledger.apply(new Decoder(batch), 1_800_000_000_000L, Effects.NONE));
            store.checkpoint();
            cpuNs += round < WARM_UP_ROUNDS ? 0 : system.getProcessCpuTime() - startNs;
        }
        long startNs = system.getProcessCpuTime();
        long[] read = {0};
        store.archive().scan(0, _ -> ++read[0] > 0);
        System.out.printf(
                "an entry: %d ns to post, %d ns to export%n",
                cpuNs / (ROUNDS - WARM_UP_ROUNDS) / 1_000_000, (system.getProcessCpuTime() - startNs) / read[0]);
    }

    private byte[] batch() {
        List<Entry> entries = IntStream.range(0, 200)
                .mapToObj(i -> new Entry(
                        EntryKind.SALE,
                        "s-" + (int) (Math.pow(random.nextDouble(), 5) * 200_000),
                        "USD",
                        new Split(2599, 260, 193),
                        "order-" + (posted + i) / 4,
                        "",
                        operationId()))
                .toList();
        posted += entries.size();
        return new LedgerCommand.Post(0, posted - entries.size(), entries).toBytes();
    }

    private static final class InFile implements Store {
        private final HistoryFile file;
        private final History history;

        InFile(Path folder) {
            file = new HistoryFile(new FileDisk(folder), "shard", HistoryFile.START);
            history = new History(file, new Jobs(Runnable::run, Runnable::run, _ -> {}), HistoryFile.START);
        }

        @Override
        public Archive archive() {
            return history;
        }

        @Override
        public void checkpoint() {
            history.flush();
            history.startIndexing();
            file.file.sync();
            file.indexUpTo(history.end());
            history.finishIndexing();
        }
    }

    /** Each record under its number, written in batches with no log of RocksDB's own. */
    private static final class InRocks implements Store, Archive {
        private final RocksDB db;
        private final WriteOptions unlogged;
        private final WriteBatch batch;
        private final Encoder record = new Encoder();
        private long end = 1;

        InRocks(Path folder) throws RocksDBException {
            RocksDB.loadLibrary();
            unlogged = new WriteOptions().setDisableWAL(true);
            batch = new WriteBatch();
            db = RocksDB.open(
                    new Options()
                            .setCreateIfMissing(true)
                            .setWriteBufferSize(8 << 20)
                            .setCompactionStyle(CompactionStyle.UNIVERSAL)
                            .setLevel0FileNumCompactionTrigger(6)
                            .setCompressionType(CompressionType.NO_COMPRESSION),
                    folder.toString());
        }

        private static byte[] keyOf(long position) {
            return ByteBuffer.allocate(Long.BYTES).putLong(position).array();
        }

        private void write() throws RocksDBException {
            db.write(unlogged, batch);
            batch.clear();
        }

        @Override
        public long append(int kind, String key, Encodable value) {
            value.write(record.clear().number(kind).text(key));
            try {
                batch.put(keyOf(end), record.toBytes());
                if (!key.isEmpty()) {
                    batch.put(key.getBytes(StandardCharsets.UTF_8), keyOf(end));
                }
                if (end % 2000 == 0) {
                    write();
                }
            } catch (RocksDBException failure) {
                throw new IllegalStateException(failure);
            }
            return end++;
        }

        @Override
        public @Nullable Item find(String key) {
            throw new UnsupportedOperationException("posting a sale looks nothing up");
        }

        @Override
        public Item read(long position) {
            throw new UnsupportedOperationException("posting a sale reads nothing");
        }

        @Override
        public boolean scan(long from, Predicate<Item> visitor) {
            try (RocksIterator each = db.newIterator()) {
                each.seek(keyOf(from));
                for (long at = 1; each.isValid() && Arrays.equals(each.key(), keyOf(at)); each.next(), at++) {
                    Decoder in = new Decoder(each.value());
                    if (!visitor.test(new Item(at, at + 1, in.count(), in.text(), in))) {
                        break;
                    }
                }
            }
            return true;
        }

        @Override
        public long end() {
            return end;
        }

        @Override
        public Archive archive() {
            return this;
        }

        @Override
        public void checkpoint() {
            try (FlushOptions options = new FlushOptions()) {
                write();
                db.flush(options);
            } catch (RocksDBException failure) {
                throw new IllegalStateException(failure);
            }
        }
    }
}
