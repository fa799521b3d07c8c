package pay.tessaly.cli.local;

import static java.util.stream.Collectors.joining;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.Founding.Shape;
import pay.tessaly.daemon.rehearsal.RehearsingNodeCommand;
import pay.tessaly.http.Trust;

/** A simulated gateway and some nodes, each a process of its own that dies with this one. */
public final class LocalCluster implements Closeable {
    private static final String NODE_LAUNCHER = "TPAY_NODE_LAUNCHER";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration STOP_GRACE = Duration.ofSeconds(30);
    private static final int SEED_NODES = 3;

    private final Spec spec;
    private final @Nullable Authority authority;
    private final IntFunction<Extras> extras;
    private final Child gateway;
    private final List<LocalNode> nodes;
    private final @Nullable Relays relays;

    /**
     * What to start. {@code folder} gets a data folder for each node and a log for each process. {@code relayed} sends
     * the traffic between nodes through {@link Relays}. The gateway of a {@code lasting} cluster keeps its operations when stopped,
     * and its nodes are told all that it offers.
     */
    public record Spec(
            Path folder,
            Shape shape,
            Ports ports,
            Secrets secrets,
            @Nullable CpuSet nodeCpus,
            Duration gatewayKeyTtl,
            boolean relayed,
            boolean lasting) {
        /** For one run. */
        public Spec(
                Path folder,
                Shape shape,
                Ports ports,
                Secrets secrets,
                @Nullable CpuSet nodeCpus,
                Duration gatewayKeyTtl,
                boolean relayed) {
            this(folder, shape, ports, secrets, nodeCpus, gatewayKeyTtl, relayed, false);
        }

        public static Spec plain(Path folder, Ports ports, Secrets secrets) {
            Shape shape = Shape.fullyReplicated(ports.nodes());
            return new Spec(folder, shape, ports, secrets, null, Duration.ofHours(24), false, true);
        }
    }

    /** @param bucket null for a folder beside the nodes' data */
    public record Archiving(@Nullable String bucket, boolean trails) {}

    /** More arguments and environment variables for one node. */
    public record Extras(List<String> arguments, Map<String, String> variables) {}

    /** Starts no process yet. */
    public LocalCluster(Spec spec) throws IOException {
        this(spec, false);
    }

    /** With {@code tls}, every connection uses it, and this process comes to trust the cluster's authority. */
    public LocalCluster(Spec spec, boolean tls) throws IOException {
        this(spec, tls, Map.of());
    }

    /** @param nodeVariables more environment variables for each node */
    public LocalCluster(Spec spec, boolean tls, Map<String, String> nodeVariables) throws IOException {
        this(spec, tls, _ -> new Extras(List.of(), nodeVariables), List.of());
    }

    /** @param extras by the node's index */
    public LocalCluster(Spec spec, boolean tls, IntFunction<Extras> extras, List<String> forGateway)
            throws IOException {
        this.extras = extras;
        this.spec = spec;
        Files.createDirectories(spec.folder());
        authority = tls ? new Authority(spec.folder().resolve("certs")) : null;
        if (authority != null) {
            Trust.add(authority.certificateFile());
        }
        nodes = new CopyOnWriteArrayList<>(
                IntStream.range(0, spec.shape().nodes()).mapToObj(this::node).toList());
        gateway = child("gateway", gatewayArguments(forGateway), spec.secrets().environment(), null);
        relays = spec.relayed()
                ? new Relays(
                        spec.ports(),
                        nodes.stream()
                                .<Supplier<Optional<Long>>>map(node -> node.process()::pid)
                                .toList())
                : null;
    }

    /** Starts every process, founds the cluster unless its data exists, and returns once every node is ready. */
    public Survival start() throws InterruptedException {
        return start(null);
    }

    public Survival start(@Nullable Archiving archiving) throws InterruptedException {
        gateway.start();
        Survival survival = startNodes(archiving);
        founding().awaitGateway(new AdminClient(gatewayUrl(), spec.secrets().gatewayKey()));
        return survival;
    }

    private Founding founding() {
        return new Founding(START_TIMEOUT, this::requireNoCrash, System.out::println);
    }

    /** For a caller that serves the gateway's port itself. */
    public Survival startNodes(@Nullable Archiving archiving) throws InterruptedException {
        nodes.forEach(node -> node.process().start());
        Founding founding = founding();
        Survival survival = founding.initLocal(
                        admin(nodes.getFirst()), spec.shape(), archiving != null, System.getenv(NODE_LAUNCHER) == null)
                .survival();
        if (archiving != null) {
            // First, since no shard starts while an archive that is on is missing.
            var enabling = ArchiveEnabling.during(founding, admin(nodes.getFirst()), System.out::println);
            if (archiving.bucket == null) {
                enabling.keepIn(spec.folder(), archiving.trails);
            } else {
                enabling.enable(archiving.bucket, false, archiving.trails);
            }
        }
        for (LocalNode node : nodes) {
            founding.awaitReady(admin(node));
        }
        return survival;
    }

    /** Starts one more node, which the ports must have room for. */
    public LocalNode join() {
        LocalNode node = node(nodes.size());
        nodes.add(node);
        node.process().start();
        return node;
    }

    public Path folder() {
        return spec.folder();
    }

