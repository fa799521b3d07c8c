package pay.tessaly.load.audit;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.load.exchange.Peers;
import pay.tessaly.load.plan.Part;

/** The ids that one reader has met, as 64-bit hashes in buckets that can be searched for repeats side by side. */
final class EntryIds {
    private static final int BUCKET_BITS = 8;
    private static final int HASHES_A_RECORD = 500;

    private final List<LongArrayList> buckets =
            Stream.generate(LongArrayList::new).limit(1 << BUCKET_BITS).toList();

    void add(String id) {
        long hash = 0;
        for (int index = 0; index < id.length(); index++) {
            hash = HashCommon.mix(hash + id.charAt(index));
        }
        add(hash);
    }

    private void add(long hash) {
        buckets.get((int) (hash >>> (Long.SIZE - BUCKET_BITS))).add(hash);
    }

    /** Each bucket is searched by one part, which gets it from all. Returns the repeats in this part's. */
    static long countRepeats(List<EntryIds> readers, Peers peers) throws IOException, InterruptedException {
        EntryIds received = new EntryIds();
        peers.shuffle(
                long[].class,
                outlet -> InParallel.run(readers, reader -> reader.sendAway(peers.self(), outlet)),
                hashes -> Arrays.stream(hashes).forEach(received::add));
        return countRepeats(Stream.concat(readers.stream(), Stream.of(received)).toList());
    }

    private void sendAway(Part self, Peers.Outlet<long[]> outlet) throws IOException, InterruptedException {
        for (int bucket = 0; bucket < buckets.size(); bucket++) {
            LongArrayList hashes = buckets.get(bucket);
            if (!self.owns(bucket)) {
                for (int from = 0; from < hashes.size(); from += HASHES_A_RECORD) {
                    int to = Math.min(hashes.size(), from + HASHES_A_RECORD);
                    outlet.send(self.ownerOf(bucket), Arrays.copyOfRange(hashes.elements(), from, to));
                }
                hashes.clear();
            }
        }
    }

    private static long countRepeats(List<EntryIds> readers) {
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
