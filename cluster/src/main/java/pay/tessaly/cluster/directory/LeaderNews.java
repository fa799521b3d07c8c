package pay.tessaly.cluster.directory;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/** The last few lists of leaders that the directory gave out, so that a node is sent only what has changed since its own. */
final class LeaderNews {
    private static final byte[] NO_NEWS = new HeartbeatAnswer.NoNews().toBytes();

    /** A node that hears every answer is at most three behind. */
    private static final int KEPT_LISTS = 12;

    private final SequencedMap<Long, List<Integer>> listsByDigest = new LinkedHashMap<>();
    private final Map<Long, byte[]> changesByDigest = new HashMap<>();
    private byte[] whole = NO_NEWS;
    private long digest;

    void publish(HeartbeatAnswer.Leading leading) {
        if (leading.digest() != digest) {
            digest = leading.digest();
            whole = leading.toBytes();
            changesByDigest.clear();
            listsByDigest.putLast(digest, leading.replicaIds());
            if (listsByDigest.size() > KEPT_LISTS) {
                listsByDigest.pollFirstEntry();
            }
        }
    }

    /** The {@link HeartbeatAnswer} for a node that has the list with this digest. */
    byte[] since(long theirDigest) {
        if (theirDigest == digest) {
            return NO_NEWS;
        }
        List<Integer> theirs = listsByDigest.get(theirDigest);
        return theirs == null ? whole : changesByDigest.computeIfAbsent(theirDigest, _ -> changesSince(theirs));
    }

    private byte[] changesSince(List<Integer> theirs) {
        List<Integer> now = listsByDigest.lastEntry().getValue();
        if (theirs.size() != now.size()) {
            return whole;
        }
        Map<Integer, Integer> changed = new TreeMap<>();
        for (int shard = 0; shard < now.size(); shard++) {
            if (!now.get(shard).equals(theirs.get(shard))) {
                changed.put(shard, now.get(shard));
            }
        }
        byte[] changes = new HeartbeatAnswer.NewLeaders(digest, changed).toBytes();
        return changes.length < whole.length ? changes : whole;
    }
}
