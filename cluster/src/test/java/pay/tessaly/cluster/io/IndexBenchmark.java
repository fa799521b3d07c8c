package pay.tessaly.cluster.io;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import pay.tessaly.base.Invariant;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.KeyPositions;

/**
 * Fills one node's indexes as a long sale would, and prints its memory and the cost of looking for a new id. Arguments:
 * an empty folder, millions of keys, and {@code counted} or {@code random} ids. Give it a small heap that is touched at
 * the start, so that all growth is native.
 */
final class IndexBenchmark {
    private static final int SHARDS = 12;
    private static final int KEYS_A_CHECKPOINT = 20_833;
    private static final int ROUNDS_A_MILLION = 4;
    private static final int LOOK_UP_EVERY = 4;
    private static final int REPORTS = 8;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final SplittableRandom RANDOM = new SplittableRandom(1);

    private IndexBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        FileDisk disk = new FileDisk(Path.of(arguments[0]));
        int rounds = Integer.parseInt(arguments[1]) * ROUNDS_A_MILLION;
        boolean counted = arguments[2].equals("counted");
        List<Disk.Index> indexes = new ArrayList<>();
        while (indexes.size() < SHARDS) {
            indexes.add(disk.openIndex("index" + indexes.size()));
        }
        long keys = 0;
        long lookUps = 0;
        long lookUpNs = 0;
        for (int round = 1; round <= rounds; round++) {
            for (Disk.Index index : indexes) {
                Map<String, Long> positions = new HashMap<>();
                while (positions.size() < KEYS_A_CHECKPOINT) {
                    keys++;
                    positions.put(counted ? "0abcdef00" + Long.toString(keys, 36) : randomId(), keys * 400);
                }
                List<String> sample = positions.keySet().stream()
                        .filter(_ -> RANDOM.nextInt(LOOK_UP_EVERY) == 0)
                        .toList();
                long startNs = THREADS.getCurrentThreadCpuTime();
                sample.forEach(key -> Invariant.check(index.find(key) == Disk.Index.MISSING, "an id is new"));
                lookUpNs += THREADS.getCurrentThreadCpuTime() - startNs;
                lookUps += sample.size();
                index.add(KeyPositions.of(positions), keys);
            }
            if (round % (rounds / REPORTS) == 0) {
                System.out.printf(
                        "%4d million keys: %4d MiB resident, %.2f us a look-up%n",
                        round / ROUNDS_A_MILLION, residentKiB() >> 10, lookUpNs / 1000.0 / lookUps);
                lookUps = 0;
                lookUpNs = 0;
            }
        }
        indexes.forEach(Disk.Index::close);
    }

    private static String randomId() {
        return new UUID(RANDOM.nextLong(), RANDOM.nextLong()).toString();
    }

    private static long residentKiB() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmRSS"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
