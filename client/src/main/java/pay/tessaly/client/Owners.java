package pay.tessaly.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Which node leads each checkout's shard, as the nodes last said. A wrong guess only makes a node forward the call. Threads may share it. */
public final class Owners {
    /** Where a node says that. */
    public static final String PATH = "/v1/node/checkouts";

    public static final int UNKNOWN = -1;

    private static final String CHECKOUTS = "/v1/checkouts/";

    private record Slice(int node, int range, int depth, long bits) {}

    private record Known(int ranges, Map<Integer, List<Slice>> byRange) {}

    /** The node whose answer changed last comes first, since a dead node never withdraws its claim. */
    private final SequencedMap<Integer, List<Slice>> byNode = new LinkedHashMap<>();

    private volatile Known known = new Known(0, Map.of());

    /** Takes a node's answer to {@link #PATH}, in place of its last. */
    public synchronized void learn(int node, JsonNode answer) {
        List<Slice> slices = answer.required("slices")
                .valueStream()
                .map(each -> new Slice(
                        node,
                        each.required("range").intValue(),
                        each.required("depth").intValue(),
                        each.required("bits").longValue()))
                .toList();
        if (!slices.equals(byNode.get(node))) {
            byNode.putFirst(node, slices);
            known = new Known(
                    answer.required("ranges").intValue(),
                    byNode.values().stream().flatMap(List::stream).collect(Collectors.groupingBy(Slice::range)));
        }
    }

    /** The node for a call's target. It is {@link #UNKNOWN} too if the call isn't about one checkout. */
    public int of(String target) {
        Known now = known;
        if (now.byRange.isEmpty() || !isAboutCheckout(target)) {
            return UNKNOWN;
        }
        // These are the cluster's two hashes of the id. Its stored data depends on them, so they never change.
        long hash = 0;
        for (int at = CHECKOUTS.length(); at < target.length() && "/?".indexOf(target.charAt(at)) < 0; at++) {
            hash = (hash + target.charAt(at)) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 29;
        }
        hash *= 0xD6E8FEB86659FD93L;
        long second = (hash ^ (hash >>> 32)) * 0xBF58476D1CE4E5B9L;
        second ^= second >>> 31;
        for (Slice slice : now.byRange.getOrDefault((int) Math.unsignedMultiplyHigh(hash, now.ranges), List.of())) {
            if ((second & ((1L << slice.depth) - 1)) == slice.bits) {
                return slice.node;
            }
        }
        return UNKNOWN;
    }

    static boolean isAboutCheckout(String target) {
        return target.startsWith(CHECKOUTS);
    }
}
