package pay.tessaly.cluster.directory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    /** What turns the list with the node's digest into the present one, by shard. Since V0_3. */
    record NewLeaders(long digest, Map<Integer, Integer> replicaIds) implements HeartbeatAnswer {
        List<Integer> applyTo(List<Integer> before) {
            List<Integer> after = new ArrayList<>(before);
            replicaIds.forEach(after::set);
            return after;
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
            case NewLeaders(long digest, Map<Integer, Integer> replicaIds) ->
                out.number(3)
                        .number(digest)
                        .list(
                                replicaIds.entrySet(),
                                (each, to) -> to.number(each.getKey()).number(each.getValue() + 1));
        }
    }

    static HeartbeatAnswer read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new NoNews();
            case 1 -> new Leading(in.number(), in.list(from -> from.count() - 1));
            case 2 -> new NameTaken();
            case 3 -> {
                NewLeaders news = new NewLeaders(in.number(), new TreeMap<>());
                for (int left = in.count(); left > 0; left--) {
                    news.replicaIds.put(in.count(), in.count() - 1);
                }
                yield news;
            }
            default -> throw MalformedException.unknown("answer to a heartbeat", tag);
        };
    }
}
