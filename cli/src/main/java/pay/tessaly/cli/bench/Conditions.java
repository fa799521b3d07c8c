package pay.tessaly.cli.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.cli.local.LocalCluster.Extras;

/** What a run's cluster has to cope with, beside its workload. */
record Conditions(
        Topology topology,
        @Nullable SlowNode slow,
        List<String> gatewayFlags,
        boolean cold,
        Stripe stripe,
        Aging aging) {
    static final Conditions IDEAL = new Conditions(Topology.LOOPBACK, null, List.of(), false, Stripe.NONE, Aging.NONE);

    /** Whether the gateway plays Stripe, and with a live account's rate limits or none. */
    enum Stripe {
        NONE,
        LIMITED,
        UNLIMITED
    }

    boolean needsRelays() {
        return topology.needsRelays() || (slow != null && slow.slowdown() instanceof Slowdown.Network);
    }

    /** Puts what the nodes need into the run's folder, and returns how to start each. */
    IntFunction<Extras> install(Path folder) throws IOException {
        Map<String, String> ofSlowNode =
                slow == null ? Map.of() : slow.slowdown().install(folder);
        return node ->
                new Extras(topology.arguments(node), slow != null && slow.node() == node ? ofSlowNode : Map.of());
    }

    /** The nodes that clients call. */
    List<URI> clientUrls(LocalCluster cluster) {
        List<URI> all = cluster.nodeUrls();
        return IntStream.range(0, all.size())
                .filter(node ->
                        topology.isNearClients(node) && !(slow != null && slow.avoided() && slow.node() == node))
                .mapToObj(all::get)
                .toList();
    }
}
