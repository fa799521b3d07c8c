package pay.tessaly.backoffice.reconcile;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Position;
import pay.tessaly.money.reconcile.Sums;

/**
 * Reads one gateway's feed for all shards. It is only a cache that reads ahead of whoever asks: each shard keeps its
 * own position, so a slow shard holds up no other, and a new reader needs to know nothing.
 */
final class FeedReader {
    private static final Logger LOG = LoggerFactory.getLogger(FeedReader.class);
    private static final int PAGE_ROWS = 10_000;

    /** About 1 MB each. */
    private static final int MAX_PAGES = 160;

    private static final long MAX_BYTES = 200 << 20;

    /** A page of unusually long texts is taken in several chunks, so that each fits into an answer. */
    private static final int MAX_CHUNK_BYTES = 2_500_000;

    private static final long UNUSED_PAGE_MS = 15_000;

    private static final int MAX_PAGES_AHEAD = 64;
    private static final int HURRIED_PAGES_AHEAD = 8;

    /**
     * Shards that are far apart, as after a failover, would otherwise ask for more pages than the gateway can answer in
     * time or this cache can hold, and then ask for them again.
     */
    static final int MAX_PAGES_IN_FLIGHT = 12;

    private static final long POLL_MS = 1000;
    private static final long MAX_PAUSE_MS = 8000;
    private static final long IDENTIFY_MS = 5000;

    /** The witness of a feed that has had rows, but none of this cluster's. It is no operation's id, so nothing can show that feed to be new. */
    private static final String FOREIGN_ROWS = " ";

    /** {@link SortedRows}, once their page has them. */
    private record Chunk(long lastSeq, RowBlocks.Kept rows, List<RowBlocks.Part> parts, Sums net) {}

    /** The rows from a multiple of the page size on. The feed's last page fills up over several reads. */
    private static final class Page {
        /** Those of the feed that it was asked of, which may have been forgotten when its answer comes. */
        final FeedEnds ends;

        final RowBlocks.Kept rows;
        final long fullSeq;
        final ReadLanes lanes = new ReadLanes();
        final List<Chunk> chunks = new ArrayList<>();
        long lastSeq;
        long dueMs = Long.MIN_VALUE;
        long usedMs;
        long newRows;
        boolean needsProbe;

        /** Until a shard has come to it, it may lie far beyond the feed's end. */
        boolean isReached;

        /** If its last read reached the feed's end, a time at which the feed is known to have had no more. */
        long endMs = Matching.NEVER;

        Page(long number, FeedEnds ends, RowBlocks.Kept rows) {
            this.rows = rows;
            this.ends = ends;
            lastSeq = number * PAGE_ROWS;
            fullSeq = lastSeq + PAGE_ROWS;
        }

        void probeIfDue() {
            if (needsProbe && isReached) {
                needsProbe = false;
                ends.probeAfter(lastSeq, newRows);
            }
        }
    }

    private final Reactor reactor;
    private final Settlements settlements;
    private final Executor sorter;
    private final RowBlocks blocks = new RowBlocks();
    private final Long2ObjectLinkedOpenHashMap<Page> pages = new Long2ObjectLinkedOpenHashMap<>();

    /** The earliest go first, so that shards that are behind join the others, and one reading serves them all. */
    private final TreeSet<Long> wantedPages = new TreeSet<>();

    private Map<Integer, Encoder> spareBuffers = Map.of();
    private FeedEnds ends;
    private @Nullable String feed;
    private @Nullable String lastMark;

    /** The id of an operation that the feed has had a row for, or empty. */
    private String witness = "";

    private String witnessFeed = "";

    private long lastMarkMs;
    private long identifiedMs;
    private long identifyDueMs = Long.MIN_VALUE;
    private int pagesAhead = 1;
    private int pagesInFlight;
    private int failures;
    private String problem = "";

    FeedReader(Reactor reactor, Settlements settlements, Executor sorter) {
        this.sorter = sorter;
        this.reactor = reactor;
        this.settlements = settlements;
        ends = new FeedEnds(settlements, reactor.loop());
    }

