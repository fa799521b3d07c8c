package pay.tessaly.daemon.rehearsal;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.unix.DomainSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.io.Fatal;
import pay.tessaly.cluster.io.NettyLoop;
import pay.tessaly.cluster.io.Workers;
import pay.tessaly.cluster.placement.ClusterSettings;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.replica.LossConsent;
import pay.tessaly.engine.gateway.GatewayFlags;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.gatewaysimulator.rules.SimulatedGateway;
import pay.tessaly.gatewaysimulator.rules.Surroundings;
import pay.tessaly.http.Handler;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.HttpServer;
import pay.tessaly.http.Protocol;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.node.Connected;
import pay.tessaly.node.Fronts;
import pay.tessaly.node.Server;
import pay.tessaly.node.ServerConfig;

/**
 * Three nodes and a simulated gateway on one thread, with the classes that a real node runs. It is given nothing of the real
 * node's. Its secrets are fresh, its disks are in the heap, and its only sockets are Unix ones to itself.
 */
final class ScratchCluster {
    static final List<String> NAMES = List.of("scratch-1", "scratch-2", "scratch-3");
    static final int NOBODY = -1;

    /** Small, so that checkpoints come often. */
    private static final int LOG_SEGMENT_BYTES = 256 << 10;

    private final String adminKey = freshSecret();
    private final String clusterSecret = freshSecret();
    private final String gatewayKey = freshSecret();
    private final String webhookSecret = "whsec_" + freshSecret();
    private final EventLoopGroup group;
    private final EventLoop loop;
    /** Each node has it twice, so that calls cross to a front reactor as they do on a real one. */
    private final Loop reactor;

    private final DomainSocketAddress gateway;
    private final List<Node> nodes = new ArrayList<>();
    private final List<DomainSocketAddress> apis = new ArrayList<>();
    private int cutOff = NOBODY;

    /** @param group has one loop. Shutting it down ends the cluster */
    ScratchCluster(EventLoopGroup group, Weather weather) {
        this.group = group;
        loop = group.next();
        reactor = new NettyLoop(loop);
        var surroundings = new WithoutCallbacks(loop);
        var simulator = new SimulatedGateway(gatewayKey, webhookSecret, 1, 1);
        simulator.schedule(Schedule.steady(weather), surroundings.nowUs());
        gateway = serve(simulator.handler(surroundings));
        for (String name : NAMES) {
            Host host = host(name);
            var server = new Server(
                    config(name),
                    host,
                    new Fronts(host.loops()).gateways((_, _) -> new Connected(connect(gateway, Protocol.NEGOTIATED))),
                    (_, _) -> {
                        throw new IllegalStateException("a rehearsal has no webhooks");
                    });
            nodes.add(server.node());
            apis.add(serve(server.handler(1)));
        }
        nodes.forEach(Node::start);
    }

    /** Its 32 hexadecimal digits are valid Base64 too, as a webhook's secret must be. */
    private static String freshSecret() {
        return UUID.randomUUID().toString().replace("-", "");
    }

    private ServerConfig config(String name) {
        var self = new Member(name, name, "", ShardKinds.ALL, 1, Member.State.ACTIVE);
        var flags = new GatewayFlags(
                List.of(URI.create("http://gateway.invalid")),
                gatewayKey,
                Duration.ofDays(1).toMillis(),
                null,
                false);
        var node = new NodeConfig(
                self,
                NAMES,
                new LossConsent(name),
                LOG_SEGMENT_BYTES,
                NodeConfig.KEY_HASH_BITS,
                Runtime.getRuntime().maxMemory(),
                ClusterSettings.NONE,
                FeatureLevel.LATEST);
        return new ServerConfig(
                node, adminKey, flags, new WebhookSecret(webhookSecret), new Seal(clusterSecret), false, null);
    }

    private Host host(String name) {
        return new Host(
                List.of(reactor, reactor),
                (_, address, packet) -> carry(name, NAMES.indexOf(address), packet),
                new HeapDisk(),
                Workers.prompt("scratch-log"),
                () -> Workers.prompt("scratch-shard"),
                () -> Workers.prompt("scratch-background"),
                _ -> {
                    throw new IllegalStateException("a rehearsal has no archive");
                });
    }

    private void carry(String from, int to, byte[] packet) {
        if (to != cutOff && NAMES.indexOf(from) != cutOff) {
            nodes.get(to).receive(from, packet);
        }
    }

    /** The name is in the abstract namespace, and so makes no file. */
    private DomainSocketAddress serve(Handler handler) {
        var address = new DomainSocketAddress("\0tpay-rehearsal-" + UUID.randomUUID());
        HttpServer.start(group, address, null, _ -> handler);
        return address;
    }

    private HttpClient connect(DomainSocketAddress address, Protocol protocol) {
        return HttpClient.overDomainSocket(loop, address, protocol, Fatal::runOrHalt);
    }

    HttpClient connect(int node, Protocol protocol) {
        return connect(apis.get(node), protocol);
    }

    String adminKey() {
        return adminKey;
    }

    /** On the loop. Whichever node was cut off before is back. */
    void cutOff(int node) {
        cutOff = node;
        if (node != NOBODY) {
            nodes.forEach(each -> each.onConnectionClosed(NAMES.get(node)));
        }
    }

    boolean isCutOff(int node) {
        return node == cutOff;
    }

    private record WithoutCallbacks(EventLoop loop) implements Surroundings {
        @Override
        public long nowUs() {
            return 1000 * System.currentTimeMillis();
        }

        @Override
        public void schedule(long delayUs, Runnable task) {
            loop.schedule(task, delayUs, TimeUnit.MICROSECONDS);
        }

        @Override
        public void post(URI node, Request request, long timeoutMs, Consumer<Response> onResponse) {
            loop.execute(() -> onResponse.accept(Response.NOT_SENT));
        }
    }
}
