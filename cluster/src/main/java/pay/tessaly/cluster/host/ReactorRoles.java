package pay.tessaly.cluster.host;

/**
 * What each of a node's reactors is for. The first half are <b>shard reactors</b>, which host the replicas. The second half are
 * <b>front reactors</b>, which own every HTTP socket: those of clients, of gateways and of webhooks. So a round never waits behind
 * HTTP, and each core's caches hold only half of the code. A node with one core has one reactor, which does both.
 *
 * @param count one, or an even number
 */
public record ReactorRoles(int count) {
    public static ReactorRoles ofCores(int cores) {
        return new ReactorRoles(cores == 1 ? 1 : cores + cores % 2);
    }

    /** How many there are of each role. */
    public int pairs() {
        return Math.ceilDiv(count, 2);
    }

    public int firstFront() {
        return count - pairs();
    }

    /** The reactor that makes this one's HTTP calls. A front reactor makes its own. */
    public int frontOf(int reactor) {
        return firstFront() + reactor % pairs();
    }
}
