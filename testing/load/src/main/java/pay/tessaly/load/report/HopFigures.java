package pay.tessaly.load.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.PrintStream;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import pay.tessaly.load.trace.Hop;
import pay.tessaly.load.trace.TracedWait;
import pay.tessaly.load.workload.Pass.Window;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Where the traced checkouts of one window waited: all of them, the typical ones and the slowest. Each figure is a mean over
 * its group, since means add up to the whole and percentiles would not.
 */
public final class HopFigures {
    private final Window window;
    private final List<TracedWait> all;
    private final List<TracedWait> typical;
    private final List<TracedWait> slowest;

    HopFigures(Window window, List<TracedWait> waits) {
        this.window = window;
        all = waits.stream()
                .sorted(Comparator.comparingLong(TracedWait::totalUs))
                .toList();
        typical = between(all, 45, 55);
        slowest = between(all, 99, 100);
    }

    /** Rounds outwards, so that no group of a small sample is empty. */
    private static List<TracedWait> between(List<TracedWait> sorted, int fromPercent, int toPercent) {
        return sorted.subList(sorted.size() * fromPercent / 100, Math.ceilDiv(sorted.size() * toPercent, 100));
    }

    public int checkouts() {
        return all.size();
    }

    public double meanMs(Hop hop) {
        return meanMs(all, wait -> wait.us(hop));
    }

    private static double meanMs(List<TracedWait> waits, ToLongFunction<TracedWait> partUs) {
        return waits.stream().mapToLong(partUs).average().orElse(Double.NaN) / 1000;
    }

    static void print(List<HopFigures> columns, PrintStream out) {
        if (columns.isEmpty()) {
            return;
        }
        out.printf(
                "%nAdded time by hop (mean ms of the traced checkouts that completed: all, the middle tenth, and the slowest 1%%)%n  %-24s",
                "");
        columns.forEach(column ->
                out.printf("%26s", Report.show(column.window.fromS()) + "-" + Report.show(column.window.toS()) + " s"));
        for (Hop hop : Hop.values()) {
            printRow(hop.label(), columns, wait -> wait.us(hop), out);
        }
        printRow("all", columns, TracedWait::totalUs, out);
        out.printf("%n  %-24s", "checkouts");
        columns.forEach(
                column -> out.printf("%10d%8d%8d", column.all.size(), column.typical.size(), column.slowest.size()));
        out.println();
    }

    private static void printRow(
            String label, List<HopFigures> columns, ToLongFunction<TracedWait> partUs, PrintStream out) {
        out.printf("%n  %-24s", label);
        columns.forEach(column -> out.printf(
                Locale.ROOT,
                "%10.1f%8.1f%8.1f",
                meanMs(column.all, partUs),
                meanMs(column.typical, partUs),
                meanMs(column.slowest, partUs)));
    }

    /** Also lists each leader and each of the slowest checkouts, which show whether the tail is one node's or one moment's. */
    void writeTo(ObjectNode json) {
        json.put("from_s", window.fromS()).put("to_s", window.toS()).put("checkouts", all.size());
        write(all, json.putObject("mean_ms"));
        write(typical, json.putObject("typical_mean_ms"));
        write(slowest, json.putObject("slowest_mean_ms"));
        ArrayNode leaders = json.putArray("leaders");
        Map<Integer, List<TracedWait>> byLeader =
                all.stream().collect(groupingBy(TracedWait::leader, TreeMap::new, toList()));
        byLeader.forEach((node, waits) -> write(
                waits,
                leaders.addObject()
                        .put("node", node)
                        .put("checkouts", waits.size())
                        .putObject("mean_ms")));
        ArrayNode tail = json.putArray("slowest");
        slowest.forEach(wait -> tail.addObject()
                .put("at_ms", wait.scheduledUs() / 1000)
                .put("leader", wait.leader())
                .put("added_ms", wait.totalUs() / 1000));
    }

    private static void write(List<TracedWait> waits, ObjectNode json) {
        for (Hop hop : Hop.values()) {
            json.set(hop.name().toLowerCase(Locale.ROOT), Report.number(meanMs(waits, wait -> wait.us(hop))));
        }
    }
}
