package pay.tessaly.money.saga;

import java.util.Arrays;

/** The sum of {@link Saga#mostBytes} over a shard's sagas in memory, in all and for each {@linkplain Saga#place gateway}. */
public final class SagaBytes {
    /** A gateway has room while all sagas take less than the first, or its own less than the second. */
    public record Limits(long allBytes, long ownBytes) {
        public static final Limits NONE = new Limits(Long.MAX_VALUE, 0);
    }

    private long all;
    private long[] byPlace = new long[1];

    public long all() {
        return all;
    }

    public long at(int place) {
        return place < byPlace.length ? byPlace[place] : 0;
    }

    public boolean hasRoom(int place, Limits limits) {
        return all < limits.allBytes || at(place) < limits.ownBytes;
    }

    /** The limits, lowered so that this gateway's sagas may grow by no more than this. */
    public Limits within(Limits limits, int place, long moreBytes) {
        return new Limits(Math.min(limits.allBytes, all + moreBytes), Math.min(limits.ownBytes, at(place) + moreBytes));
    }

    public void add(int place, long bytes) {
        if (place >= byPlace.length) {
            byPlace = Arrays.copyOf(byPlace, place + 1);
        }
        byPlace[place] += bytes;
        all += bytes;
    }
}