    public List<LocalNode> nodes() {
        return List.copyOf(nodes);
    }

    public List<URI> nodeUrls() {
        return nodes.stream().map(LocalNode::url).toList();
    }

    public Child gateway() {
        return gateway;
    }

    public URI gatewayUrl() {
        return url(spec.ports().gateway());
    }

    public AdminClient admin(LocalNode node) {
        return new AdminClient(node.url(), spec.secrets().adminKey());
    }

    public Relays relays() {
        if (relays == null) {
            throw new IllegalStateException("this cluster was started without relays");
        }
        return relays;
    }

    /** Describes each process that ended without being told to. */
    public List<String> crashes() {
        return processes().flatMap(process -> process.crash().stream()).toList();
    }

    @Override
    public void close() throws IOException {
        processes().map(process -> process.stop(STOP_GRACE)).toList().forEach(CompletableFuture::join);
        if (relays != null) {
            relays.close();
        }
    }

    private void requireNoCrash() {
        List<String> crashes = crashes();
        if (!crashes.isEmpty()) {
            throw new CommandFailure(crashes.getFirst());
        }
    }

    private Stream<Child> processes() {
        return Stream.concat(Stream.of(gateway), nodes.stream().map(LocalNode::process));
    }

    private List<String> gatewayArguments(List<String> more) {
        List<String> arguments = new ArrayList<>(List.of(
                "gateway",
                "--listen=" + Ports.address(spec.ports().gateway()),
                "--key-ttl=" + keyTtl(),
                "--callback=" + commaList(nodes.size(), node -> url(spec.ports().http(node)))));
        arguments.addAll(more);
        if (spec.secrets().areForFakeStripe()) {
            arguments.add("--stripe");
        }
        if (spec.lasting()) {
            arguments.add("--state=" + spec.folder().resolve("gateway.state"));
        }
        // A gateway that was killed has saved no state, and the nodes would refuse another account for good.
        arguments.add("--account=acct-local-" + spec.ports().gateway());
        return arguments;
    }

    private LocalNode node(int index) {
        String name = "n" + (index + 1);
        Path data = spec.folder().resolve(name);
        Ports ports = spec.ports();
        List<String> arguments = new ArrayList<>(List.of(
                "node",
                "--name=" + name,
                "--data=" + data,
                "--http=" + Ports.address(ports.http(index)),
                "--listen=" + Ports.address(ports.listen(index)),
                "--advertise=" + advertised(index),
                "--join=" + commaList(SEED_NODES, this::advertised),
                "--gateway=" + gatewayUrl(),
                "--gateway-key-ttl=" + keyTtl()));
        Extras more = extras.apply(index);
        arguments.addAll(more.arguments());
        Map<String, String> environment = new HashMap<>(spec.secrets().nodeEnvironment());
        environment.putAll(more.variables());
        String javaOptions = System.getenv("TPAY_NODE_JAVA_OPTS");
        if (javaOptions != null) {
            environment.put("TPAY_JAVA_OPTS", javaOptions.replace("{name}", name));
        }
        CpuSet allCpus = spec.nodeCpus();
        if (allCpus == null) {
            // Nodes that share a machine's CPUs share its memory too, so they take both only as they need them.
            String given =
                    environment.getOrDefault("TPAY_JAVA_OPTS", System.getenv().getOrDefault("TPAY_JAVA_OPTS", ""));
            environment.put("TPAY_JAVA_OPTS", "-XX:-AlwaysPreTouch " + given);
            environment.putIfAbsent(RehearsingNodeCommand.VARIABLE, "off");
        }
        CpuSet cpus = allCpus == null ? null : allCpus.share(index, spec.shape().nodes());
        return new LocalNode(child(name, arguments, environment, cpus), url(ports.http(index)), data);
    }

    private Child child(String name, List<String> arguments, Map<String, String> environment, @Nullable CpuSet cpus) {
        List<String> allArguments = new ArrayList<>(arguments);
        Map<String, String> variables = new HashMap<>(environment);
        if (authority != null) {
            try {
                allArguments.add("--tls=" + authority.issue(name, List.of(Ports.HOST), Duration.ofDays(365)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            variables.put(Trust.VARIABLE, authority.certificateFile().toString());
        }
        String launcher = System.getProperty("tpay.launcher", "./tpay");
        String forNodes = System.getenv(NODE_LAUNCHER);
        if (forNodes != null && arguments.getFirst().equals("node")) {
            launcher = forNodes;
            // Otherwise that launcher would run this build's jars.
            variables.put("TPAY_LIB", "");
        }
        return new Child(name, launcher, allArguments, variables, cpus, log(name));
    }

    private String advertised(int node) {
        return Ports.address(
                spec.relayed() ? spec.ports().relay(node) : spec.ports().listen(node));
    }

    private String keyTtl() {
        return spec.gatewayKeyTtl().toSeconds() + "s";
    }

    private Path log(String name) {
        return spec.folder().resolve(name + ".log");
    }

    private static String commaList(int count, IntFunction<Object> item) {
        return IntStream.range(0, count).mapToObj(item).map(Object::toString).collect(joining(","));
    }

    private URI url(int port) {
        return URI.create((authority == null ? "http://" : "https://") + Ports.address(port));
    }
}
