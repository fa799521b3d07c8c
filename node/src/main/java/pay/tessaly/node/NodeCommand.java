package pay.tessaly.node;

import com.sun.management.OperatingSystemMXBean;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.console.SandboxRoutes;
import pay.tessaly.api.payments.CallbackRoute;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.host.Bursts;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ReactorRoles;
import pay.tessaly.cluster.io.Archives;
import pay.tessaly.cluster.io.Fatal;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.io.NettyLoop;
import pay.tessaly.cluster.io.PeerNetwork;
import pay.tessaly.cluster.io.ReactorIo;
import pay.tessaly.cluster.io.Scheduling;
import pay.tessaly.cluster.io.Workers;
import pay.tessaly.cluster.objects.ArchiveKey;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.replica.LossConsent;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.HttpServer;
import pay.tessaly.http.Identity;
import pay.tessaly.http.OpenFiles;
import pay.tessaly.http.Protocol;
import pay.tessaly.http.Proxies;
import pay.tessaly.http.ReloadingSslContext;
import picocli.CommandLine.Mixin;

/** Runs a {@link Server} on real sockets and files. */
public abstract class NodeCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
    private static final long LEAVE_STEP_NS = 100_000_000;
    private static final int MAX_LEAVE_STEPS = 50;

    /** After its last shard is handed over: time for load balancers to notice. */
    private static final long LINGER_NS = 1_200_000_000;

    /** With fewer, each reactor fills its own packets, and handing them to another thread costs more than it saves. */
    private static final int MIN_NODES_FOR_ONE_CONNECTION = 6;

    private static final Duration DRAIN = Duration.ofSeconds(2);

    @Mixin
    private NodeOptions options;

    @Override
    public Integer call() throws InterruptedException {
        Fatal.flushLogBy(NodeLog::close);
        Running node;
        try {
            node = start();
        } catch (IllegalArgumentException | UncheckedIOException | Format.UnknownVersionException refusal) {
            NodeLog.close();
            System.err.println("tpay node: " + refusal.getMessage());
            return 1;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> leave(node)));
        Thread.currentThread().join();
        return 0;
    }

    /** Called just before the node starts. It must return at once. */
    protected abstract void warmUp(Node node);

    private record Running(Server server, HttpServer http) {}

    private Running start() {
        // The JVM would remember a name's address for 30 s, and that it has none for 10.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        ServerConfig config = options.config();
        Collector collector = options.collector();
        Proxies.problems().forEach(problem -> LOG.error("every call that needs this proxy will fail: {}", problem));
        NativeLibraries.load();
        Identity clients = options.towardsClients();
        Identity peers = options.towardsPeers();
        InetSocketAddress http = options.local(options.http, clients);
        InetSocketAddress listen = options.local(options.listen, peers);
        var tls = new NodeTls(clients, peers);
        ReactorRoles roles = ReactorRoles.ofCores(options.loops);
        EventLoopGroup group = ReactorIo.newLoops("reactor", roles.pairs());
        EventLoopGroup fronts = roles.count() == 1 ? group : ReactorIo.newLoops("reactor-front", roles.pairs());
        List<EventLoop> loops = new ArrayList<>();
        Stream.of(group, fronts).distinct().forEach(each -> each.forEach(loop -> loops.add((EventLoop) loop)));
        loops.forEach(loop -> loop.execute(Scheduling::wakePromptly));
        for (int reactor = 0; reactor < roles.firstFront(); reactor++) {
            ReactorIo.paceBy(loops.get(reactor), loops.get(roles.frontOf(reactor)));
        }
        PeerNetwork network = new PeerNetwork(
                loops, config.node().self().address(), NodeOptions.secret("TPAY_CLUSTER_SECRET"), tls.betweenPeers());
        Host host = new Host(
                loops.stream().<Loop>map(NettyLoop::new).toList(),
                network,
                new FileDisk(options.data),
                Workers.prompt("log"),
                () -> Workers.yielding("shard"),
                () -> Workers.yielding("background"),
                new Archives(ArchiveKey.fromEnvironment(NodeOptions::secret), options.data));
        var sockets = new Fronts(host.loops());
        Server server = new Server(
                config,
                host,
                sockets.gateways((reactor, url) -> endpoint(loops.get(reactor), url, Protocol.NEGOTIATED)),
                sockets.webhooks((reactor, origin) ->
                        new Connected(HttpClient.forNotices(loops.get(reactor), origin, Fatal::runOrHalt))),
                SandboxRoutes.at(
                        System.getenv(SandboxRoutes.URL_VARIABLE),
                        config.adminKey(),
                        url -> loops.stream()
                                .map(loop -> endpoint(loop, url, Protocol.HTTP_1_1))
                                .toList()));
        server.meters().reactors().getFirst().watch(HeapMeters::addTo);
        server.meters().reactors().getFirst().watch(NodeLog::addTo);
        ReloadingSslContext httpTls = tls.await().http();
        watchExpiry(server, httpTls, "clients");
        watchExpiry(server, tls.await().accepting(), "nodes");
        acceptLossIfNamed(config.node().lossConsent(), host, server.node().view());
        View view = server.node().view();
        OpenFiles.OF_PROCESS.requireRoomForPeers(2
                * roles.count()
                * (view.hasPlacement() ? view.placement().members().size() : 0));
        network.limitStrangers(OpenFiles.OF_PROCESS.forStrangers());
        network.shareConnections(roles.pairs(), () -> view.memberCount() >= MIN_NODES_FOR_ONE_CONNECTION);
        network.require(server.node()::requiredLevel);
        network.listen(group, listen, server.node()::receive);
        HttpServer served = HttpServer.start(
                fronts,
                http,
                httpTls,
                loop -> server.handler(loops.indexOf(loop)),
                target -> config.connector() == null
                        ? HttpServer.BODY_BYTES_MAX
                        : CallbackRoute.bodyLimitWithConnector(target));
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        server.node().meterProcessBy(() -> system.getProcessCpuTime() / 1000);
        warmUp(server.node());
        server.node().start();
        server.overviews().start(options.consoleUrl(http, httpTls != null));
        if (collector != null) {
            SpanExport.start(
                    collector,
                    options.name,
                    server.meters().spans(),
                    host.loops().getFirst());
        }
        Scheduling.lowerJvmThreadsOnceWarm();
        Scheduling.spreadThreads();
        LOG.info(
                "node {} serves clients at {} and nodes at {}, on {} cores",
                options.name,
                options.http,
                options.listen,
                options.loops);
        return new Running(server, served);
    }

    private void acceptLossIfNamed(LossConsent consent, Host host, View view) {
        ArchiveSetting archive = view.hasPlacement() ? ArchiveSetting.of(view.placement()) : null;
        if (options.startsWithoutArchive) {
            LOG.warn(
                    "this node may start without checking its data folder against the archive; leave --start-without-archive out next time");
            consent.forcedStart().giveUpArchive();
        }
        boolean isNamed = consent.redeem(host, options.acceptedLosses);
        if (isNamed) {
            LOG.warn("the loss of data that halted this node's shards is accepted");
        } else if (!options.acceptedLosses.isEmpty()
                && archive != null
                && archive.stage() != ArchiveSetting.Stage.COPYING) {
            LOG.error(
                    "--accept-data-loss is refused, since it would spoil the archive; use `tpay restore --take-over`");
        } else if (!options.acceptedLosses.isEmpty()) {
            LOG.warn("--accept-data-loss has no effect, since it lacks a name from this node's last run");
        }
    }

    private static void watchExpiry(Server server, @Nullable ReloadingSslContext tls, String shownTo) {
        if (tls != null) {
            server.meters()
                    .reactors()
                    .getFirst()
                    .watch(readings -> readings.add(
                            Metric.CERTIFICATE_EXPIRY_TIMESTAMP_SECONDS,
                            tls.expiry().getEpochSecond(),
                            shownTo));
        }
    }

    private static HttpClient client(EventLoop loop, URI url, Protocol protocol) {
        var bursts = new Bursts(
                (delayMs, task) -> loop.schedule(task, delayMs, TimeUnit.MILLISECONDS), () -> System.nanoTime() / 1000);
        return new HttpClient(loop, url, null, protocol, task -> bursts.execute(() -> Fatal.runOrHalt(task)));
    }

    private static HttpGateway.Endpoint endpoint(EventLoop loop, URI url, Protocol protocol) {
        return new Connected(client(loop, url, protocol));
    }

    private static void leave(Running running) {
        Node node = running.server.node();
        LOG.info("handing over this node's shards before it stops");
        int stuckSteps = 0;
        while (stuckSteps < MAX_LEAVE_STEPS && (!node.leave() || running.server.awaitsGateway())) {
            LockSupport.parkNanos(LEAVE_STEP_NS);
            stuckSteps += node.hasPacedLeaving() ? 0 : 1;
        }
        LockSupport.parkNanos(LINGER_NS);
        running.http.drain(DRAIN);
        // A clean stop exits with 0, where the JVM would report the signal.
        Fatal.halt(0);
    }
}
