package pay.tessaly.cluster.archive.upload;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.archive.layout.Base;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.store.Lineage;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardFiles;
import pay.tessaly.cluster.store.Snapshot;

/**
 * Uploads a shard's history in segments, then a base, and from that base on hands each entry to the node's log.
 * A new leader can't know what its predecessor stored, so it starts with a base of its own. All that it uploads has
 * committed, and every replica has the same bytes, so a leader that was replaced does no harm by going on.
 */
public final class ShardUploader implements Uploader {
    /** A restore replays the log since the last base, so about this much. */
    public static final long BASE_EVERY_MS = 300_000;

    private static final Logger LOG = LoggerFactory.getLogger(ShardUploader.class);
    private static final long UNKNOWN = -1;
    private static final long MISFIT_PAUSE_MS = 1000;

    /** A base, and the entries that follow it with no gap. They count only once the base is stored. */
    private final class Chain implements LogUploader.Sender {
        final long start;
        long reaches;

        /** The last that is stored. */
        volatile Base.@Nullable Name base;

        Chain(long baseEntry) {
            start = baseEntry;
            reaches = baseEntry;
        }

        @Override
        public boolean hasBase() {
            return base != null;
        }

        @Override
        public void onStored(long entry, boolean isInHead) {
            loop.execute(() -> {
                reaches = Math.max(reaches, entry);
                if (isInHead) {
                    pass(entry);
                } else {
                    count();
                }
            });
        }

        void count() {
            if (base != null && reaches > archived) {
                long stored = reaches;
                uplink.log.noteCounted(shard, new LogPosition(raftTerm, stored));
                uplink.onceInHead(loop, () -> pass(stored));
            }
        }

        private void pass(long entry) {
            archived = Math.max(archived, entry);
            term.onStored().run();
        }
    }

    private final Uplink uplink;
    private final Term term;
    private final Loop loop;
    private final StoreCalls calls;
    private final SegmentUploads segments;
    private final HistoryScrub scrub;
    private final int shard;
    private final int raftTerm;

    /** Null until the first base is made, and again after the node's log was full. */
    private @Nullable Chain chain;

    /** Of those that are stored or under way. */
    private long segmentsEnd = UNKNOWN;

    private long archived = NOTHING;
    private long hurried = NOTHING;
    private long nextBaseMs;
    private boolean busy;
    private @Nullable HistoryScrub spareScrub;
    private @Nullable String spares;
    private String unreadable = "";
    private String misfit = "";

    ShardUploader(Uplink uplink, Term term) {
        this.uplink = uplink;
        this.term = term;
        loop = term.reactor().loop();
        shard = term.shard();
        raftTerm = term.store().log().applied().term();
        calls = uplink.calls(loop, term.isOn());
        scrub = HistoryScrub.ofSegments(uplink, term, calls);
        segments = new SegmentUploads(
                uplink,
                calls,
                shard,
                () -> ArchiveMove.isCopying(term.reactor().view().newest()));
    }

    @Override
    public void add(LogItem item) {
        if (uplink.log.isFull()) {
            chain = null;
        } else if (chain != null) {
            uplink.log.add(shard, item, chain);
        }
    }

    @Override
    public void hurry(long entry) {
        if (chain != null && entry > hurried) {
            hurried = entry;
            uplink.log.hurry(chain, entry);
        }
    }

    @Override
    public void tick() {
        if (busy) {
            return;
        }
        long historyEnd = historyEnd();
        if (archived != NOTHING && segmentsEnd <= historyEnd) {
            scrub.tick(segments.storedUpTo(segmentsEnd));
            scrubSpares();
        }
        if (segmentsEnd == UNKNOWN) {
            if (isPlaced()) {
                busy = true;
                segments.findEnd(term.store().cold().evictedEnd(), historyEnd, this::goOnFrom);
            }
        } else if (historyEnd >= Segment.limit(segmentsEnd, uplink.setting().segmentBytes())) {
            if (segments.hasRoom()) {
                busy = true;
                uploadSegment();
            }
        } else if (isBaseDue()) {
            busy = true;
            uploadBase();
        }
    }

    /** This also makes the second copies of what was evicted under another archive, or by release 0.5. */
    private void scrubSpares() {
        long evictedUpTo = term.store().cold().evictedEnd();
        Placement placement = term.reactor().view().newest();
        String url = evictedUpTo == ShardFiles.START ? null : Tiering.spareStore(placement);
        if (url != null && !url.equals(spares)) {
            spares = url;
            StoreCalls there =
                    uplink.callsToSpare(url, placement, loop, () -> term.isOn().getAsBoolean() && url.equals(spares));
            spareScrub = HistoryScrub.ofSecondCopies(uplink, term, there);
        }
        if (spareScrub != null) {
            spareScrub.tick(evictedUpTo);
        }
    }

    private void goOnFrom(long position) {
        segmentsEnd = position;
        busy = false;
        term.guard().execute(this::tick);
    }

