package pay.tessaly.cli.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.CpuSet;
import pay.tessaly.cli.local.Founding.Shape;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.OnInterrupt;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.Secrets;
import pay.tessaly.load.LoadFailure;
import pay.tessaly.load.LoadRun;
import pay.tessaly.load.report.Period;
import pay.tessaly.load.report.Report;
import pay.tessaly.load.workload.NodeFault;
import pay.tessaly.load.workload.Workload;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * One workload on one fresh cluster.
 *
 * @param keep where to leave its data and logs, or null to delete them
 * @param archive null for a cluster without one
 */
record Bench(
        Workload workload,
        double base,
        Shape shape,
        @Nullable CpuSet nodeCpus,
        @Nullable Path keep,
        boolean tls,
        LocalCluster.@Nullable Archiving archive,
        Conditions conditions) {
    private static final Duration USUAL_KEY_TTL = Duration.ofHours(24);
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    /** The load generator's report, with what only the owner of the processes can see. */
    public static final class Result {
        private final Report report;
        private final Costs costs;
        private final PathCosts path;
        private final List<FaultPlayer.Event> events;
        private final List<Instrument.Reading> readings;

        private Result(
                Report report,
                Costs costs,
                PathCosts path,
                List<FaultPlayer.Event> events,
                List<Instrument.Reading> readings) {
            this.readings = readings;
            this.report = report;
            this.costs = costs;
            this.path = path;
            this.events = events;
        }

        public Report report() {
            return report;
        }

        /** The last line is the verdict. */
        public void print() {
            costs.print(System.out);
            path.print(System.out);
            readings.forEach(reading -> reading.print(System.out));
            report.print(System.out);
        }

        public ObjectNode toJson() {
            ObjectNode json = report.toJson();
            json.setAll(JSON.<ObjectNode>valueToTree(costs));
            json.setAll(JSON.<ObjectNode>valueToTree(path));
            readings.forEach(reading -> json.setAll(JSON.<ObjectNode>valueToTree(reading)));
            return json.set("node_events", JSON.valueToTree(events));
        }
    }

    Bench {
        if (!(base > 0 && Double.isFinite(base))) {
            throw CommandFailure.misuse("--base must be a positive number, not " + base);
        }
    }

    Result run(List<Instrument> instruments) throws IOException, InterruptedException {
        Secrets secrets = conditions.stripe() == Conditions.Stripe.NONE
                ? Secrets.fresh()
                : Secrets.fresh().forFakeStripe();
        try (RunFolder folder = RunFolder.create(keep)) {
            LocalCluster cluster = new LocalCluster(
                    spec(folder.path(), secrets), tls, conditions.install(folder.path()), conditions.gatewayFlags());
            OnInterrupt.close(cluster, folder);
            UsageSampler usage = new UsageSampler(cluster);
            FaultPlayer faults = new FaultPlayer(workload, cluster, usage);
            PathSampler path = new PathSampler(cluster);
            Report report;
            int replicas;
            try (cluster;
                    usage;
                    path;
                    faults) {
                System.out.printf("Starting the simulated gateway and %d nodes in %s%n", shape.nodes(), folder.path());
                if (conditions.topology().needsRelays()) {
                    conditions.topology().delay(cluster.relays(), shape.nodes());
                }
                replicas = cluster.start(archive).replicas();
                if (conditions.stripe() == Conditions.Stripe.UNLIMITED) {
                    new AdminClient(cluster.gatewayUrl(), secrets.gatewayKey())
                            .require("PUT", "/sim/provider", "{\"rate\": 0, \"endpoint_rate\": 0}");
                }
                conditions.aging().pad(cluster);
                if (conditions.topology().leadersNearClients()) {
                    conditions.topology().gatherLeaders(cluster);
                }
                if (!conditions.cold()) {
                    WarmUp.awaitRehearsals(cluster);
                }
                path.warmUp();
                report = play(cluster, secrets, usage, path, faults, instruments);
            }
            List<Instrument.Reading> readings = new ArrayList<>();
            for (Instrument instrument : instruments) {
                readings.add(instrument.read(report, usage));
            }
            return new Result(
                    report,
                    Costs.measure(usage, report, workload.durationS(), replicas),
                    PathCosts.measure(
                            path.growth(),
                            path.segmentsPerS(),
                            report,
                            conditions.topology().roundTrip()),
                    faults.events(),
                    readings);
        }
    }

    private Report play(
            LocalCluster cluster,
            Secrets secrets,
            UsageSampler usage,
            PathSampler path,
            FaultPlayer faults,
            List<Instrument> instruments)
            throws InterruptedException {
        LoadRun load = new LoadRun(
                workload,
                base,
                conditions.clientUrls(cluster).stream()
                        .filter(url -> instruments.stream().noneMatch(each -> each.keepsClientsOff(url, cluster)))
                        .toList(),
                List.of(cluster.gatewayUrl()),
                secrets.adminKey(),
                secrets.gatewayKey());
        try {
            Report report = load.run(firstArrivalNanos -> {
                RunClock clock = new RunClock(firstArrivalNanos);
                usage.start(clock);
                instruments.forEach(instrument -> instrument.start(cluster, load, clock));
                path.start(clock, workload.headline());
                faults.start(clock, fault -> load.noteFault(fault.atS(), fault.atS() + fault.forS()));
                SlowNode slow = conditions.slow();
                if (slow != null) {
                    Period.aroundSlowNode(slow.fromS(), slow.untilS()).forEach(load::notePeriod);
                    faults.start(clock, slow);
                }
            });
            // The audit may be clean although a process died, but such a run must never pass.
            cluster.crashes().forEach(report.findings()::gap);
            faults.failures().forEach(report.findings()::gap);
            return report;
        } catch (LoadFailure e) {
            cluster.crashes().forEach(System.err::println);
            throw e;
        }
    }

    private LocalCluster.Spec spec(Path folder, Secrets secrets) {
        // Rounded down, since a node must never believe that a key lasts longer than it does.
        Duration keyTtl =
                Duration.ofSeconds((long) workload.gatewayKeyTtlS().orElse((double) USUAL_KEY_TTL.toSeconds()));
        // Relays cost time and CPU, so only a run that needs them gets them.
        boolean relayed = conditions.needsRelays()
                || workload.nodeFaults().stream().anyMatch(fault -> fault.kind() == NodeFault.Kind.ISOLATE);
        return new LocalCluster.Spec(folder, shape, Ports.random(shape.nodes()), secrets, nodeCpus, keyTtl, relayed);
    }
}
