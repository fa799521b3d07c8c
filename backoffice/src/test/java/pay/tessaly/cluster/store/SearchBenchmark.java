package pay.tessaly.cluster.store;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import pay.tessaly.backoffice.search.IndexedShard;
import pay.tessaly.backoffice.search.SearchQuery;
import pay.tessaly.backoffice.search.Term;
import pay.tessaly.base.Invariant;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.io.FileDisk;

/**
 * Fills one checkout shard, on a real history file and index with no Raft or network, and prints what the search index
 * costs and how long searches take. The arguments are an empty folder and the millions of checkouts. It is in this package
 * to reach the history.
 */
final class SearchBenchmark {
    private static final int ROUND_CHECKOUTS = 100_000;
    private static final int SEARCHES = 500;
    private static final int SHOPPERS = 4_000_000;
    private static final int GUEST_EVERY = 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private final History history;
    private final IndexedShard shard;
    private int checkouts;

    private SearchBenchmark(Path folder) throws IOException {
        var checksums = new HistoryChecksums(1, new HistoryChecksums.Plain(0, 0));
        HistoryFile file = new HistoryFile(new FileDisk(folder), "shard", checksums, new DamageCounts());
        file.prepare(HistoryFile.START);
        history = new History(file, new Jobs(Runnable::run, Runnable::run, _ -> {}), HistoryFile.START);
        shard = new IndexedShard(history, NodeConfig.LOG_SEGMENT_BYTES);
    }

    public static void main(String[] arguments) throws IOException {
        SearchBenchmark benchmark = new SearchBenchmark(Path.of(arguments[0]));
        benchmark.fill(Integer.parseInt(arguments[1]) * 1_000_000);
        benchmark.search(SEARCHES);
        System.out.println("Press enter to time one search of each kind again, as after emptying the page cache.");
        while (System.in.read() == '\n') {
            benchmark.search(1);
        }
        System.exit(0);
    }

    private static String id(int number) {
        return "order-" + (10_000_000_000_000L + number);
    }

    private void fill(int count) {
        long indexNs = 0;
        long indexBytes = 0;
        while (checkouts < count) {
            for (int left = ROUND_CHECKOUTS; left > 0; left--, checkouts++) {
                shard.sell(id(checkouts), checkouts % GUEST_EVERY == 0 ? "guest" : "u-" + random.nextInt(SHOPPERS));
            }
            history.flush();
            history.startIndexing().run();
            indexNs -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            indexBytes -= history.end();
            shard.index();
            indexNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            indexBytes += history.end();
        }
        System.out.printf(
                "%,d checkouts, %,d MB of history, %d runs; a checkout costs the index %d ns and %.1f bytes%n",
                checkouts, history.end() >> 20, shard.runs(), indexNs / count, indexBytes / (double) count);
    }

    private void search(int times) {
        time("by operation", times, () -> {
            String id = id(random.nextInt(checkouts));
            var found = shard.find(new Term(Term.Field.OPERATION, IndexedShard.operation(id, 2)), 50);
            Invariant.check(found.contains(id), "a search finds its checkout");
            return found.size();
        });
        time(
                "by shopper",
                times,
                () -> shard.find(new Term(Term.Field.SHOPPER, "u-" + random.nextInt(SHOPPERS)), 50)
                        .size());
        time(
                "a page of a shopper who has one checkout in 100",
                times,
                () -> shard.ask(new Term(Term.Field.SHOPPER, "guest"), SearchQuery.FROM_THE_TOP, 50)
                        .hits()
                        .size());
    }

    private static void time(String name, int times, IntSupplier search) {
        double[] ms = new double[times];
        long found = 0;
        for (int each = 0; each < times; each++) {
            long start = System.nanoTime();
            found += search.getAsInt();
            ms[each] = (System.nanoTime() - start) / 1e6;
        }
        Arrays.sort(ms);
        System.out.printf(
                "%s: p50 %.1f ms, p99 %.1f, most %.1f; %.1f found%n",
                name, ms[times / 2], ms[times * 99 / 100], ms[times - 1], found / (double) times);
    }
}
