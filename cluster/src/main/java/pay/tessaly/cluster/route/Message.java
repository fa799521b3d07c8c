package pay.tessaly.cluster.route;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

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
        LINEAGE,
        /** Carries another message through a {@link Relay}, or checks on one. Since V0_3. */
        RELAY;

        static final List<Type> ALL = List.of(values());
    }

    public static void write(Encoder packet, Type type, int target, Encodable body) {
        int start = packet.choice(type).number(target).fixed32(0).size();
        body.write(packet);
        packet.fixed32At(start - Integer.BYTES, packet.size() - start);
    }

    public static Message read(Decoder packet) {
        return new Message(packet.choice(Type.ALL), packet.count(), packet.take(packet.fixed32()));
    }
}
