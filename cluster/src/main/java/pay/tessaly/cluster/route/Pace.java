package pay.tessaly.cluster.route;

import java.util.function.LongSupplier;

/**
 * How long a reactor of a large cluster gathers messages before it sends them, since it has little for each peer. A checkout
 * waits for some twenty hops, so the times don't grow with the cluster. They do grow as the round trip to the relays rises: where
 * packets queue, fewer of them save more time than the wait costs.
 */
final class Pace {
    static final long SHORTEST_CALLS_MS = 3;
    static final long LONGEST_CALLS_MS = 10;

    /** Raft's messages go to the same few peers, so a shorter wait gathers many. */
    private static final long RAFT_SOONER_MS = 2;

    /** A ping itself waits up to two paces. With more to a round trip, a long pace can't keep itself up. */
    private static final int PACES_A_ROUND_TRIP = 3;

    /** In a smaller cluster, a busy node fills its packets without waiting. */
    private static final int MIN_NODES = 16;

    /** Pings end when the reactor has nothing more to relay. */
    private static final long REMEMBERED_MS = 1000;

    private final LongSupplier clock;
    private long callsMs = SHORTEST_CALLS_MS;
    private long untilMs = Long.MIN_VALUE;

    Pace(LongSupplier clock) {
        this.clock = clock;
    }

    static boolean appliesTo(View view) {
        return view.memberCount() >= MIN_NODES;
    }

    void follow(double roundTripMs) {
        callsMs = Math.clamp((long) roundTripMs / PACES_A_ROUND_TRIP, SHORTEST_CALLS_MS, LONGEST_CALLS_MS);
        untilMs = clock.getAsLong() + REMEMBERED_MS;
    }

    long callsMs() {
        return clock.getAsLong() < untilMs ? callsMs : SHORTEST_CALLS_MS;
    }

    long raftMs() {
        return callsMs() - RAFT_SOONER_MS;
    }
}
