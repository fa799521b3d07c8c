package pay.tessaly.money.saga;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.LongStream;

/** The pages that some {@link DeadlineIndex deadline indexes} had yet to use up at one moment. Any other may leave the disk. */
public record PagesInUse(LongSet positions) {
    public static PagesInUse of(LongStream pages, LongStream others) {
        return of(LongStream.concat(pages, others));
    }

    static PagesInUse of(LongStream pages) {
        return new PagesInUse(LongOpenHashSet.toSet(pages));
    }

    public boolean has(long position) {
        return positions.contains(position);
    }
}
