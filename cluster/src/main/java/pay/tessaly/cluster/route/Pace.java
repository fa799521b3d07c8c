package pay.tessaly.cluster.route;

/**
 * How long a reactor of a large cluster gathers messages before it sends them, since it has little for each peer. A checkout
 * waits for some twenty hops, so the times don't grow with the cluster.
 */
final class Pace {
    /** Raft's messages go to the same few peers, so a short wait gathers many. */
    static final long RAFT_MS = 1;

    static final long CALLS_MS = 3;

    /** In a smaller cluster, a busy node fills its packets without waiting. */
    private static final int MIN_NODES = 16;

    private Pace() {}

    static boolean appliesTo(View view) {
        return view.memberCount() >= MIN_NODES;
    }
}
