package pay.tessaly.cluster.raft;

import io.microraft.RaftEndpoint;

/**
 * A vote that is granted while an earlier leader may still hold its lease: see {@link EarlierLeases}. Since V0_5.
 *
 * @param leaseLeftMs that lease ends within this time
 */
record EarlyVote(RaftEndpoint from, int term, long leaseLeftMs) implements OwnMessage {}
