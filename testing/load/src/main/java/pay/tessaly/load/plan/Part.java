package pay.tessaly.load.plan;

/** One of the processes that share a run; {@code index} counts from 0. */
public record Part(int index, int count) {
    public static final int MAX_COUNT = 1000;
    public static final Part WHOLE = new Part(0, 1);

    /** Whether a job that only one part may do, picked by any number, is this part's. */
    public boolean owns(long key) {
        return Math.floorMod(key, count) == index;
    }
}