    /** Gives what it has at once, and starts to read what the shards will ask for next. */
    FeedBatch batch(IntPredicate shards, long afterSeq) {
        long nowMs = reactor.loop().nowMs();
        identify(nowMs);
        FeedBatch.Builder rows = new FeedBatch.Builder(shards);
        if (feed == null || feed.isEmpty()) {
            return rows.build("", afterSeq, feed == null ? FeedSlice.NOT_AT_END : nowMs - identifiedMs, problem);
        }
        long[] reached = {afterSeq};
        Page page = visit(afterSeq, nowMs, rows::hasRoom, chunk -> {
            if (rows.hasRoom()) {
                rows.add(chunk.rows.copyFor(shards, chunk.parts));
                reached[0] = chunk.lastSeq;
            }
        });
        long endMs = reached[0] >= page.lastSeq ? Math.min(page.endMs, ends.probedMs(page.lastSeq)) : Matching.NEVER;
        return rows.build(
                feed,
                reached[0],
                endMs == Matching.NEVER ? FeedSlice.NOT_AT_END : nowMs - endMs,
                problem.isEmpty() ? ends.problem() : problem);
    }

    /**
     * After a restart, requests wait for the feed's end, and each round trip counts. So the feed is read beside its first row, which says
     * whether it is still the one that was saved, and a long one several pages ahead.
     */
    void hurry(long afterSeq) {
        if (feed == null && !witnessFeed.isEmpty() && problem.isEmpty()) {
            pagesAhead = afterSeq >= PAGE_ROWS ? HURRIED_PAGES_AHEAD : 1;
            readAhead(afterSeq, reactor.loop().nowMs());
        }
    }

    /**
     * Carries a position on over the rows that it has, and starts to read further. Every reader's pages end at the same
     * rows and its chunks don't, so only a position at a page's end can be carried on again.
     *
     * @param atPageEnd gets each such position that is passed
     */
    Position tally(Position from, Consumer<Position> atPageEnd) {
        long nowMs = reactor.loop().nowMs();
        identify(nowMs);
        if (feed == null || feed.isEmpty()) {
            return from;
        }
        Position[] reached = {from.feed().equals(feed) ? from : Position.atStartOf(feed)};
        if (!isWitnessedBy(reached[0])) {
            reached[0] = reached[0].with(witness);
            atPageEnd.accept(reached[0]);
        }
        visit(reached[0].seq(), nowMs, () -> true, chunk -> {
            reached[0] = reached[0].plus(chunk.lastSeq, chunk.net);
            if (chunk.lastSeq % PAGE_ROWS == 0) {
                // A gateway needn't show an operation for ever.
                reached[0] = canSaveWitness() ? reached[0].with(witness) : reached[0];
                atPageEnd.accept(reached[0]);
            }
        });
        return reached[0];
    }

    boolean isEmpty() {
        return feed != null && feed.isEmpty();
    }

    /** Whether a reader that starts from this position would distrust an empty feed as this one does. */
    boolean isWitnessedBy(Position saved) {
        return !canSaveWitness()
                || (saved.feed().equals(witnessFeed)
                        && !saved.witness().isEmpty()
                        && (witness.equals(FOREIGN_ROWS) || !saved.witness().equals(FOREIGN_ROWS)));
    }

