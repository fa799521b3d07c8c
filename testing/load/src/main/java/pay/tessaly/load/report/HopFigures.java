package pay.tessaly.load.report;

import java.io.PrintStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import pay.tessaly.load.trace.Hop;
import pay.tessaly.load.workload.Pass.Window;
import tools.jackson.databind.node.ObjectNode;

/** Where the traced checkouts of one window waited. Means add up to the whole, as percentiles would not. */
public final class HopFigures {
    /** The slowest fiftieth are those around the 99th percentile. */
    private static final int SLOWEST_ONE_IN = 50;

    private final Window window;
    private final List<long[]> all;
    private final List<long[]> slowest;

    /** @param hopsUs for each checkout, by {@link Hop} */
    HopFigures(Window window, List<long[]> hopsUs) {
        this.window = window;
        all = hopsUs;
        slowest = hopsUs.stream()
                .sorted(Comparator.comparingLong(HopFigures::sum).reversed())
                .limit(Math.ceilDiv(hopsUs.size(), SLOWEST_ONE_IN))
                .toList();
    }

    private static long sum(long[] hopsUs) {
        return Arrays.stream(hopsUs).sum();
    }

    public int checkouts() {
        return all.size();
    }

    public double meanMs(Hop hop) {
        return meanMs(all, hops -> hops[hop.ordinal()]);
    }

    private static double meanMs(List<long[]> checkouts, ToLongFunction<long[]> partUs) {
        return checkouts.stream().mapToLong(partUs).average().orElse(Double.NaN) / 1000;
    }

    static void print(List<HopFigures> columns, PrintStream out) {
        if (columns.isEmpty()) {
            return;
        }
        out.printf(
                "%nAdded time by hop (mean ms of the traced checkouts that completed, and of their slowest 2%%)%n  %-24s",
                "");
        columns.forEach(column ->
                out.printf("%18s", Report.show(column.window.fromS()) + "-" + Report.show(column.window.toS()) + " s"));
        for (Hop hop : Hop.values()) {
            printRow(hop.label(), columns, hops -> hops[hop.ordinal()], out);
        }
        printRow("all", columns, HopFigures::sum, out);
        out.printf("%n  %-24s", "checkouts");
        columns.forEach(column -> out.printf("%10d%8d", column.all.size(), column.slowest.size()));
        out.println();
    }

    private static void printRow(
            String label, List<HopFigures> columns, ToLongFunction<long[]> partUs, PrintStream out) {
        out.printf("%n  %-24s", label);
        columns.forEach(column ->
                out.printf(Locale.ROOT, "%10.1f%8.1f", meanMs(column.all, partUs), meanMs(column.slowest, partUs)));
    }

    void writeTo(ObjectNode json) {
        json.put("from_s", window.fromS()).put("to_s", window.toS()).put("checkouts", all.size());
        write(all, json.putObject("mean_ms"));
        write(slowest, json.putObject("slowest_mean_ms"));
    }

    private static void write(List<long[]> checkouts, ObjectNode json) {
        for (Hop hop : Hop.values()) {
            json.set(
                    hop.name().toLowerCase(Locale.ROOT), Report.number(meanMs(checkouts, hops -> hops[hop.ordinal()])));
        }
    }
}