    /**
     * A child's gate stays shut until the stored placement has the child. Its parent therefore gives no ids to a shard that
     * a restore would leave out.
     */
    private boolean isPlaced() {
        Placement stored = uplink.placements.newest();
        return !term.reactor().view().newest().splits().isAt(shard, Split.Stage.FILLING)
                || (stored != null && shard < stored.splits().workingCount());
    }

    private void uploadSegment() {
        long from = segmentsEnd;
        readHistory(Segment.limit(from, uplink.setting().segmentBytes()), segment -> {
            Segment.Name name = segment.name(shard);
            offReactor(segment::toBytes, content -> {
                segments.start(name, content, () -> term.guard().execute(this::tick));
                goOnFrom(name.to());
            });
        });
    }

    /** An idle shard's base is written again too, so that it keeps no other shard's old log from being deleted. */
    private boolean isBaseDue() {
        if (historyEnd() < segmentsEnd || uplink.log.isFull()) {
            // A successor has uploaded more than this replica has, or the store is behind.
            return false;
        }
        return chain == null || loop.nowMs() >= nextBaseMs;
    }

    /** Its log is begun first, so a base without one shows that objects were deleted. */
    private void uploadBase() {
        Snapshot snapshot = term.store().snapshot(term.machine());
        Lineage lineage = term.store().log().lineage();
        OptionalLong evicted = term.reactor().view().newest().featureLevel().atLeast(FeatureLevel.V0_8)
                ? OptionalLong.of(term.store().cold().evictedEnd())
                : OptionalLong.empty();
        LogObject.Name log = uplink.log.next();
        Base.Name name = new Base.Name(shard, snapshot.applied().index(), log);
        Chain continued = chain == null ? new Chain(name.entry()) : chain;
        chain = continued;
        long madeMs = loop.nowMs();
        CompletableFuture<Boolean> hasLog = new CompletableFuture<>();
        uplink.log.writeObject(() -> hasLog.complete(true));
        CompletableFuture<?> isFounded = CompletableFuture.allOf(hasLog, segments.allStored());
        readHistory(
                snapshot.historyEnd(),
                tail -> offReactor(
                        () -> Pieces.of(new Base(lineage, snapshot.pieces(), tail, evicted))
                                .toBytes(),
                        content -> isFounded.thenRun(() -> loop.execute(() ->
                                calls.put(name.in(uplink.epoch()), content, () -> onBase(continued, name, madeMs))))));
    }

    private void onBase(Chain continued, Base.Name name, long madeMs) {
        nextBaseMs = loop.nowMs() + BASE_EVERY_MS - loop.random().nextLong(BASE_EVERY_MS / 5);
        // No base named its log meanwhile, and such objects are in the end deleted.
        if (continued.base != null || loop.nowMs() - madeMs < BASE_EVERY_MS) {
            continued.base = name;
            continued.count();
        } else {
            chain = null;
        }
        goOnFrom(segmentsEnd);
    }

    /** The records from the end of the segments to the first that reaches a position. If they are damaged, it starts anew. */
    private void readHistory(long reach, Consumer<Segment> then) {
        long from = segmentsEnd;
        term.store().readRecords(from, reach, records -> {
            unreadable = records == null ? term.store().cold().lastFailure() : "";
            if (records != null) {
                misfit = "";
                then.accept(new Segment(from, records));
                return;
            }
            chain = chain != null && chain.base != null ? chain : null;
            if (unreadable.isEmpty() && term.store().scrubber().damaged().isEmpty()) {
                onMisfit(from);
            } else {
                busy = false;
            }
        });
    }

    /** No record of this history starts where the stored ones end, so nothing that it could add would make a restore work. */
    private void onMisfit(long storedEnd) {
        boolean isNews = misfit.isEmpty();
        misfit = "the archive's history of shard " + shard + " up to byte " + storedEnd
                + " is from a replica that differed; run `tpay archive enable URL --replace` with an empty store";
        if (isNews) {
            LOG.error(misfit);
        }
        loop.schedule(MISFIT_PAUSE_MS, () -> busy = false);
    }

    private <T> void offReactor(Supplier<T> job, Consumer<T> then) {
        uplink.worker.execute(() -> {
            T result = job.get();
            loop.execute(() -> then.accept(result));
        });
    }

    private long historyEnd() {
        return term.store().history().end();
    }

    /** For the last entry that was handed over. Null while no stored base leads to it. */
    @Nullable
    Bookmark bookmark(long stint, long entry) {
        return chain == null || chain.base == null
                ? null
                : new Bookmark(uplink.setting().epoch(), stint, chain.start, chain.base, entry);
    }

    @Override
    public long archived() {
        return archived;
    }

    @Override
    public String fault() {
        if (!misfit.isEmpty()) {
            return misfit;
        }
        if (!unreadable.isEmpty()) {
            return "evicted history can't be copied: " + unreadable;
        }
        return scrub.fault();
    }

    @Override
    public String spareFault() {
        return spareScrub == null ? "" : spareScrub.fault();
    }

    @Override
    public long historyLeft() {
        return Math.max(0, historyEnd() - Math.max(ShardFiles.START, segments.storedUpTo(segmentsEnd)));
    }
}
