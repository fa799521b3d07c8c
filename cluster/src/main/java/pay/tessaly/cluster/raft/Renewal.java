package pay.tessaly.cluster.raft;

import io.microraft.RaftEndpoint;

/**
 * A leader's request to renew its lease, or a follower's consent. It vouches for no log, so it waits for no disk. A follower
 * that forgets it in a crash helps elect nobody for as long after its start. Since V0_4.
 *
 * @param number see {@link Confirmations}
 */
record Renewal(RaftEndpoint from, int term, boolean isAnswer, long number) implements OwnMessage {}
