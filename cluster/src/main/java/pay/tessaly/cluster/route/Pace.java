package pay.tessaly.cluster.route;

/** How long a busy reactor gathers messages before it sends them. The more nodes, the less it has for each. */
final class Pace {
    /** In a smaller cluster, a busy node fills its packets without waiting. */
    private static final int MIN_NODES = 16;

    private static final int NODES_PER_MS = 24;
    private static final long MAX_MS = 10;

    private Pace() {}

    /** It is 0 in a small cluster. */
    static long intervalMs(View view) {
        int nodes = view.hasPlacement() ? view.placement().members().size() : 0;
        return nodes < MIN_NODES ? 0 : Math.min(MAX_MS, 1 + Math.ceilDiv(nodes, NODES_PER_MS));
    }
}
