package pay.tessaly.cli.bench;

import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.report.Figure;
import pay.tessaly.load.report.Report;

/**
 * What one checkout's path took in the measured window. The components are fields of the JSON report, and null where
 * there was nothing to measure.
 *
 * @param segmentsPerCheckout TCP segments of the whole network namespace, for each completed checkout
 * @param commitsPerCheckout log entries, each of which many checkouts may share
 * @param sequentialCommits the median added time, over the mean time of a commit with its wait. Work that overlaps
 *     counts once, and the hops between nodes count as parts of a commit
 * @param roundTrips the median added time, over the round trip that the run added
 */
record PathCosts(
        @Nullable Double segmentsPerCheckout,
        @Nullable Double commitsPerCheckout,
        @Nullable Double sequentialCommits,
        @Nullable Double roundTrips,
        List<Step> steps) {
    private static final String STEP = "tpay_checkout_step_duration_seconds";
    private static final String WAIT = "tpay_commit_wait_duration_seconds";
    private static final String COMMIT = "tpay_commit_duration_seconds";

    /** @param p99UnderMs the bound of the histogram's bucket */
    record Step(
            String name,
            long count,
            double meanMs,
            @Nullable Double p99UnderMs) {}

    static PathCosts measure(Scrape metrics, double segmentsPerS, Report report, Duration roundTrip) {
        double perS = report.figure(Figure.COMPLETED_PER_S);
        double seconds = report.figure(Figure.MEASURED_TO_S) - report.figure(Figure.MEASURED_FROM_S);
        double addedMs = report.figure(Figure.OVERHEAD_P50_MS);
        return new PathCosts(
                ifFinite(segmentsPerS / perS),
                ifFinite(metrics.total(COMMIT + "_count", "") / seconds / perS),
                ifFinite(addedMs / (metrics.meanMs(WAIT, "") + metrics.meanMs(COMMIT, ""))),
                ifFinite(addedMs / (double) roundTrip.toMillis()),
                Stream.of(
                                step(metrics, "admission", STEP, "step=\"admission\""),
                                step(metrics, "authorization", STEP, "step=\"authorization\""),
                                step(metrics, "capture", STEP, "step=\"capture\""),
                                step(metrics, "outbox", STEP, "step=\"outbox\""),
                                step(metrics, "gateway call", "tpay_gateway_call_duration_seconds", ""),
                                step(metrics, "wait for checkout commit", WAIT, "kind=\"orchestrator\""),
                                step(metrics, "checkout commit", COMMIT, "kind=\"orchestrator\""),
                                step(metrics, "post to the ledger", "tpay_ledger_post_duration_seconds", ""),
                                step(metrics, "wait for ledger commit", WAIT, "kind=\"ledger\""),
                                step(metrics, "ledger commit", COMMIT, "kind=\"ledger\""),
                                step(metrics, "fsync", "tpay_fsync_duration_seconds", ""))
                        .filter(step -> step.count > 0)
                        .toList());
    }

    private static Step step(Scrape metrics, String name, String histogram, String label) {
        return new Step(
                name,
                (long) metrics.total(histogram + "_count", label),
                metrics.meanMs(histogram, label),
                ifFinite(metrics.boundMs(histogram, label, 0.99)));
    }

    private static @Nullable Double ifFinite(double value) {
        return Double.isFinite(value) ? value : null;
    }

    void print(PrintStream out) {
        out.printf(
                Locale.ROOT,
                """

                For each completed checkout
                  Packets        %s TCP segments, sent by anything on this machine
                  Commits        %s in all; the median added time is that of %s in sequence%s

                Where checkouts wait              count    mean, ms   p99 under, ms
                """,
                show(segmentsPerCheckout),
                show(commitsPerCheckout),
                show(sequentialCommits),
                roundTrips == null ? "" : ", or of " + show(roundTrips) + " round trips");
        steps.forEach(step -> out.printf(
                Locale.ROOT,
                "  %-25s %,11d %,11.1f %15s%n",
                step.name,
                step.count,
                step.meanMs,
                show(step.p99UnderMs)));
    }

    private static String show(@Nullable Double value) {
        return value == null ? "-" : String.format(Locale.ROOT, "%,.1f", value);
    }
}
