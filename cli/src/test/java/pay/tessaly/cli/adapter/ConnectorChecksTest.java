package pay.tessaly.cli.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.io.NettyLoop;
import pay.tessaly.cluster.io.ReactorIo;
import pay.tessaly.cluster.placement.ClusterSettings;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.replica.LossConsent;
import pay.tessaly.engine.gateway.GatewayFlags;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.StatedProfile;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.GatewayServer;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.gatewaysimulator.stripe.FakeStripe;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.Protocol;
import pay.tessaly.node.Connected;
import pay.tessaly.node.Server;
import pay.tessaly.node.ServerConfig;
import pay.tessaly.stripe.StripeConnector;
import picocli.CommandLine;

/**
 * Runs the checks of {@code check-gateway} against a node's connector and the fake Stripe. Those of the feed need a cluster, which the
 * simulation's suites have. Those that capture a hold twice are left out, since the connector then shows the one capture.
 */
class ConnectorChecksTest {
    private static final String KEY = "sk_test_fake";
    private static final String SECRET = "whsec_Y2hlY2stZ2F0ZXdheQ==";
    private static final long DAY_MS = 86_400_000;
    private static final long TIMEOUT_MS = 30_000;

    /** By {@link Sandbox#order}: an authorization, a refund and a payout. */
    private static final List<Integer> CALLS_WITH_KEYS = List.of(0, 3, 4);

    @TempDir
    Path folder;

    @Test
    void theConnectorKeepsAnAdaptersContract() throws Exception {
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        EventLoopGroup loops = ReactorIo.newLoops("connector", 1);
        try (var fake =
                new GatewayServer(anyPort, 1, KEY, SECRET, Schedule.steady(Weather.INSTANT), new FakeStripe(SECRET))) {
            URI url = URI.create("http://127.0.0.1:" + fake.port());
            new AdminClient(url, KEY).require("PUT", "/sim/provider", "{\"rate\": 0, \"endpoint_rate\": 0}");
            EventLoop loop = loops.next();
            var terms = new ClusterTerms(connectorOfANode(loop, url));
            check((request, timeoutMs, then) -> loop.execute(() -> terms.send(request, timeoutMs, then)));
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private static void check(HttpGateway.Endpoint connector) {
        StatedProfile stated = AccountCheck.profileOf(new Adapter(connector, KEY, GatewayProfile.STANDARD, TIMEOUT_MS));
        var unnamed = new Adapter(connector, KEY, stated.promises(), TIMEOUT_MS);
        Adapter adapter = AccountCheck.naming(unnamed, stated.account());
        Sandbox sandbox = CommandLine.populateCommand(
                new Sandbox(), "--token=pm_card_visa", "--declined-token=tok_decline", "--challenged-token=tok_3ds");
        sandbox.oneCapture = stated.promises().oneCapture();
        var protocol = new ProtocolChecks(adapter, sandbox);
        var profile = new ProfileChecks(adapter, sandbox, Sandbox.CALLS, 1000, stated.keyTtlMs());

        // This comes first, since its sales fund the payouts.
        assertThat(profile.listsCaptures().verdict()).isEqualTo(Finding.Verdict.PASSED);
        List<Supplier<Finding>> checks = List.of(
                new AccountCheck(unnamed, sandbox, stated.account())::run,
                new HoldsCheck(adapter, sandbox)::run,
                protocol::credentials,
                protocol::declines,
                protocol::challenge,
                protocol::lengths,
                profile::keyTtl);
        assertThat(Parallel.all(checks)).map(Finding::verdict).containsOnly(Finding.Verdict.PASSED);
        CALLS_WITH_KEYS.forEach(protocol::race);
    }

    /** The node is never started. It dials its gateway all the same, to learn the time. */
    private HttpGateway.Endpoint connectorOfANode(EventLoop loop, URI stripe) throws Exception {
        CompletableFuture<HttpGateway.Endpoint> connector = new CompletableFuture<>();
        var dialer = new GatewayLinks.Dialer() {
            @Override
            public HttpGateway.Endpoint dial(int reactor, URI url) {
                return new Connected(new HttpClient(loop, url, null, Protocol.NEGOTIATED));
            }

            @Override
            public HttpGateway.Endpoint watch(int reactor, HttpGateway.Endpoint builtIn) {
                connector.complete(builtIn);
                return builtIn;
            }
        };
        var node = new NodeConfig(
                new Member("n", "n", "", ShardKinds.ALL, 1, Member.State.ACTIVE),
                List.of("n"),
                new LossConsent("n"),
                1 << 20,
                NodeConfig.KEY_HASH_BITS,
                Runtime.getRuntime().maxMemory(),
                ClusterSettings.NONE,
                FeatureLevel.LATEST);
        var config = new ServerConfig(
                node,
                KEY,
                new GatewayFlags(List.of(stripe), KEY, DAY_MS, null, false),
                new WebhookSecret(SECRET),
                new Seal(KEY),
                false,
                new StripeConnector("", Set.of()));
        Loop reactor = new NettyLoop(loop);
        var host =
                new Host(List.of(reactor), (_, _, _) -> {}, new FileDisk(folder), loop, () -> loop, () -> loop, _ -> {
                    throw new IllegalStateException("it has no archive");
                });
        var _ = new Server(config, host, dialer, (_, _) -> {
            throw new IllegalStateException("it has no webhooks");
        });
        return connector.get(TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }
}
