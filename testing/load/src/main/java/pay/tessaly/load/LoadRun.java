package pay.tessaly.load;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.EventLoops;
import pay.tessaly.http.WebUrls;
import pay.tessaly.load.audit.Audit;
import pay.tessaly.load.audit.EarlierRounds;
import pay.tessaly.load.audit.Outcomes;
import pay.tessaly.load.exchange.Peers;
import pay.tessaly.load.history.Findings;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.plan.Part;
import pay.tessaly.load.plan.Plan;
import pay.tessaly.load.report.GatewayCounts;
import pay.tessaly.load.report.Period;
import pay.tessaly.load.report.Report;
import pay.tessaly.load.report.Scoring;
import pay.tessaly.load.traffic.Nodes;
import pay.tessaly.load.traffic.Operator;
import pay.tessaly.load.traffic.RemoteLedger;
import pay.tessaly.load.traffic.Traffic;
import pay.tessaly.load.workload.Realism;
import pay.tessaly.load.workload.Workload;

/** One run of a workload against a running cluster and its simulated gateways, and the audit of it. */
public final class LoadRun {
    private static final Duration START_PATIENCE = Duration.ofSeconds(5);
    private static final Duration AUDIT_PATIENCE = Duration.ofSeconds(30);
    private static final long LEAD_MS = 700;
    private static final long RELEASE_WITHIN_US = 3_000_000;
    private static final long ONE_MACHINE_SKEW_US = 20_000;
    private static final long MANY_MACHINES_SKEW_US = 250_000;
    private static final long MAX_CLOCK_STEP_US = 1_000_000;
    private static final double REQUESTS_PER_S_A_WORKER = 15_000;

    /** The heap that the plan, the history and the audit need, with room for the collector. */
    private static final int BYTES_A_CHECKOUT = 220;

    private static final int BYTES_A_LEG = 50;

    /** A marketplace order's operations and entries are kept whole. */
    private static final int BYTES_A_MARKET_LEG = 4000;

    /** Hears how a run is going. It is called on the thread that calls {@link #run}. */
    public interface Listener {
        /** The {@link System#nanoTime} of second 0 of the workload, which is told a little before it comes. */
        void started(long originNanos);

        default void progress(String line) {
            System.out.println(line);
        }
    }

    /**
     * @param threads 0 to suit the rate
     * @param startEpochMs the same for every part of a run; empty to start at once
     */
    public record Options(Part part, int threads, OptionalLong startEpochMs) {
        public static final Options ALONE = new Options(Part.WHOLE, 0, OptionalLong.empty());
    }

    private Workload workload;
    private final double base;
    private final List<URI> nodeUrls;
    private final List<URI> gatewayUrls;
    private final String adminKey;
    private final String gatewayKey;
    private final Options options;
    private final List<Scoring.Fault> faults = new CopyOnWriteArrayList<>();
    private final List<Period> periods = new CopyOnWriteArrayList<>();

    private final EarlierRounds earlier = new EarlierRounds();

    // Of the last round, if there was one.
    private @Nullable RunClock lastClock;
    private long lastAuditUs;
    private String shopKey = "";

    public LoadRun(
            Workload workload,
            double base,
            List<URI> nodeUrls,
            List<URI> gatewayUrls,
            String adminKey,
            String gatewayKey) {
        this(workload, base, nodeUrls, gatewayUrls, adminKey, gatewayKey, Options.ALONE);
    }

    public LoadRun(
            Workload workload,
            double base,
            List<URI> nodeUrls,
            List<URI> gatewayUrls,
            String adminKey,
            String gatewayKey,
            Options options) {
        this.workload = workload;
        this.base = base;
        this.nodeUrls = List.copyOf(nodeUrls);
        this.gatewayUrls = List.copyOf(gatewayUrls);
        this.adminKey = adminKey;
        this.gatewayKey = gatewayKey;
        this.options = options;
    }

    /** Says that one of the workload's node faults was played. Unless all were, the run is partial. Any thread may call it. */
    public void noteFault(double fromS, double toS) {
        faults.add(new Scoring.Fault(fromS, toS));
    }

    /** Asks for the figures of one more stretch of the run. */
    public void notePeriod(Period period) {
        periods.add(period);
    }

