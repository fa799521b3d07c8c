package pay.tessaly.load.audit;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.load.plan.Part;

/** The ids that one reader has met, as 64-bit hashes in buckets that can be searched for repeats side by side. */
final class EntryIds {
    private static final int BUCKET_BITS = 8;

    private final Part part;
    private final List<LongArrayList> buckets =
            Stream.generate(LongArrayList::new).limit(1 << BUCKET_BITS).toList();

    EntryIds(Part part) {
        this.part = part;
    }

    void add(String id) {
        long hash = 0;
        for (int index = 0; index < id.length(); index++) {
            hash = HashCommon.mix(hash + id.charAt(index));
        }
        if (part.owns(hash)) {
            buckets.get((int) (hash >>> (Long.SIZE - BUCKET_BITS))).add(hash);
        }
    }

    static long countRepeats(List<EntryIds> readers) {
        return IntStream.range(0, 1 << BUCKET_BITS)
                .parallel()
                .mapToLong(bucket -> {
                    int total = readers.stream()
                            .mapToInt(reader -> reader.buckets.get(bucket).size())
                            .sum();
                    LongOpenHashSet distinct = new LongOpenHashSet(total);
                    readers.forEach(reader -> distinct.addAll(reader.buckets.get(bucket)));
                    return (long) total - distinct.size();
                })
                .sum();
    }
}
