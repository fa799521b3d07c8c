package pay.tessaly.backoffice.reconcile;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** A {@link FeedSlice} for several shards. Those that have no rows in it take no room. Since V0_3. */
record FeedBatch(String feed, long lastSeq, Map<Integer, byte[]> byShard, long endAgeMs, String problem)
        implements Encodable {
    /** Joins some shards' rows from consecutive stretches of a feed. */
    static final class Builder {
        private static final int FULL_BYTES = 512 << 10;

        private final IntPredicate wanted;
        private final Map<Integer, List<byte[]>> rows = new TreeMap<>();
        private int bytes;

        Builder(IntPredicate wanted) {
            this.wanted = wanted;
        }

        void add(Map<Integer, byte[]> stretch) {
            stretch.forEach((shard, own) -> {
                if (wanted.test(shard)) {
                    rows.computeIfAbsent(shard, _ -> new ArrayList<>()).add(own);
                    bytes += own.length;
                }
            });
        }

        private static byte[] join(List<byte[]> stretches) {
            ByteBuffer all = ByteBuffer.allocate(
                    stretches.stream().mapToInt(each -> each.length).sum());
            stretches.forEach(all::put);
            return all.array();
        }

        boolean hasRoom() {
            return bytes < FULL_BYTES;
        }

        FeedBatch build(String feed, long lastSeq, long endAgeMs, String problem) {
            Map<Integer, byte[]> byShard = new TreeMap<>();
            rows.forEach((shard, own) -> byShard.put(shard, own.size() == 1 ? own.getFirst() : join(own)));
            return new FeedBatch(feed, lastSeq, byShard, endAgeMs, problem);
        }
    }

    /** It says nothing about the feed. */
    static FeedBatch none(long afterSeq, String problem) {
        return new FeedBatch("", afterSeq, Map.of(), FeedSlice.NOT_AT_END, problem);
    }

    static FeedBatch of(int shard, FeedSlice slice) {
        return new FeedBatch(
                slice.feed(), slice.lastSeq(), Map.of(shard, slice.rows()), slice.endAgeMs(), slice.problem());
    }

    FeedSlice sliceOf(int shard) {
        return new FeedSlice(feed, lastSeq, byShard.getOrDefault(shard, new byte[0]), endAgeMs, problem);
    }

    @Override
    public void write(Encoder out) {
        out.text(feed)
                .number(lastSeq)
                .list(byShard.entrySet(), (each, to) -> to.number(each.getKey()).bytes(each.getValue()))
                .number(endAgeMs + 1)
                .text(problem);
    }

    static FeedBatch read(Decoder in) {
        String feed = in.text();
        long lastSeq = in.number();
        Map<Integer, byte[]> byShard = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            byShard.put(in.count(), in.bytes());
        }
        return new FeedBatch(feed, lastSeq, byShard, in.number() - 1, in.text());
    }
}
