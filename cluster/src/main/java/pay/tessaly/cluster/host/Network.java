package pay.tessaly.cluster.host;

import java.util.Set;
import java.util.function.Consumer;

/** Carries packets to other nodes. It may lose, delay or reorder them, but never alters or repeats one, nor gives it to a node of another address. */
@FunctionalInterface
public interface Network {
    /** No node sends a larger packet. The limits on commands, appends and answers keep each below it. */
    int MAX_PACKET_BYTES = 32 << 20;

    /** Called on the loop with this number. */
    void send(int loop, String address, byte[] packet);

    /** The listener gets a peer's address, on any thread, whenever the connection that was in use for it closes. */
    default void onClosed(Consumer<String> listener) {}

    /**
     * The listener gets a node's own address, on any thread, whenever that node answered where another address was dialled.
     * It gets none of the packets, so a seed that isn't spelt as its node's own address only introduces the node.
     */
    default void onIntroduced(Consumer<String> listener) {}

    /** The addresses from which two live processes speak. */
    default Set<String> sharedAddresses() {
        return Set.of();
    }

    /** For how long peers have sent this node nothing, but that its address leads them to another process. */
    default long supplantedMs() {
        return 0;
    }
}
