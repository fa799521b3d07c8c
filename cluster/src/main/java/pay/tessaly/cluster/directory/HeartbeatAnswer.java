package pay.tessaly.cluster.directory;

import java.util.Arrays;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;

/** What the directory tells a node in return for its heartbeat. */
sealed interface HeartbeatAnswer extends Encodable {
    record NoNews() implements HeartbeatAnswer {}

    /** Each shard's leading replica, or {@link Shard#NO_REPLICA_ID}. It is sent only to nodes that have another digest. */
    record Leading(long digest, List<Integer> replicaIds) implements HeartbeatAnswer {
        static Leading of(int[] replicaIds) {
            long digest = 1;
            for (int replicaId : replicaIds) {
                digest = (digest + replicaId) * 0x9E3779B97F4A7C15L + 1;
                digest ^= digest >>> 29;
            }
            return new Leading(
                    digest >>> 1 | 1, Arrays.stream(replicaIds).boxed().toList());
        }
    }

    record NameTaken() implements HeartbeatAnswer {}

    @Override
    default void write(Encoder out) {
        switch (this) {
            case NoNews() -> out.number(0);
            case Leading(long digest, List<Integer> replicaIds) ->
                out.number(1).number(digest).list(replicaIds, (replicaId, to) -> to.number(replicaId + 1));
            case NameTaken() -> out.number(2);
        }
    }

    static HeartbeatAnswer read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new NoNews();
            case 1 -> new Leading(in.number(), in.list(from -> from.count() - 1));
            case 2 -> new NameTaken();
            default -> throw MalformedException.unknown("answer to a heartbeat", tag);
        };
    }
}