    private boolean canSaveWitness() {
        return !witness.isEmpty() && reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_5);
    }

    /** Shows the chunks that end after a row, page by page while more are wanted. Returns the last page. */
    private Page visit(long afterSeq, long nowMs, BooleanSupplier wantsMore, Consumer<Chunk> visitor) {
        long seq = afterSeq;
        Page page;
        do {
            page = page(seq / PAGE_ROWS);
            for (Chunk chunk : page.chunks) {
                if (chunk.lastSeq > seq) {
                    visitor.accept(chunk);
                }
            }
            seq = Math.max(seq, page.lastSeq);
        } while (seq == page.fullSeq && wantsMore.getAsBoolean());
        page.isReached = true;
        page.probeIfDue();
        readAhead(seq, nowMs);
        return page;
    }

    private void readAhead(long seq, long nowMs) {
        for (int ahead = 0; ahead < pagesAhead; ahead++) {
            wantedPages.add(seq / PAGE_ROWS + ahead);
        }
        while (pagesInFlight < MAX_PAGES_IN_FLIGHT && !wantedPages.isEmpty()) {
            fill(page(wantedPages.removeFirst()), nowMs);
        }
    }

    /** A gateway that starts its feed anew, as the simulator does, counts from 1 again. Its first row tells. */
    private void identify(long nowMs) {
        if (nowMs < identifyDueMs) {
            return;
        }
        identifyDueMs = Long.MAX_VALUE;
        readMark(nowMs, false);
    }

    /** Takes what an earlier reader has saved. */
    void recall(Position saved) {
        witnessFeed = saved.feed();
        witness = saved.witness();
    }

    /**
     * An adapter that can't reach its rows may serve only the header. So a feed that has had rows is empty only if the gateway has
     * forgotten their operations too, as a simulator that has started anew has.
     */
    private void readMark(long nowMs, boolean isCheck) {
        settlements.read(
                0,
                1,
                rows -> parse(this::failToIdentify, () -> {
                    String first = rows.hasNext() ? rows.next().mark() : "";
                    if (!first.isEmpty() || witness.isEmpty()) {
                        takeMark(first, nowMs, isCheck);
                        return;
                    }
                    Runnable refuse = () -> failToIdentify("it no longer gives row 1");
                    if (witness.equals(FOREIGN_ROWS)) {
                        refuse.run();
                        return;
                    }
                    settlements.readReference(
                            witness,
                            reference -> {
                                if (reference.isEmpty()) {
                                    takeMark(first, nowMs, isCheck);
                                } else {
                                    refuse.run();
                                }
                            },
                            refuse);
                }),
                this::failToIdentify);
    }

    /** Another mark has every shard book the feed from row 1, so it counts only when two answers in a row give it. */
    private void takeMark(String first, long nowMs, boolean isCheck) {
        boolean isRepeated = first.equals(lastMark);
        long markedMs = lastMarkMs;
        lastMark = first;
        lastMarkMs = nowMs - settlements.lagMs();
        if (!first.equals(feed)) {
            if (!isRepeated) {
                if (isCheck) {
                    failToIdentify("row 1 differs from one read to the next");
                } else {
                    readMark(nowMs, true);
                }
                return;
            }
            if (feed != null || !first.equals(witnessFeed)) {
                forgetPages();
            }
        }
        witness = first.equals(witnessFeed) ? witness : "";
        witnessFeed = first;
        feed = first;
        identifiedMs = isRepeated ? markedMs : identifiedMs;
        identifyDueMs = nowMs + (first.isEmpty() ? POLL_MS : IDENTIFY_MS);
        if (first.isEmpty()) {
            onSuccess();
        }
    }

    private void failToIdentify(String why) {
        identifyDueMs = onFailure(why);
    }

    void forgetPages() {
        pages.clear();
        wantedPages.clear();
        ends = new FeedEnds(settlements, reactor.loop());
    }

    private Page page(long number) {
        Page page = pages.getAndMoveToLast(number);
        if (page == null) {
            page = new Page(number, ends, blocks.start());
            pages.put(number, page);
        }
        page.usedMs = reactor.loop().nowMs();
        while (pages.size() > MAX_PAGES || pages.get(pages.firstLongKey()).usedMs < page.usedMs - UNUSED_PAGE_MS) {
            pages.removeFirst().rows.release();
        }
        return page;
    }

    private void fill(Page page, long nowMs) {
        if (page.lastSeq < page.fullSeq && nowMs >= page.dueMs) {
            page.dueMs = Long.MAX_VALUE;
            pagesInFlight++;
            page.lanes.read(
                    settlements,
                    page.lastSeq,
                    (int) (page.fullSeq - page.lastSeq),
                    rows -> sortOffReactor(page, nowMs, rows),
                    why -> fail(page, why));
        }
    }

    /** One reactor would otherwise parse the whole cluster's feed, and hold up every checkout that passes through it. */
    private void sortOffReactor(Page page, long askedMs, Iterator<Settlements.Row> rows) {
        Placement placement = reactor.view().placement();
        long afterSeq = page.lastSeq;
        SortedRows chunk = new SortedRows(afterSeq, placement, spareBuffers);
        spareBuffers = Map.of();
        offReactor(page, () -> {
            List<Settlements.Row> parsed = new ArrayList<>();
            // Each is sorted at once, while it is in the processor's cache.
            boolean isFinished = take(rows, afterSeq, page.fullSeq, row -> {
                chunk.add(row, false);
                parsed.add(row);
            });
            Consumer<SortedRows> done = sorted -> reactor.loop().execute(() -> add(sorted, page, askedMs, isFinished));
            BareFailures bare = new BareFailures(parsed, new References(placement.clusterName()));
            if (bare.isEmpty()) {
                done.accept(chunk);
                return;
            }
            reactor.loop()
                    .execute(() -> bare.complete(settlements, reactor.loop(), () -> {
                        SortedRows again =
                                new SortedRows(afterSeq, reactor.view().placement(), chunk.byShard);
                        offReactor(page, () -> {
                            parsed.forEach(row -> again.add(row, bare.hasCompleted(row)));
                            done.accept(again);
                        });
                    }));
        });
    }

    private void offReactor(Page page, Runnable parsing) {
        sorter.execute(() -> parse(why -> reactor.loop().execute(() -> fail(page, why)), parsing));
    }

    /** Returns false if the gateway may have had more. */
    private static boolean take(
            Iterator<Settlements.Row> rows, long afterSeq, long upToSeq, Consumer<Settlements.Row> taker) {
        long seq = afterSeq;
        try {
            int bytes = 0;
            while (seq < upToSeq && rows.hasNext()) {
                if (bytes > MAX_CHUNK_BYTES) {
                    return false;
                }
                Settlements.Row row = rows.next();
                bytes += row.size();
                taker.accept(row);
                seq = row.seq();
            }
            return true;
        } catch (Settlements.Unfinished _) {
            return false;
        } catch (MalformedException wrong) {
            // The next read starts at the fault, and reports it.
            if (seq == afterSeq) {
                throw wrong;
            }
            return false;
        }
    }

    /** Full pages widen the read-ahead and empty ones narrow it, so a quiet feed costs one call a second. */
    private void add(SortedRows chunk, Page page, long askedMs, boolean isFinished) {
        pagesInFlight--;
        if (chunk.lastSeq > page.lastSeq && page.ends.equals(ends)) {
            String earlier = witness.isEmpty() ? FOREIGN_ROWS : witness;
            witness = chunk.ownOperation().isEmpty() ? earlier : chunk.ownOperation();
        }
        if (chunk.lastSeq == page.fullSeq) {
            pagesAhead = Math.min(MAX_PAGES_AHEAD, pagesAhead + 2);
        } else if (chunk.lastSeq % PAGE_ROWS == 0) {
            pagesAhead = Math.max(1, pagesAhead - 1);
        }
        if (chunk.lastSeq > page.lastSeq) {
            page.ends.noteRow(chunk.lastSeq);
            List<RowBlocks.Part> parts = new ArrayList<>();
            chunk.byShard.forEach((shard, rows) -> parts.add(page.rows.add(shard, rows)));
            spareBuffers = chunk.byShard;
            page.chunks.add(new Chunk(chunk.lastSeq, page.rows, parts, chunk.net));
            while (pages.values().stream().mapToLong(each -> each.rows.bytes()).sum() > MAX_BYTES) {
                pages.removeFirst().rows.release();
            }
        }
        page.newRows = chunk.lastSeq - page.lastSeq;
        page.lanes.note(page.newRows, isFinished, reactor.loop().nowMs() - askedMs);
        page.lastSeq = chunk.lastSeq;
        boolean showsEnd = isFinished && page.lastSeq < page.fullSeq;
        page.endMs = showsEnd ? page.ends.noteShortPage(page.lastSeq, askedMs) : Matching.NEVER;
        page.dueMs = showsEnd && page.endMs == Matching.NEVER ? askedMs : askedMs + POLL_MS;
        page.needsProbe = showsEnd;
        page.probeIfDue();
        onSuccess();
    }

    private void fail(Page page, String why) {
        pagesInFlight--;
        page.dueMs = onFailure(why);
    }

    private static void parse(Consumer<String> failed, Runnable parsing) {
        try {
            parsing.run();
        } catch (MalformedException | Settlements.Unfinished wrong) {
            failed.accept(requireNonNull(wrong.getMessage()));
        }
    }

    private void onSuccess() {
        failures = 0;
        problem = "";
    }

    /** Returns when to try again. A fault may strike each request that follows a long pause, so those tries come in pairs. */
    private long onFailure(String why) {
        long pauseMs = POLL_MS << Math.min(failures++, Byte.SIZE);
        if (pauseMs == MAX_PAUSE_MS) {
            LOG.warn("the gateway's settlement feed can't be read, so reconciliation waits: {}", why);
        }
        problem = why;
        boolean isFirstOfPair = pauseMs > MAX_PAUSE_MS && failures % 2 == 1;
        return reactor.loop().nowMs() + (isFirstOfPair ? POLL_MS : Math.min(pauseMs, MAX_PAUSE_MS));
    }
}
