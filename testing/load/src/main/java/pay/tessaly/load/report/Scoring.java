package pay.tessaly.load.report;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import pay.tessaly.load.audit.Outcomes;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Latencies;
import pay.tessaly.load.history.OrderHistory;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.history.ShownOrder;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.plan.Plan;
import pay.tessaly.load.traffic.Traffic;
import pay.tessaly.load.traffic.WindowMeter;
import pay.tessaly.load.workload.Pass;
import pay.tessaly.load.workload.Pass.Measure;
import pay.tessaly.load.workload.Pass.Window;
import pay.tessaly.load.workload.Workload;

/** Works out a run's figures, and the value of each of its limits. */
public record Scoring(
        History history,
        Traffic.Measured measured,
        Outcomes outcomes,
        GatewayCounts gateway,
        List<Fault> faults,
        List<Period> otherPeriods) {
    /** Completion times rest on the nodes' clocks, so they count only if followers saw much the same. */
    private static final double MAX_MEDIAN_SIGHTING_LAG_MS = 1000;

    /** A node fault that was played. */
    public record Fault(double fromS, double toS) {}

    public Report report(double auditS) {
        Latencies lag = outcomes.sightingLag();
        if (lag.percentileMs(50) > MAX_MEDIAN_SIGHTING_LAG_MS) {
            history.findings()
                    .gap("followed checkouts were seen final a median of " + Math.round(lag.percentileMs(50))
                            + " ms after their finished_at, so completion times can't be trusted");
        }
        Map<Figure, Double> figures = figures();
        figures.put(Figure.SIGHTING_LAG_P99_MS, lag.percentileMs(99));
        figures.put(Figure.AUDIT_S, auditS);
        Plan plan = history.plan();
        return new Report(
                plan.workload().name(),
                plan.base(),
                plan.workload().seed(),
                plan.part(),
                figures,
                periods(),
                hops(),
                limits(),
                history.findings());
    }

    private List<PeriodFigures> periods() {
        Workload workload = history.plan().workload();
        Window headline = workload.headline();
        return Stream.of(
                        Stream.of(new Period("measured", headline.fromS(), headline.toS())),
                        faults.stream().flatMap(fault -> Period.aroundFault(fault.fromS(), fault.toS()).stream()),
                        otherPeriods.stream())
                .flatMap(periods -> periods)
                .map(period -> period.within(workload.durationS()))
                .filter(period -> period.fromS() < period.toS())
                .map(period -> PeriodFigures.measure(period, history, outcomes))
                .toList();
    }

    private List<HopFigures> hops() {
        List<Window> windows =
                pass().windows().isEmpty() ? List.of(history.plan().workload().headline()) : pass().windows();
        return windows.stream()
                .map(window -> new HopFigures(window, outcomes.tracedWaits(window)))
                .filter(figures -> figures.checkouts() > 0)
                .toList();
    }

    private Pass pass() {
        return history.plan().workload().pass();
    }

    private long healUs() {
        return (long) (pass().healAtS() * 1e6);
    }

    private List<Limit> limits() {
        List<Limit> limits = new ArrayList<>();
        limits.add(new Limit("final_within_s", "", pass().finalWithinS(), outcomes.slowestFinalS(healUs())));
        pass().maxUnforcedCompensation()
                .ifPresent(limit -> limits.add(
                        new Limit("max_unforced_compensation", "", limit, outcomes.unforcedCompensationShare())));
        pass().maxGatewayThrottledShare()
                .ifPresent(limit -> limits.add(new Limit(
                        "max_gateway_throttled_share", "", limit, (double) gateway.throttled() / gateway.calls())));
        pass().maxAtLaterGatewayS()
                .ifPresent(limit ->
                        limits.add(new Limit("max_at_later_gateway_s", "", limit, outcomes.slowestAtLaterGatewayS())));
        for (WindowMeter meter : measured.windows()) {
            Window window = meter.window();
            String scope = Report.show(window.fromS()) + "-" + Report.show(window.toS()) + " s";
            window.limits()
                    .forEach((measure, limit) ->
                            limits.add(new Limit(measure.field(), scope, limit, value(measure, meter))));
        }
        limits.addAll(failoverLimits());
        return limits;
    }

    /** A workload's windows leave a fault's first seconds out. If it limits the added time at all, they get this limit. */
    private List<Limit> failoverLimits() {
        if (pass().windows().stream().noneMatch(window -> window.limits().containsKey(Measure.MAX_OVERHEAD_P99_MS))) {
            return List.of();
        }
        return faults.stream()
                .map(fault -> new Limit(
                        "max_failover_p99_ms",
                        "at " + Report.show(fault.fromS()) + " s",
                        Outcomes.FAILOVER_US / 1000.0,
                        outcomes.addedInFailover((long) (fault.fromS() * 1e6)).percentileMs(99)))
                .toList();
    }

    private double value(Measure measure, WindowMeter meter) {
        Plan plan = history.plan();
        return switch (measure) {
            case MIN_COMPLETED_X -> completedPerS(meter.window()) * plan.part().count() / plan.base();
            case MIN_ACCEPTED_SHARE -> outcomes.acceptedShare(meter.window());
            case MAX_SUBMIT_P99_MS -> meter.submits().percentileMs(99);
            case MAX_READ_P99_MS -> meter.reads().percentileMs(99);
            case MAX_OVERHEAD_P99_MS -> overhead(meter.window()).percentileMs(99);
            case MAX_ADDED_ONCE_TAKEN_P99_MS ->
                outcomes.addedOnceTaken(meter.window()).percentileMs(99);
            case MIN_PAYOUT_GROUPS_ACCEPTED -> meter.payoutGroupsAcceptedShare();
        };
    }

    private double completedPerS(Window window) {
        return outcomes.completedIn(window) / (window.toS() - window.fromS());
    }

    private Latencies overhead(Window window) {
        return outcomes.overhead(
                window,
                faults.stream().map(fault -> (long) (fault.fromS() * 1e6)).toList());
    }

    private void countMarketOrders(Map<Figure, Double> figures) {
        for (OrderHistory order : history.marketOrders().values()) {
            ShownOrder shown = order.shown();
            figures.merge(Figure.MARKET_ORDERS, 1.0, Double::sum);
            figures.merge(Figure.MARKET_CHALLENGES, order.challengedUs == RunClock.NEVER ? 0.0 : 1, Double::sum);
            figures.merge(Figure.MARKET_FULL_REFUNDS, order.fullRefund.equals("succeeded") ? 1.0 : 0, Double::sum);
            for (int leg = 0; shown != null && leg < shown.legs().size(); leg++) {
                figures.merge(Figure.MARKET_LEGS_CAPTURED, shown.legs().get(leg).isCaptured() ? 1.0 : 0, Double::sum);
                figures.merge(
                        Figure.MARKET_LEGS_RELEASED,
                        order.leg(leg).releasedUs == RunClock.NEVER ? 0.0 : 1,
                        Double::sum);
            }
        }
    }

    private Map<Figure, Double> figures() {
        WindowMeter headline = measured.windows().stream()
                .filter(meter -> meter.window().equals(history.plan().workload().headline()))
                .findFirst()
                .orElse(measured.wholeRun());
        Latencies overhead = overhead(headline.window());
        Map<Figure, Double> figures = new EnumMap<>(Figure.class);
        figures.put(Figure.OFFERED, (double) history.plan().checkouts());
        figures.put(Figure.ACCEPTED, (double) outcomes.accepted());
        figures.put(Figure.COMPLETED, (double) outcomes.endedAs(Status.COMPLETED));
        figures.put(Figure.COMPENSATED, (double) outcomes.endedAs(Status.COMPENSATED));
        figures.put(Figure.LEFT_OPEN, (double) outcomes.endedAs(Status.AUTHORIZED));
        countMarketOrders(figures);
        figures.put(Figure.PAYOUTS_AND_REFUNDS, (double) history.transferCount());
        figures.put(Figure.BALANCE_READS, (double) history.balanceReads().size());
        figures.put(Figure.JOURNAL_ENTRIES, (double) outcomes.entries());
        figures.put(Figure.GATEWAY_OPERATIONS, (double) outcomes.gatewayOperations());
        figures.put(Figure.GATEWAY_CALLS_PER_OPERATION, (double) gateway.calls() / gateway.operations());
        figures.put(
                Figure.PEAK_UNKNOWN_OUTCOMES,
                measured.peakUnknownOutcomes() < 0 ? Double.NaN : (double) measured.peakUnknownOutcomes());
        figures.put(Figure.HEAL_TO_LAST_FINAL_S, outcomes.healToLastFinalS(healUs()));
        figures.put(Figure.MEASURED_FROM_S, headline.window().fromS());
        figures.put(Figure.MEASURED_TO_S, headline.window().toS());
        figures.put(Figure.COMPLETED_PER_S, completedPerS(headline.window()));
        figures.put(Figure.SUBMIT_P50_MS, headline.submits().percentileMs(50));
        figures.put(Figure.SUBMIT_P99_MS, headline.submits().percentileMs(99));
        figures.put(Figure.READ_P99_MS, headline.reads().percentileMs(99));
        figures.put(Figure.OVERHEAD_P50_MS, overhead.percentileMs(50));
        figures.put(Figure.OVERHEAD_P99_MS, overhead.percentileMs(99));
        figures.put(Figure.GENERATOR_LAG_P99_MS, measured.lateness().percentileMs(99));
        return figures;
    }
}
