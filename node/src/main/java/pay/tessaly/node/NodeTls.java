package pay.tessaly.node;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.io.PeerNetwork;
import pay.tessaly.http.Identity;
import pay.tessaly.http.ReloadingSslContext;

/** A node's TLS contexts. A cold JVM takes most of a second over them, so they are made while the node reads its log. */
final class NodeTls {
    record Contexts(
            @Nullable ReloadingSslContext http,
            @Nullable ReloadingSslContext accepting,
            @Nullable ReloadingSslContext dialling) {}

    private final boolean coversPeers;
    private final CompletableFuture<Contexts> contexts;

    NodeTls(@Nullable Identity clients, @Nullable Identity peers) {
        coversPeers = peers != null;
        contexts = CompletableFuture.supplyAsync(() -> new Contexts(
                clients == null ? null : clients.forHttp(),
                peers == null ? null : peers.forAcceptingPeers(),
                peers == null ? null : peers.forDiallingPeers()));
    }

    /** @throws IllegalArgumentException if a certificate can't be used */
    Contexts await() {
        try {
            return contexts.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }

    /** Null if nodes talk in plain text. */
    @Nullable
    Supplier<PeerNetwork.Tls> betweenPeers() {
        return coversPeers
                ? () -> new PeerNetwork.Tls(requireNonNull(await().accepting), requireNonNull(await().dialling))
                : null;
    }
}
