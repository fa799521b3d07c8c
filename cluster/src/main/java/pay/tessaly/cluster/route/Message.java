package pay.tessaly.cluster.route;

import java.util.List;
import pay.tessaly.base.Decoder;

/**
 * One message inside a packet.
 *
 * @param target a shard, or for an answer the reactor that asked
 */
public record Message(Type type, int target, Decoder body) {
    public enum Type {
        WRITE,
        READ,
        /** Asks one replica, leader or not, for a piece of its state. */
        FETCH,
        ANSWER,
        /** Between the replicas of a shard. */
        PEER,
        /** Between nodes, about the cluster itself. */
        GOSSIP,
        /** A question for every node, or its answer. */
        SCATTER_GATHER,
        /** Shows which history a node's data has. */
        LINEAGE;

        static final List<Type> ALL = List.of(values());
    }

    public static Message read(Decoder packet) {
        return new Message(packet.choice(Type.ALL), packet.count(), packet.take(packet.fixed32()));
    }
}
