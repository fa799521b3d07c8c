package pay.tessaly.cluster.raft;

import java.util.ArrayDeque;
import pay.tessaly.cluster.placement.Shard;

/**
 * Proves to a leader that it still led at some moment, with no clock: Raft's read index. The library's own allows one at a
 * time, and only between appends.
 *
 * <p>Each task takes the next number. Every append bears the newest number as it leaves, and its answer repeats it. An
 * answer in the leader's term with a task's number, or a later one, was therefore given after the task came, by a follower
 * that had voted in no later term. Once such followers and the leader are a majority, nobody else had been elected.
 */
final class Confirmations {
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private final Progress answered;
    private final int followersNeeded;
    private long newest;

    Confirmations(int replicas) {
        answered = new Progress(replicas);
        followersNeeded = Shard.majorityOf(replicas) - 1;
    }

    void add(Runnable task) {
        newest++;
        waiting.add(task);
    }

    long newest() {
        return newest;
    }

    /** The answer must be in this leader's term, and from a follower that counts. */
    void onAnswer(int follower, long answeredWith) {
        answered.raise(follower, answeredWith);
        long number = answered.reachedBy(followersNeeded);
        while (!waiting.isEmpty() && newest - waiting.size() < number) {
            waiting.remove().run();
        }
    }

    void clear() {
        waiting.clear();
        answered.clear();
    }
}
