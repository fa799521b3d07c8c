package pay.tessaly.simulation;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import pay.tessaly.simulation.suite.Suite;
import pay.tessaly.simulation.suite.Suites;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a range of seeds on all cores. */
@Command(
        name = "simulate.sh",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Run seeded simulations of a whole cluster.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int PROGRESS_EVERY_SEEDS = 1000;

    @Parameters(arity = "0..1", defaultValue = "faults", paramLabel = "SUITE", description = "The kind of run.")
    private String suiteName;

    @Option(names = "--first-seed", defaultValue = "1", description = "Where the range of seeds starts.")
    private long firstSeed;

    @Option(names = "--seeds", defaultValue = "1000", description = "How many seeds to run.")
    private long seeds;

    @Option(
            names = "--max-failures",
            defaultValue = "1",
            description = "Start no more seeds after this many have failed.")
    private int maxFailures;

    @Option(names = "--trace", description = "Print every fault, call, answer and log line.")
    private boolean trace;

    private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
    private final NavigableSet<Long> failures = new ConcurrentSkipListSet<>();
    private final AtomicLong finished = new AtomicLong();
    private final AtomicLong started = new AtomicLong();
    private final AtomicLong fingerprint = new AtomicLong();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        Suite suite;
        try {
            suite = Suites.named(suiteName);
        } catch (IllegalArgumentException unknown) {
            System.err.println(unknown.getMessage());
            return 2;
        }
        long startNs = System.nanoTime();
        List<Thread> threads = IntStream.range(
                        0, trace ? 1 : Runtime.getRuntime().availableProcessors())
                .mapToObj(_ -> Thread.ofPlatform().start(() -> work(suite)))
                .toList();
        for (Thread thread : threads) {
            thread.join();
        }
        long ran = finished.get();
        counts.forEach((what, count) -> System.out.printf("%,14d  %s%n", count, what));
        System.out.printf(
                "%,d of %,d seeds failed, in %,d s and %,d ms of CPU a seed. Fingerprint %016x.%n",
                failures.size(),
                ran,
                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs),
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / Math.max(1, ran),
                fingerprint.get());
        failures.stream().findFirst().ifPresent(seed -> System.out.println("First failing seed: " + seed));
        return failures.isEmpty() && ran == seeds ? 0 : 1;
    }

    private void work(Suite suite) {
        while (failures.size() < maxFailures) {
            long number = started.getAndIncrement();
            if (number >= seeds) {
                return;
            }
            long seed = firstSeed + number;
            try {
                play(suite, seed);
            } catch (RuntimeException | Error crash) {
                // Such as a missing class or a full heap. The seed has shown nothing, so it must not pass.
                failures.add(seed);
                System.out.println("Seed " + seed + " could not be run:");
                crash.printStackTrace(System.out);
            }
            long done = finished.incrementAndGet();
            if (done % PROGRESS_EVERY_SEEDS == 0) {
                System.out.printf("%,d seeds run, %d failed%n", done, failures.size());
            }
        }
    }

    private void play(Suite suite, long seed) {
        Suite.Result result = suite.run(seed, trace ? System.out::println : null);
        result.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
        fingerprint.addAndGet(result.fingerprint());
        if (result.violation() != null) {
            failures.add(seed);
            System.out.println(result.describeFailure());
            if (trace && result.violation().getCause() != null) {
                result.violation().getCause().printStackTrace(System.out);
            }
        }
    }
}
