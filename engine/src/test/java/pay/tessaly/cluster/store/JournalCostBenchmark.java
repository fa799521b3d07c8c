package pay.tessaly.cluster.store;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.reconcile.ReconciledSagas;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.Span;

/**
 * Prints what a sale's entry costs one replica, on a real history file and index, with no Raft or network. The
 * arguments are an empty folder and the millions of entries. A third, such as V0_7, is a feature level at which
 * every sale is deferred and released. It is in this package to reach the history.
 */
final class JournalCostBenchmark {
    private static final int SELLERS = 200_000;
    private static final int BATCH_ENTRIES = 200;
    private static final int BATCH_MS = 10;
    private static final int DEFERRED_MS = 15_000;
    private static final int ROUND_ENTRIES = 1_000_000;
    private static final int WARM_UP_ROUNDS = 3;
    private static final int PAGES = 2000;
    private static final long START_MS = 1_800_000_000_000L;

    private final SplittableRandom random = new SplittableRandom(1);
    private final @Nullable FeatureLevel deferring;
    private long entries;
    private long nowMs = START_MS;

    private JournalCostBenchmark(@Nullable FeatureLevel deferring) {
        this.deferring = deferring;
    }

    public static void main(String[] arguments) throws IOException {
        new JournalCostBenchmark(arguments.length > 2 ? FeatureLevel.valueOf(arguments[2]) : null)
                .run(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        System.exit(0);
    }

    private void run(Path folder, int rounds) throws IOException {
        var checksums = new HistoryChecksums(1, new HistoryChecksums.Plain(0, 0));
        HistoryFile file = new HistoryFile(new FileDisk(folder), "shard", checksums, new DamageCounts());
        file.prepare(HistoryFile.START);
        History history = new History(file, new Jobs(Runnable::run, Runnable::run, _ -> {}), HistoryFile.START);
        Ledger ledger = ReconciledSagas.ofLedger(1, history, Balances.IN_MEMORY).sagas();
        if (deferring != null) {
            ledger.upgrade(deferring);
        }
        byte[] releaseDue = new LedgerCommand.ReleaseDue(2 * BATCH_ENTRIES).toBytes();
        long postNs = 0;
        long indexNs = 0;
        for (int round = 0; round < rounds; round++) {
            List<byte[]> commands = Stream.generate(this::batch)
                    .limit(ROUND_ENTRIES / BATCH_ENTRIES)
                    .toList();
            long start = threadNs();
            commands.forEach(command -> {
                ledger.apply(new Decoder(command), nowMs, Effects.NONE);
                if (deferring != null) {
                    ledger.apply(new Decoder(releaseDue), nowMs, Effects.NONE);
                }
                nowMs += BATCH_MS;
            });
            long posted = threadNs();
            history.flush();
            history.startIndexing().run();
            if (round >= WARM_UP_ROUNDS) {
                postNs += posted - start;
                indexNs += threadNs() - posted;
            }
        }
        double timed = (double) (rounds - WARM_UP_ROUNDS) * ROUND_ENTRIES;
        System.out.printf(
                "an entry: %.0f ns to post, %.0f ns to index, %.1f bytes of history, %.1f of index; image %,d bytes%n",
                postNs / timed,
                indexNs / timed,
                history.end() / (double) entries,
                bytesIn(folder.resolve("shard/index")) / (double) entries,
                ledger.toBytes().length);
        timePages(ledger);
    }

    /** Pages of 100 entries of the busiest seller, from random times. */
    private void timePages(Ledger ledger) {
        long start = 0;
        for (int page = -PAGES; page < PAGES; page++) {
            start = page == 0 ? threadNs() : start;
            Span times = new Span(random.nextLong(START_MS, nowMs), Long.MAX_VALUE);
            new LedgerQuery.StatementPage("s-0", "USD", times, Span.UNSET, Span.UNSET, 100, false).answer(ledger);
        }
        System.out.printf("a page: %d us%n", (threadNs() - start) / PAGES / 1000);
    }

    /** The fifth power of a uniform number is close to Zipf's law with an exponent of 0.8. */
    private byte[] batch() {
        List<Entry> batch = new ArrayList<>();
        for (int i = 0; i < BATCH_ENTRIES; i++) {
            String seller = "s-" + (int) (Math.pow(random.nextDouble(), 5) * SELLERS);
            long amount = random.nextLong(500, 8000);
            long placedAtMs = START_MS + entries / BATCH_ENTRIES * BATCH_MS - random.nextInt(500, 2000);
            Entry sale = new Entry(
                    EntryKind.SALE,
                    seller,
                    random.nextInt(10) == 0 ? "EUR" : "USD",
                    new Split(amount, amount / 10, amount / 14),
                    deferring == null
                            ? "c-" + (1_000_000_000 + entries / 4)
                            : new UUID(random.nextLong(), random.nextLong()).toString(),
                    "",
                    "op_" + Long.toHexString(random.nextLong() | Long.MIN_VALUE),
                    deferring == null ? null : new Deferral(placedAtMs + DEFERRED_MS));
            batch.add(deferring != null && deferring.atLeast(FeatureLevel.V0_7) ? sale.placedAt(placedAtMs) : sale);
            entries++;
        }
        return new LedgerCommand.Post(0, entries - BATCH_ENTRIES, batch).toBytes();
    }

    private static long threadNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long bytesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.mapToLong(each -> each.toFile().length()).sum();
        }
    }
}
