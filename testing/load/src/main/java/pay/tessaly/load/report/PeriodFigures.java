package pay.tessaly.load.report;

import java.io.PrintStream;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import pay.tessaly.load.audit.Outcomes;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Latencies;
import pay.tessaly.load.workload.Pass.Window;
import tools.jackson.databind.node.ObjectNode;

/** What every client saw in one period, where the figures that limits are set on leave some out. */
public record PeriodFigures(Period period, Map<Column, Double> values) {
    /** The name in lower case is the JSON field. */
    public enum Column {
        ACCEPTED_SHARE("accepted"),
        REFUSED_SHARE("refused"),
        SAVED_P50_MS("saved p50"),
        SAVED_P99_MS("p99"),
        SAVED_MAX_MS("max"),
        SLOWEST_WRITE_MS("slowest write"),
        WRITES_IN_DOUBT("in doubt"),
        ADDED_P50_MS("added p50"),
        ADDED_P99_MS("p99"),
        /** Of the checkouts that were submitted in the period, where the last two are of those that ended in it. */
        ADDED_TO_NEW_P99_MS("to new"),
        /** Of those that were accepted, from the attempt that was. */
        ADDED_ONCE_TAKEN_P50_MS("once taken p50"),
        ADDED_ONCE_TAKEN_P99_MS("p99"),
        COMPLETION_P50_MS("completed p50"),
        COMPLETION_P99_MS("p99");

        private final String label;

        Column(String label) {
            this.label = label;
        }
    }

    static PeriodFigures measure(Period period, History history, Outcomes outcomes) {
        Window window = period.window();
        Latencies saved = outcomes.timesToSave(window);
        Latencies added = outcomes.addedToAll(window);
        Latencies onceTaken = outcomes.addedOnceTaken(window);
        Latencies completion = outcomes.timesToComplete(window);
        Map<Column, Double> values = new EnumMap<>(Column.class);
        values.put(Column.ACCEPTED_SHARE, outcomes.acceptedShare(window));
        values.put(Column.REFUSED_SHARE, outcomes.refusedShare(window));
        values.put(Column.SAVED_P50_MS, saved.percentileMs(50));
        values.put(Column.SAVED_P99_MS, saved.percentileMs(99));
        values.put(Column.SAVED_MAX_MS, saved.percentileMs(100));
        values.put(Column.SLOWEST_WRITE_MS, history.writes().slowestMs(window));
        values.put(Column.WRITES_IN_DOUBT, (double) history.writes().inDoubt(window));
        values.put(Column.ADDED_P50_MS, added.percentileMs(50));
        values.put(Column.ADDED_P99_MS, added.percentileMs(99));
        values.put(
                Column.ADDED_TO_NEW_P99_MS, outcomes.overhead(window, List.of()).percentileMs(99));
        values.put(Column.ADDED_ONCE_TAKEN_P50_MS, onceTaken.percentileMs(50));
        values.put(Column.ADDED_ONCE_TAKEN_P99_MS, onceTaken.percentileMs(99));
        values.put(Column.COMPLETION_P50_MS, completion.percentileMs(50));
        values.put(Column.COMPLETION_P99_MS, completion.percentileMs(99));
        return new PeriodFigures(period, values);
    }

    static void print(List<PeriodFigures> rows, PrintStream out) {
        out.printf("%nWith nothing left out (times in ms)%n");
        printRow("", "seconds", column -> column.label, out);
        for (PeriodFigures row : rows) {
            String seconds = Report.show(row.period.fromS()) + "-" + Report.show(row.period.toS());
            printRow(row.period.name(), seconds, column -> Report.show(row.value(column)), out);
        }
    }

    private static void printRow(String name, String seconds, Function<Column, String> cell, PrintStream out) {
        out.printf("  %-17s %-8s", name, seconds);
        for (Column column : Column.values()) {
            out.print(String.format("%" + (Math.max(column.label.length(), 7) + 2) + "s", cell.apply(column)));
        }
        out.println();
    }

    public double value(Column column) {
        return values.getOrDefault(column, Double.NaN);
    }

    void writeTo(ObjectNode json) {
        json.put("name", period.name()).put("from_s", period.fromS()).put("to_s", period.toS());
        values.forEach((column, value) -> json.set(column.name().toLowerCase(Locale.ROOT), Report.number(value)));
    }
}
