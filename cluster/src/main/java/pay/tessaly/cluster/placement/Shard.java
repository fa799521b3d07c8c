package pay.tessaly.cluster.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Where one Raft group lives. Its members have the <em>replica ids</em> 0 to 2, or 0 to 4, for good. An
 * <em>assignment</em> gives one of those to a node, under an epoch. A replica moves when its id is assigned to another
 * node under a higher epoch.
 *
 * @param index its number among the shards of its kind, which decides its range of hashes
 * @param preferred the replica that should lead
 */
public record Shard(
        int id,
        String kind,
        int index,
        List<ReplicaAssignment> assignments,
        int preferred,
        @Nullable Move move) implements Encodable {
    public static final int MIN_REPLICAS = 3;
    public static final int MAX_REPLICAS = 5;
    public static final int NO_REPLICA_ID = -1;
    public static final int DIRECTORY_ID = 0;
    public static final String DIRECTORY_KIND = "directory";

    /** Epochs start at 1. */
    public record ReplicaAssignment(String node, int epoch) {}

    /**
     * First {@code to} copies the shard while {@code from} still has the assignment. Then the assignment is switched, and
     * {@code from} keeps its data until the move is cleared.
     *
     * @param ticket from the switch on, that of the copy which may inherit the assignment; else 0. Its upper half names the
     *     copy on disk, and its lower half the run that made it ready, or is 0 if the old host isn't worth waiting for
     */
    public record Move(int replicaId, String from, String to, long ticket) {
        public static long ticket(int copyId, int run) {
            return (long) copyId << Integer.SIZE | Integer.toUnsignedLong(run);
        }

        public static int copyIdOf(long ticket) {
            return (int) (ticket >>> Integer.SIZE);
        }
    }

    /** The move whose new host has the assignment, until it is cleared. */
    public @Nullable Move switchedMove() {
        return move != null && node(move.replicaId).equals(move.to) ? move : null;
    }

    public int replicas() {
        return assignments.size();
    }

    public int majority() {
        return majorityOf(replicas());
    }

    public static int majorityOf(int replicas) {
        return replicas / 2 + 1;
    }

    /** How many of so many replicas may be down, or lose their data, at once. */
    public static int minorityOf(int replicas) {
        return replicas - majorityOf(replicas);
    }

    /** For messages. */
    public static String inWords(int replicas) {
        return replicas == MIN_REPLICAS ? "three" : "five";
    }

    public String node(int replicaId) {
        return assignments.get(replicaId).node;
    }

    /** The node that will have the replica once the move, if any, is over. */
    public String destination(int replicaId) {
        return move != null && move.replicaId == replicaId ? move.to : node(replicaId);
    }

    /** The other replicas. */
    public IntStream peers(int replicaId) {
        return IntStream.range(1, replicas()).map(step -> (replicaId + step) % replicas());
    }

    public Shard preferring(int replicaId) {
        return new Shard(id, kind, index, assignments, replicaId, move);
    }

    public Shard moving(@Nullable Move next) {
        return new Shard(id, kind, index, assignments, preferred, next);
    }

    /** With the replica given to this node, under the next epoch. */
    public Shard assigning(int replicaId, String node) {
        List<ReplicaAssignment> next = new ArrayList<>(assignments);
        next.set(replicaId, new ReplicaAssignment(node, assignments.get(replicaId).epoch + 1));
        return new Shard(id, kind, index, List.copyOf(next), preferred, move);
    }

    /** A number for the replica and its epoch, above 0. */
    public int assignmentNumber(int replicaId) {
        return assignmentNumber(replicaId, assignments.get(replicaId).epoch, replicas());
    }

    public static int assignmentNumber(int replicaId, int epoch, int replicas) {
        return epoch * replicas + replicaId;
    }

    public int replicaIdOf(String node) {
        int replicaId = replicas() - 1;
        while (replicaId > NO_REPLICA_ID && !assignments.get(replicaId).node.equals(node)) {
            replicaId--;
        }
        return replicaId;
    }

    /** Whether this node has, or should get, a copy of the shard. */
    public boolean involves(String node) {
        return replicaIdOf(node) != NO_REPLICA_ID || (move != null && (move.from.equals(node) || move.to.equals(node)));
    }

    public boolean isMovingTo(String node) {
        return move != null && move.to.equals(node);
    }

    /** The replica ids, in an order that varies from shard to shard. Elections go by the {@link Succession}. */
    public List<Integer> preferredFirst() {
        // Three and five are prime, so any step visits every replica.
        int step = 1 + index / replicas() % (replicas() - 1);
        Integer[] order = new Integer[replicas()];
        for (int turn = 0; turn < order.length; turn++) {
            order[turn] = (preferred + turn * step) % order.length;
        }
        return List.of(order);
    }

    @Override
    public void write(Encoder out) {
        out.number(id)
                .text(kind)
                .number(index)
                .list(assignments, (assignment, to) -> to.text(assignment.node).number(assignment.epoch));
        out.number(preferred).flag(move != null);
        if (move != null) {
            out.number(move.replicaId).text(move.from).text(move.to).number(move.ticket);
        }
    }

    static Shard read(Decoder in) {
        return new Shard(
                in.count(),
                in.text(),
                in.count(),
                in.list(from -> new ReplicaAssignment(from.text(), from.count())),
                in.count(),
                in.flag() ? new Move(in.count(), in.text(), in.text(), in.number()) : null);
    }
}
