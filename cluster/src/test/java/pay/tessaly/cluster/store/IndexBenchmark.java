package pay.tessaly.cluster.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import pay.tessaly.base.Invariant;
import pay.tessaly.cluster.io.FileDisk;

/**
 * Fills one node's histories with tiny records under random ids, as a long sale would, and prints its memory and the CPU time of
 * all its threads for each id. Arguments: an empty folder, and millions of ids.
 */
final class IndexBenchmark {
    private static final int SHARDS = 4;
    private static final int KEYS_A_CHECKPOINT = 62_500;
    private static final int ROUNDS_A_MILLION = 4;
    private static final int OLD_LOOK_UPS = 100_000;
    private static final int REPORTS = 4;

    private IndexBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        FileDisk disk = new FileDisk(Path.of(arguments[0]));
        int rounds = Integer.parseInt(arguments[1]) * ROUNDS_A_MILLION;
        List<HistoryFile> files = new ArrayList<>();
        List<History> histories = new ArrayList<>();
        for (int shard = 0; shard < SHARDS; shard++) {
            var checksums = new HistoryChecksums(shard, HistoryChecksums.Plain.ALL);
            files.add(new HistoryFile(disk, "shard" + shard, checksums, new DamageCounts()));
            files.getLast().prepare(HistoryFile.START);
            histories.add(
                    new History(files.getLast(), new Jobs(Runnable::run, Runnable::run, _ -> {}), HistoryFile.START));
        }
        double findUs = 0;
        double addUs = 0;
        for (long round = 1; round <= rounds; round++) {
            long keys = round * KEYS_A_CHECKPOINT;
            List<String> ids = ids(LongStream.range(keys - KEYS_A_CHECKPOINT, keys));
            findUs += cpuUs(() -> histories.forEach(
                    history -> ids.forEach(id -> Invariant.check(history.find(id) == null, "an id is new"))));
            addUs += cpuUs(() -> {
                for (History history : histories) {
                    ids.forEach(id -> history.append(1, id, _ -> {}));
                    history.flush();
                    history.startIndexing().run();
                }
                files.forEach(file -> file.index().mergeAll());
            });
            if (round % (rounds / REPORTS) == 0) {
                List<String> old = ids(new SplittableRandom(round).longs(OLD_LOOK_UPS, 0, keys));
                double oldUs = cpuUs(() ->
                        old.forEach(id -> Invariant.check(histories.getFirst().find(id) != null, "an id is kept")));
                double count = (double) rounds / REPORTS * SHARDS * KEYS_A_CHECKPOINT;
                System.out.printf(
                        "%4d million ids: %.2f us to miss, %.2f to add, %.2f to find; %d MiB of its own and %d of files%n",
                        round / ROUNDS_A_MILLION,
                        findUs / count,
                        addUs / count,
                        oldUs / OLD_LOOK_UPS,
                        mib("RssAnon"),
                        mib("RssFile") + mib("RssShmem"));
                findUs = 0;
                addUs = 0;
            }
        }
        files.getFirst().dropIndex("for the benchmark");
        double rebuildUs =
                cpuUs(() -> files.getFirst().prepare(histories.getFirst().end()));
        System.out.printf("%.2f us an id to build the index again%n", rebuildUs / rounds / KEYS_A_CHECKPOINT);
        files.forEach(HistoryFile::close);
    }

    private static List<String> ids(LongStream numbers) {
        return numbers.mapToObj(SplittableRandom::new)
                .map(random -> new UUID(random.nextLong(), random.nextLong()).toString())
                .toList();
    }

    private static double cpuUs(Runnable work) {
        long beforeNs = cpuNs();
        work.run();
        return (cpuNs() - beforeNs) / 1000.0;
    }

    private static long cpuNs() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static long mib(String kind) throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(kind))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
                .sum();
    }
}