    /** @throws LoadFailure if the run can't start, or a gateway's record can't be read */
    public Report run(Listener listener) throws InterruptedException {
        checkMemory();
        int workers = options.threads() > 0 ? options.threads() : suitableWorkers();
        EventLoopGroup loops = EventLoops.create("load", workers + 1);
        try (Gateways gateways = new Gateways(gatewayUrls, gatewayKey)) {
            return run(listener, workers, loops, gateways);
        } catch (IOException | UncheckedIOException e) {
            throw new LoadFailure(String.valueOf(e.getMessage()), e);
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    /** Plays the workload once more, or for the first time. The gateways first forget what was settled before the last round. */
    Report runNextRound(Listener listener) throws InterruptedException {
        if (lastClock != null) {
            workload = workload.withSeed(workload.seed() + 1);
            try (Gateways gateways = new Gateways(gatewayUrls, gatewayKey)) {
                gateways.forgetBefore(lastClock.originEpochUs() / 1000);
            } catch (UncheckedIOException e) {
                throw new LoadFailure(String.valueOf(e.getMessage()), e);
            }
        }
        return run(listener);
    }

    private Report run(Listener listener, int workers, EventLoopGroup loops, Gateways gateways)
            throws IOException, InterruptedException {

        GatewayCounts before = gateways.counts();
        checkCluster(new Nodes(nodeUrls, adminKey), loops);
        var cluster = new RemoteLedger(new Nodes(nodeUrls, adminKey), RunClock.startingAt(0, 0), loops, START_PATIENCE);
        long paddedKeys = cluster.paddedKeys();
        boolean hasConnector = cluster.hasConnector();
        long runMs = options.startEpochMs().orElseGet(System::currentTimeMillis);
        Nodes nodes = nodesFor(runMs, loops);
        History history = new History(new Plan(workload, base, options.part(), workers, runMs));

        long startEpochMs = options.startEpochMs().orElseGet(() -> System.currentTimeMillis() + LEAD_MS);
        RunClock clock = RunClock.startingAt(startEpochMs, skewUs());
        if (clock.nowUs() > 0) {
            throw new LoadFailure("the start time passed " + RunClock.show(clock.nowUs())
                    + " before this part was ready; give a later one");
        }
        gateways.schedule(workload, base, startEpochMs, nodeUrls);
        Peers.enrol(options.part(), gateways.mail(runMs));
        Traffic traffic = new Traffic(history, clock, nodes, gatewayUrls, loops, listener::progress);
        listener.started(clock.originNanos());
        Traffic.Measured measured =
                hasConnector ? playWithOperator(traffic, loops, gateways, listener) : traffic.play();

        if (Math.abs(clock.stepUs()) > MAX_CLOCK_STEP_US) {
            throw new LoadFailure("this machine's clock stepped by " + RunClock.show(clock.stepUs())
                    + " during the run, so the nodes' times can't be compared with the run's; run it again");
        }
        awaitReleases(clock, listener);
        listener.progress("Auditing the gateway's record and the journal");
        if (!gateways.awaitSettled()) {
            history.findings().gap("the gateway still had calls under way when its record was read");
        }
        GatewayCounts counts = gateways.counts().since(before);
        var ledger = new RemoteLedger(nodes, clock, loops, AUDIT_PATIENCE);
        if (hasConnector) {
            String fault = ledger.awaitReconciled();
            if (!fault.isEmpty()) {
                history.findings().broken(Promise.CLEARING, fault);
            }
        }
        long auditStartUs = clock.nowUs();
        if (lastClock != null) {
            earlier.startRound(clock.fromEpochUs(lastClock.originEpochUs() + lastAuditUs));
        }
        lastClock = clock;
        lastAuditUs = auditStartUs;
        Outcomes outcomes = Audit.run(
                history,
                gateways.records(clock),
                ledger,
                Peers.enrolled(options.part(), gateways.mail(runMs)),
                clock.skewUs(),
                earlier);
        noteWhatWasNotPlayed(history.findings());
        Report report = new Scoring(history, measured, outcomes, counts, List.copyOf(faults), List.copyOf(periods))
                .report((clock.nowUs() - auditStartUs) / 1e6);
        return paddedKeys == 0 ? report : report.ofPaddedCluster(paddedKeys);
    }

    private Traffic.Measured playWithOperator(
            Traffic traffic, EventLoopGroup loops, Gateways gateways, Listener listener) throws InterruptedException {
        try (var operator = new Operator(new Nodes(nodeUrls, adminKey), loops.next(), gateways::abandon)) {
            Traffic.Measured measured = traffic.play();
            listener.progress("The operator failed " + operator.failed() + " calls that had stored an error");
            return measured;
        }
    }

    private Nodes nodesFor(long runMs, EventLoopGroup loops) throws IOException, InterruptedException {
        Realism realism = workload.client().realism();
        var cluster = new RemoteLedger(new Nodes(nodeUrls, adminKey), RunClock.startingAt(0, 0), loops, AUDIT_PATIENCE);
        if (shopKey.isEmpty()) {
            shopKey = realism.storedKey()
                    ? cluster.makeShopKey("load-" + runMs + '-' + options.part().index())
                    : adminKey;
        }
        return new Nodes(nodeUrls, adminKey, shopKey, cluster.era(), realism.huffman());
    }

    /** If the ledger is behind with them, the audit goes on waiting while the journal grows. */
    private void awaitReleases(RunClock clock, Listener listener) throws InterruptedException {
        Realism realism = workload.client().realism();
        if (realism.deferred() > 0 && !realism.fundsStayPending()) {
            listener.progress("Waiting for the last pending funds to fall due");
            TimeUnit.MICROSECONDS.sleep(
                    workload.durationUs() + (long) (realism.deferredForS() * 1e6) + RELEASE_WITHIN_US - clock.nowUs());
        }
    }

    private void checkCluster(Nodes nodes, EventLoopGroup loops) {
        try {
            new RemoteLedger(nodes, RunClock.startingAt(0, 0), loops, START_PATIENCE).trialBalance();
        } catch (IOException e) {
            throw new LoadFailure(
                    "the cluster at " + nodeUrls.getFirst() + " doesn't serve this key: " + e.getMessage(), e);
        }
    }

    private void noteWhatWasNotPlayed(Findings findings) {
        if (!workload.unknownFields().isEmpty()) {
            findings.gap("the workload has fields that this runner doesn't know: "
                    + String.join(", ", workload.unknownFields()));
        }
        if (workload.client().realism().tls()
                && !nodeUrls.stream().allMatch(url -> url.getScheme().equals("https"))) {
            findings.gap("the workload asks for TLS, and a node's URL isn't https");
        }
        int unplayed = workload.nodeFaults().size() - faults.size();
        if (unplayed > 0) {
            findings.gap(
                    unplayed + " of the workload's node faults were not played; bench plays them, and load doesn't");
        }
    }

    private int suitableWorkers() {
        Workload.Client client = workload.client();
        double requestsPerS = base
                / options.part().count()
                * workload.peakRate()
                * (1 + client.statusReadsPerCheckout() + client.balanceReadsPerCheckout());
        // Half the cores at most, since the collector and often the gateway share them.
        return Math.clamp(
                (long) Math.ceil(requestsPerS / REQUESTS_PER_S_A_WORKER),
                1,
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
    }

    private long skewUs() {
        boolean oneMachine = Stream.concat(nodeUrls.stream(), gatewayUrls.stream())
                .allMatch(url -> WebUrls.hostOf(url).matches("localhost|127\\.[0-9.]+|\\[::1]"));
        return oneMachine ? ONE_MACHINE_SKEW_US : MANY_MACHINES_SKEW_US;
    }

    private void checkMemory() {
        double checkouts = workload.checkoutsPerBase() * base / options.part().count();
        double bytes = checkouts
                * (BYTES_A_CHECKOUT
                        + BYTES_A_LEG * workload.meanCartSize()
                        + BYTES_A_MARKET_LEG
                                * workload.meanCartSize()
                                * workload.client().marketplace().ordersPerCheckout());
        if (bytes > Runtime.getRuntime().maxMemory()) {
            throw new LoadFailure(String.format(
                    Locale.ROOT,
                    "auditing %,.0f checkouts needs a heap of about %.1f GB, and this one has %.1f GB; raise -Xmx in TPAY_JAVA_OPTS, or share the run with --part",
                    checkouts,
                    bytes / 1e9,
                    Runtime.getRuntime().maxMemory() / 1e9));
        }
    }
}
