package pay.tessaly.load.plan;

/** One of the processes that share a run; {@code index} counts from 0. */
public record Part(int index, int count) {
    public static final int MAX_COUNT = 1000;
    public static final Part WHOLE = new Part(0, 1);

    /** The part that a job falls to, which only one may do and any number picks. */
    public int ownerOf(long key) {
        return Math.floorMod(key, count);
    }

    public boolean owns(long key) {
        return ownerOf(key) == index;
    }
}
