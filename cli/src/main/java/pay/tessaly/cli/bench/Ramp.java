package pay.tessaly.cli.bench;

import static pay.tessaly.load.report.PeriodFigures.Column.ACCEPTED_SHARE;
import static pay.tessaly.load.report.PeriodFigures.Column.ADDED_P50_MS;
import static pay.tessaly.load.report.PeriodFigures.Column.ADDED_P99_MS;
import static pay.tessaly.load.report.PeriodFigures.Column.REFUSED_SHARE;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.cli.local.CpuSet;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.load.LoadRun;
import pay.tessaly.load.report.Figure;
import pay.tessaly.load.report.Period;
import pay.tessaly.load.report.PeriodFigures;
import pay.tessaly.load.report.Report;
import pay.tessaly.load.workload.Workload;
import pay.tessaly.load.workload.Workload.Arrival;

/**
 * Finds a cluster's capacity, by raising a workload's rate steadily. CPU time at a fixed rate can't tell it, since a node
 * that has time to spare spends it on smaller batches.
 */
final class Ramp implements Instrument {
    private static final String PERIOD = "ramp";
    private static final double FIRST_RATE = 0.25;
    private static final int WARM_S = 35;
    private static final int END_S = 80;
    private static final int STEP_S = 3;

    private final Workload workload;

    Ramp(Workload original) {
        workload = original.withArrivals(
                END_S,
                List.of(
                        new Arrival(0, FIRST_RATE / 10),
                        new Arrival(WARM_S / 2.0, FIRST_RATE),
                        new Arrival(WARM_S, FIRST_RATE),
                        new Arrival(END_S, 1)),
                original.pass().withoutLimits(END_S));
    }

    Workload workload() {
        return workload;
    }

    @Override
    public void start(LocalCluster cluster, LoadRun load, RunClock clock) {
        WarmUp.lendCpus(cluster, clock, WARM_S);
        IntStream.rangeClosed(WARM_S, END_S - STEP_S)
                .forEach(fromS -> load.notePeriod(new Period(PERIOD, fromS, fromS + STEP_S)));
    }

    @Override
    public Capacity read(Report report, UsageSampler usage) {
        return Capacity.of(
                report.periods().stream()
                        .filter(figures -> figures.period().name().equals(PERIOD))
                        .map(figures -> step(figures, report.base(), usage))
                        .toList(),
                report.figure(Figure.GENERATOR_LAG_P99_MS));
    }

    private Capacity.Step step(PeriodFigures figures, double base, UsageSampler usage) {
        Period period = figures.period();
        double rate = base * workload.rateAt((period.fromS() + period.toS()) / 2);
        return new Capacity.Step(
                rate,
                Math.max(figures.value(REFUSED_SHARE), 1 - figures.value(ACCEPTED_SHARE)),
                figures.value(ADDED_P50_MS),
                figures.value(ADDED_P99_MS),
                cores(usage.nodes().values().stream(), period) * 1e6 / rate,
                cores(Stream.of(usage.gateway(), usage.load()), period)
                        / CpuSet.allowed().size());
    }

    private static double cores(Stream<UsageHistory> processes, Period period) {
        return processes
                        .mapToDouble(process -> process.cpuSeconds(period.fromS(), period.toS()))
                        .sum()
                / STEP_S;
    }
}
