package pay.tessaly.load;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import pay.tessaly.load.report.Figure;
import pay.tessaly.load.report.Report;
import pay.tessaly.load.report.Report.Verdict;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A sale that is too long to be audited at once. The workload is played again and again, with new ids and the next seed, and each
 * round is audited before the next starts. It stops at the first that breaks a promise, since later audits would build on it.
 */
final class Rounds {
    private final List<Report> reports = new ArrayList<>();

    /** @param afterEach is called once a round's report is printed */
    void play(LoadRun run, int count, PrintStream out, Runnable afterEach) throws InterruptedException {
        while (reports.size() < count && reports.stream().allMatch(Report::auditClean)) {
            out.printf("%nRound %d of %d%n", reports.size() + 1, count);
            reports.add(run.runNextRound(_ -> {}));
            reports.getLast().print(out);
            afterEach.run();
        }
        out.printf("%n%6s %14s %14s %14s  %s%n", "round", "accepted", "added p50, ms", "added p99, ms", "verdict");
        for (int round = 0; round < reports.size(); round++) {
            Report report = reports.get(round);
            out.printf(
                    Locale.ROOT,
                    "%6d %,14.0f %14.1f %14.1f  %s%n",
                    round + 1,
                    report.figure(Figure.ACCEPTED),
                    report.figure(Figure.OVERHEAD_P50_MS),
                    report.figure(Figure.OVERHEAD_P99_MS),
                    report.verdict());
        }
        reports.getFirst().printIfPadded(out);
        out.println(verdict());
    }

    /** The worst so far. */
    Verdict verdict() {
        List<Verdict> all = reports.stream().map(Report::verdict).toList();
        return all.contains(Verdict.FAIL)
                ? Verdict.FAIL
                : all.contains(Verdict.PARTIAL) ? Verdict.PARTIAL : Verdict.PASS;
    }

    ObjectNode toJson() {
        ObjectNode json =
                JsonNodeFactory.instance.objectNode().put("verdict", verdict().name());
        json.putArray("rounds").addAll(reports.stream().map(Report::toJson).toList());
        return json;
    }
}
