package pay.tessaly.node;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.console.SandboxRoutes;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.io.PeerNetwork;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.replica.LossConsent;
import pay.tessaly.engine.gateway.GatewayFlags;
import pay.tessaly.engine.gateway.GatewaySettings;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Hosts;
import pay.tessaly.http.Identity;
import pay.tessaly.http.WebUrls;
import pay.tessaly.stripe.StripeSettings;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags and secrets of {@code tpay node}. A wrong one throws {@link IllegalArgumentException} and names the cause. */
final class NodeOptions {

    private static final int MIN_ADMIN_KEY_CHARS = 16;

    /** More loops than this only make smaller batches. */
    private static final int MAX_DEFAULT_LOOPS = 8;

    @Option(names = "--name", required = true, description = "The node's lasting name.")
    String name;

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description = "The folder that it keeps its state in.")
    Path data;

    @Option(names = "--http", required = true, paramLabel = "HOST:PORT", description = "Where clients connect.")
    String http;

    @Option(names = "--listen", required = true, paramLabel = "HOST:PORT", description = "Where other nodes connect.")
    String listen;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "How other nodes reach --listen (default: --listen).")
    @Nullable
    String advertise;

    @Option(
            names = "--join",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The advertised addresses of a few members.")
    List<String> join;

    @Option(
            names = "--gateway",
            split = ",",
            paramLabel = "URL",
            description =
                    "The card gateway, unless STRIPE_SECRET_KEY selects Stripe. The number and order of several are fixed by init; `tpay gateways` adds more.")
    List<String> gateways = new ArrayList<>();

    @Mixin
    GatewayOptions declared;

    @Option(names = "--zone", defaultValue = "", description = "Replicas of a shard are kept in different zones.")
    String zone;

    @Option(
            names = "--roles",
            split = ",",
            defaultValue = "orchestrator,ledger",
            paramLabel = "ROLE",
            description = "What it hosts (default: ${DEFAULT-VALUE}).")
    List<String> roles;

    @Option(
            names = "--tls",
            paramLabel = "DIR",
            description = "This node's folder from `tpay certs`: TLS for clients, and mutual TLS between nodes.")
    @Nullable
    Path tls;

    @Option(
            names = "--http-tls",
            paramLabel = "DIR",
            description = "Another tls.crt and tls.key to show to clients (default: --tls).")
    @Nullable
    Path httpTls;

    @Option(names = "--insecure", description = "Allow plain text on an address other than loopback.")
    boolean insecure;

    @Option(
            names = "--accept-data-loss",
            arity = "0..1",
            split = ",",
            paramLabel = "NAME",
            description =
                    "Let halted shards go on from what is left of their data. The log of the node's last run gives the NAME, which works once.")
    List<String> acceptedLosses = new ArrayList<>();

    @Option(
            names = "--start-without-archive",
            description =
                    "After all nodes have stopped, start though the archive's store is down. Old copies of data folders then go unnoticed.")
    boolean startsWithoutArchive;

    @Option(names = "--access-log", description = "Log a line for every request. It costs CPU at high rates.")
    boolean accessLog;

    @Option(
            names = "--otlp-url",
            paramLabel = "URL",
            defaultValue = "${env:TPAY_OTLP_URL:-}",
            description =
                    "Send the spans of sampled requests to this OpenTelemetry collector, over HTTP (default: TPAY_OTLP_URL).")
    String otlpUrl = "";

    final int loops = Math.min(MAX_DEFAULT_LOOPS, Runtime.getRuntime().availableProcessors());

    ServerConfig config() {
        require(Ids.isValid(name), "--name " + Ids.RULE);
        require(ShardKinds.ALL.containsAll(roles), "--roles takes orchestrator, ledger or both");
        StripeSettings stripe = stripe();
        List<URI> gatewayUrls = gatewayUrls(stripe != null);
        gatewayUrls.forEach(url -> requirePrivate("--gateway", url));
        String address = address();
        byte[] literal = NetUtil.createByteArrayFromIpAddressString(
                PeerNetwork.parse(address).getHostString());
        require(
                literal == null || !Arrays.equals(literal, new byte[literal.length]),
                "other nodes can't reach " + address + "; set --advertise");
        List<String> seeds =
                join.stream().map(each -> peerAddress("--join", each)).toList();
        Member self = new Member(name, address, zone, roles, loops, Member.State.ACTIVE);
        return new ServerConfig(
                new NodeConfig(
                        self,
                        seeds,
                        new LossConsent(HexFormat.of().toHexDigits(new SecureRandom().nextInt())),
                        NodeConfig.LOG_SEGMENT_BYTES,
                        NodeConfig.KEY_HASH_BITS,
                        Runtime.getRuntime().maxMemory(),
                        GatewaySettings.of(
                                gatewayUrls, declared.keyTtlMs(), System.getenv(SandboxRoutes.URL_VARIABLE) != null),
                        FeatureLevel.LATEST),
                adminKey(),
                new GatewayFlags(
                        gatewayUrls,
                        stripe == null ? bearerKey("TPAY_GATEWAY_KEY") : stripe.key(),
                        declared.keyTtlMs(),
                        declared.profile(),
                        insecure),
                read(
                        "TPAY_WEBHOOK_SECRET is wrong:",
                        stripe == null ? secret("TPAY_WEBHOOK_SECRET").strip() : unknownSecret(),
                        WebhookSecret::new),
                new Seal(secret("TPAY_CLUSTER_SECRET")),
                accessLog,
                stripe == null ? null : stripe.connector());
    }

    /** A node that has an adapter's key goes on using that adapter, which may well share its environment. */
    private static @Nullable StripeSettings stripe() {
        UnaryOperator<String> environment = name -> Objects.requireNonNullElse(System.getenv(name), "");
        return environment.apply("TPAY_GATEWAY_KEY").isEmpty() ? StripeSettings.in(environment) : null;
    }

    /** A connector checks its provider's events itself, so nobody is to sign an adapter's callbacks. */
    private static String unknownSecret() {
        return "whsec_" + Base64.getEncoder().encodeToString(new SecureRandom().generateSeed(32));
    }

    /** A node that serves on every address is found at its advertised host. */
    String consoleUrl(InetSocketAddress bound, boolean hasTls) {
        String where = bound.getAddress().isAnyLocalAddress()
                ? address().replaceFirst("[0-9]+$", Integer.toString(bound.getPort()))
                : http;
        return (hasTls ? "https://" : "http://") + where;
    }

    private String address() {
        return advertise == null ? peerAddress("--listen", listen) : peerAddress("--advertise", advertise);
    }

    private String peerAddress(String flag, String written) {
        String subject = flag + ' ' + written;
        String address = read(subject, written, Hosts::addressToAscii);
        if (tls != null) {
            read(subject, PeerNetwork.parse(address).getHostString(), Hosts::inCertificate);
        }
        return address;
    }

    private List<URI> gatewayUrls(boolean isStripe) {
        require(isStripe || !gateways.isEmpty(), "give --gateway, or set STRIPE_SECRET_KEY and not TPAY_GATEWAY_KEY");
        require(!isStripe || gateways.size() <= 1, "with STRIPE_SECRET_KEY, --gateway takes one address at most");
        return (gateways.isEmpty() ? List.of(StripeSettings.URL) : gateways)
                .stream().map(url -> read("--gateway", url, WebUrls::parseBase)).toList();
    }

    @Nullable
    Collector collector() {
        if (otlpUrl.isBlank()) {
            return null;
        }
        URI url = read("--otlp-url", otlpUrl, WebUrls::parseBase);
        requirePrivate("--otlp-url", url);
        return Collector.of(url, System.getenv().getOrDefault(Collector.HEADERS_VARIABLE, ""));
    }

    private void requirePrivate(String flag, URI url) {
        if (!insecure && url.getScheme().equals("http")) {
            InetSocketAddress resolved = new InetSocketAddress(WebUrls.hostOf(url), 0);
            require(
                    !resolved.isUnresolved(),
                    "the host of " + flag + ' ' + url
                            + " is unknown; if it comes later, use https, or pass --insecure");
            require(
                    isLoopback(resolved),
                    flag + ' ' + url + " would carry plain text over the network; use https, or pass --insecure");
        }
    }

    /** Puts the subject before the reader's refusal. */
    private static <T> T read(String subject, String written, Function<String, T> reader) {
        try {
            return reader.apply(written.strip());
        } catch (IllegalArgumentException wrong) {
            throw new IllegalArgumentException(subject + ' ' + wrong.getMessage(), wrong);
        }
    }

    /** An address to listen on. */
    InetSocketAddress local(String address, @Nullable Identity identity) {
        InetSocketAddress written = PeerNetwork.parse(read(address, address, Hosts::addressToAscii));
        InetSocketAddress resolved = new InetSocketAddress(written.getHostString(), written.getPort());
        require(!resolved.isUnresolved(), "the host of " + address + " is unknown");
        require(
                insecure || identity != null || isLoopback(resolved),
                address + " would carry plain text over the network; use --tls, or pass --insecure");
        return resolved;
    }

    private static boolean isLoopback(InetSocketAddress address) {
        return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    }

    @Nullable
    Identity towardsPeers() {
        return tls == null
                ? null
                : new Identity(tls, PeerNetwork.parse(address()).getHostString());
    }

    @Nullable
    Identity towardsClients() {
        return httpTls == null || httpTls.equals(tls) ? towardsPeers() : new Identity(httpTls);
    }

    private static String adminKey() {
        String key = bearerKey("TPAY_ADMIN_KEY");
        require(
                key.length() >= MIN_ADMIN_KEY_CHARS,
                "TPAY_ADMIN_KEY must have at least " + MIN_ADMIN_KEY_CHARS
                        + " characters; make one with `openssl rand -hex 24`");
        return key;
    }

    /** A file's line break may come with it, and no header could carry that. */
    private static String bearerKey(String variable) {
        String key = secret(variable).strip();
        require(key.matches("[ -~]+"), variable + " goes into a header, and so must be printable ASCII");
        return key;
    }

    static String secret(String variable) {
        String value = Objects.requireNonNullElse(System.getenv(variable), "");
        require(!value.isBlank(), "set " + variable + " in the environment");
        return value;
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
