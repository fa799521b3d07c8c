package pay.tessaly.load.report;

import java.io.PrintStream;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.plan.Part;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** How a run went. Of a run in several parts, it covers one part's checkouts. */
public record Report(
        String workload,
        double base,
        long seed,
        Part part,
        Map<Figure, Double> figures,
        List<PeriodFigures> periods,
        List<HopFigures> hops,
        List<Limit> limits,
        Findings findings) {
    private static final int JSON_VERSION = 1;

    public enum Verdict {
        PASS(0),
        FAIL(1),
        PARTIAL(2);

        private final int exitCode;

        Verdict(int exitCode) {
            this.exitCode = exitCode;
        }

        public int exitCode() {
            return exitCode;
        }
    }

    /** NaN if there was nothing to measure. */
    public double figure(Figure figure) {
        return figures.getOrDefault(figure, Double.NaN);
    }

    public boolean auditClean() {
        return findings.brokenPromises().isEmpty();
    }

    public Verdict verdict() {
        if (!auditClean() || !limits.stream().allMatch(Limit::isMet)) {
            return Verdict.FAIL;
        }
        return findings.gaps().isEmpty() ? Verdict.PASS : Verdict.PARTIAL;
    }

    public boolean passed() {
        return verdict() == Verdict.PASS;
    }

    /** The last line is the verdict. */
    public void print(PrintStream out) {
        String share = part.count() == 1 ? "" : ", part " + part.index() + "/" + part.count();
        out.printf("%n%s at base %s, seed %d%s%n", workload, show(base), seed, share);
        figures.forEach((figure, value) -> out.printf("  %-40s %14s%n", figure.label(), show(value)));
        if (Double.isInfinite(figure(Figure.READ_P99_MS))) {
            out.println(
                    "  Over one read in a hundred failed, as some do while a node is down. Reads aren't retried, so they count as never.");
        }
        PeriodFigures.print(periods, out);
        HopFigures.print(hops, out);
        out.printf("%nPromises%n");
        for (Promise promise : Promise.values()) {
            long count = findings.count(promise);
            out.printf(
                    "  %-6s %-13s %s%s%n",
                    count == 0 ? "ok" : "BROKEN",
                    promise.key(),
                    promise.claim(),
                    count == 0 ? "" : " (" + show((double) count) + " times)");
            findings.examples(promise).forEach(example -> out.println("           - " + example));
        }
        out.printf("%nLimits%n");
        for (Limit limit : limits) {
            out.printf(
                    "  %-6s %-28s %-10s %10s  %s %s%n",
                    limit.isMet() ? "ok" : "MISSED",
                    limit.field(),
                    limit.scope(),
                    show(limit.value()),
                    limit.isFloor() ? "at least" : "at most",
                    show(limit.limit()));
        }
        out.println();
        findings.gaps().forEach(gap -> out.println("Not a full run: " + gap));
        printIfPadded(out);
        out.println(verdict());
    }

    public void printIfPadded(PrintStream out) {
        if (figures.containsKey(Figure.PADDED_INDEX_KEYS)) {
            out.println("The cluster's indexes are padded: up to " + show(figure(Figure.PADDED_INDEX_KEYS))
                    + " keys on a node belong to no record.");
        }
    }

    public Report ofPaddedCluster(long keys) {
        Map<Figure, Double> all = new EnumMap<>(figures);
        all.put(Figure.PADDED_INDEX_KEYS, (double) keys);
        return new Report(workload, base, seed, part, all, periods, hops, limits, findings);
    }

    static String show(double value) {
        if (!Double.isFinite(value)) {
            return Double.isNaN(value) ? "no data" : "never";
        }
        return new DecimalFormat(value < 10 ? "0.#####" : "#,##0.#", DecimalFormatSymbols.getInstance(Locale.ROOT))
                .format(value);
    }

    /** A value with nothing to measure, or an infinite one, is null. */
    public ObjectNode toJson() {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.put("version", JSON_VERSION)
                .put("passed", passed())
                .put("verdict", verdict().name())
                .put("audit_clean", auditClean());
        json.put("workload", workload)
                .put("seed", seed)
                .put("part", part.index())
                .put("parts", part.count())
                .set("base", number(base));
        figures.forEach((figure, value) -> json.set(figure.name().toLowerCase(Locale.ROOT), number(value)));
        ArrayNode periodRows = json.putArray("periods");
        periods.forEach(period -> period.writeTo(periodRows.addObject()));
        ArrayNode hopRows = json.putArray("hops");
        hops.forEach(window -> window.writeTo(hopRows.addObject()));
        ArrayNode rows = json.putArray("limits");
        for (Limit limit : limits) {
            ObjectNode row = rows.addObject()
                    .put("field", limit.field())
                    .put("window", limit.scope())
                    .put("met", limit.isMet());
            row.set("limit", number(limit.limit())).set("value", number(limit.value()));
        }
        ObjectNode broken = json.putObject("broken_promises");
        for (Promise promise : findings.brokenPromises()) {
            ArrayNode examples = broken.putObject(promise.key())
                    .put("count", findings.count(promise))
                    .putArray("examples");
            findings.examples(promise).forEach(examples::add);
        }
        findings.gaps().forEach(json.putArray("partial_because")::add);
        return json;
    }

    static JsonNode number(double value) {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        if (!Double.isFinite(value)) {
            return nodes.nullNode();
        }
        return value == Math.rint(value) ? nodes.numberNode((long) value) : nodes.numberNode(value);
    }
}
