package pay.tessaly.cluster.raft;

import java.util.Arrays;

/** The highest number that each of a leader's followers has answered with in its term. */
final class Progress {
    private final long[] reached;

    Progress(int replicas) {
        reached = new long[replicas];
    }

    void raise(int follower, long number) {
        reached[follower] = Math.max(reached[follower], number);
    }

    /** The highest number that so many followers have reached, or 0. */
    long reachedBy(int followers) {
        long highest = 0;
        for (long number : reached) {
            int there = 0;
            for (int follower = 0; follower < reached.length && number > highest; follower++) {
                there += reached[follower] >= number ? 1 : 0;
            }
            highest = there >= followers ? number : highest;
        }
        return highest;
    }

    void clear() {
        Arrays.fill(reached, 0);
    }
}
