package pay.tessaly.cluster.archive.upload;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.store.ShardFiles;

/**
 * One leader's uploads of history. They overlap and count in order, so the store has no gap but among its last few segments.
 *
 * <p>That holds only for what this archive has written. A new one's store may have any part of the history, in any state. So a new
 * archive writes every segment again, and leaves a receipt for each, by which the next leader goes on.
 */
final class SegmentUploads {
    /** It is part of the archive's form: every leader relies on its predecessors having had no more under way. */
    private static final int MAX_AT_ONCE = 4;

    /** A node's shards share so many, but each may always have one. */
    private static final int NODE_AT_ONCE = 8;

    /** How many segments before the history's end a new leader's listing starts. */
    private static final long LOOK_BACK = 64;

    private static final class Upload {
        final long from;
        boolean isDone;

        Upload(long from) {
            this.from = from;
        }
    }

    private final Uplink uplink;
    private final StoreCalls calls;
    private final int shard;
    private final BooleanSupplier isNewArchive;
    private final ArrayDeque<Upload> underWay = new ArrayDeque<>();
    private CompletableFuture<Boolean> allStored = CompletableFuture.completedFuture(true);

    SegmentUploads(Uplink uplink, StoreCalls calls, int shard, BooleanSupplier isNewArchive) {
        this.isNewArchive = isNewArchive;
        this.uplink = uplink;
        this.calls = calls;
        this.shard = shard;
    }

    /** Where the first segment starts that the archive lacks. What is evicted was stored, and its loss mustn't stop the shard. */
    void findEnd(long evictedUpTo, long historyEnd, LongConsumer then) {
        long least = isNewArchive.getAsBoolean() ? ShardFiles.START : evictedUpTo;
        listFrom(
                Math.max(0, historyEnd - LOOK_BACK * uplink.setting().segmentBytes()),
                end -> then.accept(Math.max(least, end)));
    }

    private void listFrom(long position, LongConsumer then) {
        String folder = isNewArchive.getAsBoolean()
                ? uplink.epoch().copied(shard)
                : uplink.names().history(shard);
        calls.list(folder, Segment.Name.before(position), listing -> {
            List<Segment.Name> segments = Segment.Name.allIn(listing, shard);
            int sure = Math.max(0, segments.size() - MAX_AT_ONCE);
            if (sure == 0 && position > 0) {
                listFrom(0, then);
                return;
            }
            long end = sure == 0 ? ShardFiles.START : segments.get(sure - 1).to();
            for (Segment.Name next : segments.subList(sure, segments.size())) {
                end = next.from() == end ? next.to() : end;
            }
            then.accept(end);
        });
    }

    boolean hasRoom() {
        return underWay.size() < Math.clamp(NODE_AT_ONCE / Math.max(1, uplink.shardsWithOldHistory()), 1, MAX_AT_ONCE);
    }

    /** @param then is run when there may be room again */
    void start(Segment.Name name, byte[] content, Runnable then) {
        Upload upload = new Upload(name.from());
        allStored = underWay.isEmpty() ? new CompletableFuture<>() : allStored;
        underWay.add(upload);
        write(name, content, () -> {
            upload.isDone = true;
            while (!underWay.isEmpty() && underWay.getFirst().isDone) {
                underWay.remove();
            }
            if (underWay.isEmpty()) {
                allStored.complete(true);
            }
            then.run();
        });
    }

    private void write(Segment.Name name, byte[] content, Runnable then) {
        if (isNewArchive.getAsBoolean()) {
            calls.put(
                    name.in(uplink.names()),
                    content,
                    () -> calls.put(name.under(uplink.epoch().copied(shard)), new byte[0], then));
        } else {
            calls.putIfAbsent(name.in(uplink.names()), content, then);
        }
    }

    /** It completes when none is under way. */
    CompletableFuture<Boolean> allStored() {
        return allStored;
    }

    /** @param startedUpTo where the last one ends that was started */
    long storedUpTo(long startedUpTo) {
        return underWay.isEmpty() ? startedUpTo : underWay.getFirst().from;
    }
}
