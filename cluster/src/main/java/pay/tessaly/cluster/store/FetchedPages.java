package pay.tessaly.cluster.store;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;

/** Fetches the records of one replica's absent segments, and keeps them for the short time in which their readers come back. It is used on the replica's loop. */
final class FetchedPages implements AbsentRecords.Pages {
    private static final int MAX_KEPT_BYTES = 16 << 20;
    private static final int MAX_FETCHES = 200;
    private static final int MAX_WAITING_REQUESTS = 10_000;
    private static final long KEEP_UNUSED_MS = 10_000;

    /** A backup then hears that the store is at fault, before its own patience ends. */
    private static final long PATIENCE_MS = 3000;

    /** A large fetch is given as much longer as it takes at 1 MB a second. */
    private static final int BYTES_PER_MS = 1000;

    /** Nobody waits for an eviction, so it may be as slow as the link is. */
    private static final int SECURED_BYTES_PER_MS = 4;

    private final class Fetch implements Evicted.Fetch {
        final List<Runnable> onArrival = new ArrayList<>();
        final List<Consumer<String>> onFailure = new ArrayList<>();

        @Override
        public void await(Runnable arrived, Consumer<String> failed) {
            if (waitingRequests >= MAX_WAITING_REQUESTS) {
                refuse(failed);
                return;
            }
            waitingRequests++;
            onArrival.add(arrived);
            onFailure.add(failed);
        }
    }

    private final int shard;
    private final Loop loop;
    private final StoredSegments segments;
    private final PeerCopies peers;
    private final LongSupplier evictedEnd;

    /** By where each page starts, the least lately used first. */
    private final Long2ObjectLinkedOpenHashMap<byte[]> kept = new Long2ObjectLinkedOpenHashMap<>();

    /** By where the first page of each starts. */
    private final Map<Long, Fetch> fetches = new HashMap<>();

    private int keptBytes;
    private int waitingRequests;
    private long usedMs;

    FetchedPages(int shard, Loop loop, StoredSegments segments, PeerCopies peers, LongSupplier evictedEnd) {
        this.peers = peers;
        this.evictedEnd = evictedEnd;
        this.shard = shard;
        this.loop = loop;
        this.segments = segments;
    }

    @Override
    public byte @Nullable [] ifFetched(Outline.Page page) {
        usedMs = loop.nowMs();
        return kept.getAndMoveToLast(page.from());
    }

    @Override
    public byte[] recordsOf(Outline outline, Outline.Page page, int aheadBytes) {
        byte[] records = ifFetched(page);
        if (records != null) {
            return records;
        }
        Evicted.Fetch fetch = fetches.get(page.from());
        if (fetch == null) {
            fetch = fetches.size() < MAX_FETCHES
                    ? start(outline, outline.pagesFrom(page.from(), aheadBytes))
                    : (_, failed) -> refuse(failed);
        }
        throw new Evicted(page.from(), fetch);
    }

    private void refuse(Consumer<String> onFailure) {
        loop.execute(() -> onFailure.accept("too many requests are waiting for it"));
    }

    private Fetch start(Outline outline, List<Outline.Page> pages) {
        long from = pages.getFirst().from();
        Fetch fetch = new Fetch();
        fetches.put(from, fetch);
        Runnable end = () -> {
            fetches.remove(from);
            waitingRequests -= fetch.onArrival.size();
        };
        read(
                outline,
                pages,
                records -> {
                    end.run();
                    pages.forEach(page ->
                            keep(page.from(), Arrays.copyOfRange(records, (int) (page.from() - from), (int)
                                    (page.to() - from))));

                    fetch.onArrival.forEach(Runnable::run);
                },
                why -> {
                    end.run();
                    fetch.onFailure.forEach(failed -> failed.accept(why));
                });
        return fetch;
    }

    private void keep(long from, byte[] records) {
        keptBytes += kept.putAndMoveToLast(from, records) == null ? records.length : 0;
        while (keptBytes > MAX_KEPT_BYTES) {
            keptBytes -= kept.removeFirst().length;
        }
    }

    /**
     * The records that some pages in a row stand for. They are checked, and not kept. Evicted ones are asked of the stores, and then of
     * the peers, which may not have evicted them yet. For lacking ones it is the other way round.
     */
    void read(Outline outline, List<Outline.Page> pages, Consumer<byte[]> then, Consumer<String> onFailure) {
        var part = new StoredSegments.Part(
                shard,
                outline.from(),
                outline.to(),
                pages.getFirst().from(),
                pages.getLast().to());
        Predicate<byte[]> isRight = records -> records.length == part.to() - part.from()
                && pages.stream().allMatch(page -> page.standsFor(records, (int) (page.from() - part.from())));
        if (outline.to() <= evictedEnd.getAsLong()) {
            askStores(part, isRight, then, why -> askPeers(part, isRight, then, () -> onFailure.accept(why)));
        } else {
            // A command on a follower's background thread may be the reader, and only the loop may call a peer.
            loop.execute(() -> askPeers(part, isRight, then, () -> askStores(part, isRight, then, onFailure)));
        }
    }

    private void askStores(
            StoredSegments.Part part, Predicate<byte[]> isRight, Consumer<byte[]> then, Consumer<String> onFailure) {
        await(
                segments.read(part),
                (part.to() - part.from()) / BYTES_PER_MS,
                records -> {
                    if (isRight.test(records)) {
                        then.accept(records);
                    } else {
                        onFailure.accept("it has other records than shard " + shard + " had at byte " + part.from());
                    }
                },
                onFailure);
    }

    private void askPeers(
            StoredSegments.Part part, Predicate<byte[]> isRight, Consumer<byte[]> then, Runnable onFailure) {
        peers.read(
                part.from(),
                part.to(),
                records -> loop.execute(
                        records != null && isRight.test(records) ? () -> then.accept(records) : onFailure));
    }

    /** See {@link StoredSegments#secure}. */
    void secure(long from, byte[] records, Consumer<Boolean> then, Consumer<String> onFailure) {
        long to = from + records.length;
        await(
                segments.secure(new StoredSegments.Part(shard, from, to, from, to), records),
                records.length / SECURED_BYTES_PER_MS,
                then,
                onFailure);
    }

    private <T> void await(
            CompletableFuture<T> outcome, long transferMs, Consumer<T> then, Consumer<String> onFailure) {
        // The timer mustn't keep the records in memory.
        ArrayDeque<CompletableFuture<T>> unanswered = new ArrayDeque<>(List.of(outcome));
        ObjectStore.then(
                unanswered.element(),
                loop,
                records -> {
                    unanswered.clear();
                    then.accept(records);
                },
                failure -> onFailure.accept(String.valueOf(failure.getMessage())));
        loop.schedule(
                PATIENCE_MS + transferMs,
                () -> unanswered.forEach(call -> call.completeExceptionally(
                        new StoreException(StoreException.Kind.UNAVAILABLE, "it is slow, or doesn't answer"))));
    }

    void tick() {
        if (!kept.isEmpty() && loop.nowMs() - usedMs > KEEP_UNUSED_MS) {
            kept.clear();
            keptBytes = 0;
        }
    }
}
