package pay.tessaly.load;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import pay.tessaly.gatewaysimulator.GatewayControl;
import pay.tessaly.gatewaysimulator.model.DumpPage;
import pay.tessaly.gatewaysimulator.model.GatewayStats;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.load.audit.Audit;
import pay.tessaly.load.audit.GatewayOperation;
import pay.tessaly.load.audit.GatewayOperation.Outcome;
import pay.tessaly.load.exchange.Mail;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.report.GatewayCounts;
import pay.tessaly.load.workload.Workload;

/** The run's simulated gateways, taken together. Failures are {@link UncheckedIOException}s. */
final class Gateways implements AutoCloseable {
    /** A call may be held up for 30 s, and then takes its own time. */
    private static final Duration MAX_SETTLING = Duration.ofSeconds(45);

    private static final Duration POLL = Duration.ofMillis(200);

    private final List<GatewayControl> controls;

    Gateways(List<URI> urls, String key) {
        controls = urls.stream().map(url -> new GatewayControl(url, key)).toList();
    }

    /** Every part of a run sends the same schedule. The gateways share the workload's capacity equally. */
    void schedule(Workload workload, double base, long startEpochMs, List<URI> nodes) {
        double callsPerS = base * (1 + workload.meanCartSize()) / controls.size();
        Double keyTtlS = workload.gatewayKeyTtlS().stream().boxed().findFirst().orElse(null);
        for (int index = 0; index < controls.size(); index++) {
            boolean hasOwn = index == 0 && !workload.firstGateway().isEmpty();
            List<Weather> timeline = new ArrayList<>(hasOwn ? workload.firstGateway() : workload.gateway());
            if (timeline.isEmpty() || timeline.getFirst().atS() > 0) {
                timeline.addFirst(Weather.INSTANT);
            }
            controls.get(index)
                    .schedule(new Schedule(timeline, callsPerS, startEpochMs, keyTtlS, workload.seed() + index, nodes));
        }
    }

    GatewayCounts counts() {
        List<GatewayStats> all = controls.stream().map(GatewayControl::stats).toList();
        return new GatewayCounts(
                sum(all, GatewayStats::calls), sum(all, GatewayStats::throttled), sum(all, GatewayStats::operations));
    }

    private static long sum(List<GatewayStats> all, ToLongFunction<GatewayStats> figure) {
        return all.stream().mapToLong(figure).sum();
    }

    /** Lets held-up calls run out, since one could still move money. Returns whether they did. */
    boolean awaitSettled() throws InterruptedException {
        long giveUpNanos = System.nanoTime() + MAX_SETTLING.toNanos();
        while (controls.stream().anyMatch(control -> control.stats().unsettled() > 0)) {
            if (System.nanoTime() - giveUpNanos > 0) {
                return false;
            }
            Thread.sleep(POLL);
        }
        return true;
    }

    /** A cluster with a connector has no other gateway. */
    boolean abandon(String reference) {
        return controls.getFirst().abandon(reference);
    }

    void forgetBefore(long epochMs) {
        controls.forEach(control -> control.forgetBefore(epochMs));
    }

    Mail mail(long runMs) {
        return new Mail(controls, runMs);
    }

    List<Audit.GatewayRecord> records(RunClock clock) {
        return controls.stream()
                .<Audit.GatewayRecord>map(control -> (share, reader) -> {
                    try {
                        for (DumpPage page : control.pages(share.index(), share.count())) {
                            for (OperationRecord operation : page.operations()) {
                                reader.accept(onClock(operation, clock));
                            }
                        }
                    } catch (UncheckedIOException e) {
                        throw new IOException(e.getMessage(), e);
                    }
                })
                .toList();
    }

    private static GatewayOperation onClock(OperationRecord operation, RunClock clock) {
        long createdUs = clock.fromEpochUs(operation.createdUs());
        long decidedUs = Math.max(createdUs, clock.fromEpochUs(operation.decidedUs()));
        return new GatewayOperation(
                operation.id(),
                operation.type(),
                switch (operation.status()) {
                    case PENDING, REQUIRES_ACTION -> Outcome.PENDING;
                    case SUCCEEDED -> Outcome.SUCCEEDED;
                    case DECLINED -> operation.issuerDeclined() ? Outcome.DECLINED_BY_ISSUER : Outcome.DECLINED_BY_RULE;
                },
                operation.amount(),
                operation.currency(),
                requireNonNullElse(operation.checkout(), ""),
                requireNonNullElse(operation.seller(), ""),
                requireNonNullElse(operation.payout(), requireNonNullElse(operation.refund(), "")),
                createdUs,
                decidedUs,
                clock.fromEpochUs(operation.workStartUs()),
                Math.max(decidedUs, clock.fromEpochUs(operation.workEndUs())),
                operation.faulted());
    }

    @Override
    public void close() {
        controls.forEach(GatewayControl::close);
    }
}
