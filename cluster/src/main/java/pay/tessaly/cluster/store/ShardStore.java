package pay.tessaly.cluster.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Custody;
import pay.tessaly.cluster.host.Loop;

/**
 * One replica's data. It is used on the replica's loop, and does its disk work elsewhere.
 *
 * <p>A follower {@linkplain Custody lends} the {@link History} to a background thread. The results of {@link Jobs} wait for its
 * return, and so do the replica's ticks. Everything else reaches it through {@link #reclaimed}.
 */
public final class ShardStore {
    private static final Logger LOG = LoggerFactory.getLogger(ShardStore.class);

    /** The share of ticks at which a checkpoint that is merely wanted is taken, so that shards take turns then too. */
    private static final double WANTED_CHANCE = 0.05;

    /** Nothing reads the log again until a restart. So however quiet a shard is, a checkpoint takes its place after this time. */
    private static final long LOG_RELIED_ON_MS = 3_600_000;

    private final int shard;
    private final Storage storage;
    private final Wal wal;
    private final Loop loop;
    private final Custody custody;
    private final Jobs jobs;
    private final LogState state;
    private final ShardLog log;
    private final CheckpointPace pace;
    private final Scrubber scrubber;
    private final FetchedPages fetched;
    private final ColdTier cold;
    private final OutlineMaker outliner;
    private final OutlineExchange outlines;
    private final HistoryReads reads;
    private final Sealer sealer;
    private final FileCopies copies;
    private final KeyRepair keys;
    private final CheckpointScrub checkpointScrub;
    private final List<Runnable> awaitingCheckpoint = new ArrayList<>();

    /** Until it is loaded. */
    private @Nullable CheckpointFile found;

    private DamageCounts.@Nullable Part loss;
    private volatile @Nullable HistoryFile stored;
    private @Nullable History history;
    private long checkpointedEnd;
    private int checkpointBytes;
    private volatile int copyId;
    private boolean saving;
    private boolean merging;
    private boolean mayMerge;
    private boolean halted;
    private boolean lacksKeys;
    private boolean wantsCheckpoint;

    ShardStore(
            int shard, Storage storage, Loop loop, Custody custody, PeerCopies peers, Jobs jobs, Recovered recovered) {
        this.shard = shard;
        this.storage = storage;
        this.loop = loop;
        this.custody = custody;
        this.jobs = jobs;
        wal = storage.wal();
        found = recovered.saved();
        state = recovered.log();
        loss = recovered.loss();
        wantsCheckpoint = recovered.behindDamage();
        log = new ShardLog(shard, wal, loop, state);
        pace = new CheckpointPace(storage, loop);
        scrubber = new Scrubber(this::file, jobs, storage.damage());
        int segmentBytes = SegmentDraft.segmentBytes(wal.segmentBytes());
        fetched = new FetchedPages(
                shard,
                custody.loop(),
                storage.segments(),
                peers,
                () -> file().outlines().evictedEnd());
        cold = new ColdTier(this::file, jobs, scrubber, fetched, segmentBytes);
        outliner = new OutlineMaker(this::file, jobs, scrubber, cold, segmentBytes);
        outlines = new OutlineExchange(this::file, jobs, scrubber);
        reads = new HistoryReads(this::file, jobs, scrubber, cold);
        sealer = new Sealer(this::file, jobs, scrubber, storage, loop, peers);
        copies = new FileCopies(this::file, jobs);
        checkpointScrub = new CheckpointScrub(storage.disk(), shard);
        keys = new KeyRepair(this::file, jobs, loop, peers, copies, outliner);
    }

    /**
     * Gives the image to start from, which is empty for a new replica. If the history is damaged, that is only once the
     * {@link #scrubber} has been given the repair. A replica whose state machine has failed is given none.
     *
     * @param known what stopped this replica a moment ago, if anything
     */
    public void load(@Nullable CorruptException known, Consumer<Pieces> then) {
        Owner owner = storage.owner();
        CheckpointFile start = found;
        if (start == null) {
            Snapshot empty = new Snapshot(LogPosition.EMPTY, QuorumMark.ALL_IN, HistoryFile.START, Pieces.EMPTY);
            jobs.run(() -> startEmpty(owner), () -> restartFrom(empty, then));
            return;
        }
        long end = start.checkpoint().historyEnd();
        Lineage checkpointed = log.lineage();
        jobs.run(
                () -> {
                    open(owner, start.plain());
                    file().outlines().noteCheckpoint(checkpointed);
                    file().segments().deleteAfter(end);
                    file().outlines().deleteAfter(end);
                    Decoder named = Format.COPY_ID.read(storage.disk(), copyIdFile());
                    copyId = named == null ? 0 : named.count();
                    if (known != null && known.part() == CorruptException.Part.INDEX) {
                        file().dropIndex(known.getMessage());
                    }
                },
                () -> {
                    saved(start.checkpoint().walPosition(), end);
                    if (known != null && known.part() == CorruptException.Part.STATE_MACHINE) {
                        halted = true;
                    } else if (known == null || known.part() != CorruptException.Part.HISTORY) {
                        prepare(start.checkpoint(), then);
                    } else if (known.position() < end) {
                        scrubber.awaitRepair(known, end, () -> prepare(start.checkpoint(), then));
                    } else {
                        LOG.error("{}; the log's replay writes that stretch again", known.getMessage());
                        storage.damage().countFound(DamageCounts.Part.HISTORY);
                        storage.damage().countRepaired(DamageCounts.Part.HISTORY);
                        prepare(start.checkpoint(), then);
                    }
                });
    }

    /**
     * A history that is there may be the last copy, so none of it is deleted. Its own file stays, and a peer's records are written over
     * it. Its segments are set aside, since they would hide those records. Outlines would too, and have nothing that is only there.
     */
    private void startEmpty(Owner owner) {
        storage.disk().delete(copyIdFile());
        storage.setAside(shard, "checkpoint");
        storage.setAside(shard, SegmentFolder.NAME);
        storage.disk().delete(Storage.folderOf(shard) + '/' + Outlines.FOLDER);
        storage.disk().delete(Storage.folderOf(shard) + "/index");
        open(owner, owner.marksFiles() ? new HistoryChecksums.Plain(0, 0) : HistoryChecksums.Plain.ALL);
        file().prepare(HistoryFile.START);
    }

    private void open(Owner owner, HistoryChecksums.Plain plain) {
        HistoryChecksums checksums = new HistoryChecksums(owner.historyId(shard), plain);
        stored = storage.openHistory(shard, checksums);
    }

    private void prepare(Checkpoint start, Consumer<Pieces> then) {
        jobs.attempt(
                () -> file().prepareSome(start.historyEnd()),
                isReady -> {
                    lacksKeys = !isReady;
                    if (!isReady) {
                        prepare(start, then);
                        return;
                    }
                    found = null;
                    scrubber.start(start.historyEnd(), loop.random());
                    history = new History(file(), jobs, start.historyEnd(), new PageWaits(loop), fetched);
                    then.accept(start.image());
                },
                damage -> mend(damage, start, then));
    }

    private void mend(CorruptException damage, Checkpoint start, Consumer<Pieces> then) {
        if (damage.part() == CorruptException.Part.KEYS) {
            lacksKeys = true;
            keys.start(damage.position(), start.historyEnd(), () -> prepare(start, then));
        } else {
            scrubber.awaitRepair(damage, start.historyEnd(), () -> prepare(start, then));
        }
    }

    /** Replaces the log and state with a peer's, whose history has been written here already. */
    public void restartFrom(Snapshot snapshot, Consumer<Pieces> then) {
        state.unapplied.clear();
        state.committedIndex = 0;
        state.applied = snapshot.applied();
        state.appliedMark = snapshot.mark();
        log.raiseTerm(snapshot.applied().term());
        Runnable indexing = () -> {
            file().index().adoptCopies(snapshot.historyEnd());
            file().indexUpTo(snapshot.historyEnd());
        };
        save(snapshot, indexing, () -> {
            wal.note(shard, state.tail());
            history = new History(file(), jobs, snapshot.historyEnd(), new PageWaits(loop), fetched);
            then.accept(snapshot.pieces());
        });
    }

    /** Tells this copy from one that was made after the folder or the checkpoint was lost. It is 0 until {@link #nameCopy}. */
    public int copyId() {
        return copyId;
    }

    /** Gives it an id on disk, unless it has one. */
    public void nameCopy(Runnable then) {
        int drawn = loop.random().nextInt(1, Integer.MAX_VALUE);
        jobs.run(
                () -> {
                    if (copyId == 0) {
                        Format.COPY_ID.write(storage.disk(), copyIdFile(), new Encoder().number(drawn));
                        copyId = drawn;
                    }
                },
                then);
    }

    private String copyIdFile() {
        return Storage.folderOf(shard) + "/copy-id";
    }

    public ShardLog log() {
        return log;
    }

    public ShardHistory history() {
        return reclaimed();
    }

    private History reclaimed() {
        custody.reclaim();
        return requireNonNull(history);
    }

    public RecordSums recordSums() {
        return reclaimed().sums();
    }

    public RecordStarts recordStarts() {
        startCopy();
        return new RecordStarts(this::file, jobs);
    }

    public Disputes disputes() {
        return new Disputes(storage, jobs, shard, this::file, position -> !saving && checkpointedEnd <= position);
    }

    public FileCopies copies() {
        return copies;
    }

    public ColdTier cold() {
        return cold;
    }

    public OutlineMaker outliner() {
        return outliner;
    }

    public OutlineExchange outlines() {
        return outlines;
    }

    /** Everything before this is sealed or outlined. */
    public long sealedUpTo() {
        return sealer.sealedUpTo();
    }

    /** Runs the task once a checkpoint is saved that has all that is applied now. */
    public void afterCheckpoint(Runnable task) {
        wantsCheckpoint = true;
        awaitingCheckpoint.add(task);
    }

    public Scrubber scrubber() {
        return scrubber;
    }

    public Snapshot snapshot(Encodable machine) {
        Pieces image = Images.of(machine);
        pace.onImage(image.size());
        return new Snapshot(state.applied, state.appliedMark, history().end(), image);
    }

    /** Saves the machine if the write-ahead log has grown enough, so that the log can be trimmed. */
    public void tick(Images images) {
        storage.lineages().put(shard, log.lineage());
        storage.keys().addAndGet(reclaimed().takeKeyCount());
        if (loss != null && !log.hasLost() && state.filledAssignment != 0) {
            storage.damage().countRepaired(loss);
            loss = null;
        }
        boolean wanted = (wantsCheckpoint && loss == null)
                || (storage.owner().marksFiles() && file().plain().equals(HistoryChecksums.Plain.ALL));
        if (!saving && (pace.isDue() || (wanted && loop.random().nextDouble() < WANTED_CHANCE))) {
            wantsCheckpoint = false;
            startCheckpoint(images);
        }
        fetched.tick();
        if (storage.owner().level().atLeast(FeatureLevel.V0_7)) {
            sealer.tick(checkpointedEnd, history().end());
        }
        long unsealedBytes = Math.max(0, history().end() - Math.max(sealer.sealedUpTo(), cold.outlinedEnd()));
        storage.budget().report(shard, file().sealedBytes() + unsealedBytes + checkpointBytes, unsealedBytes);
        if (mayMerge && !merging) {
            mergeIndex();
        }
    }

    /** One step a tick, so that the history's writes don't wait behind a long merge, and payments keep the CPU. */
    private void mergeIndex() {
        merging = true;
        mayMerge = false;
        jobs.get(() -> file().index().mergeSome(), hasMerged -> {
            merging = false;
            mayMerge |= hasMerged;
        });
    }

    /** Whether it is unloaded for a repair, which may take hours. Its log is whole meanwhile. */
    public boolean isMending() {
        return found != null && (lacksKeys || scrubber.isBlocking());
    }

    /** Whether it stays unloaded until the node starts again. */
    public boolean isHalted() {
        return halted;
    }

    /**
     * A replica that is halted, or waits for a repair, saves its old image with its whole log. Otherwise it would keep the
     * write-ahead log from being trimmed, and the node's other shards would fill the disk.
     */
    public void tickUnloaded() {
        if (found != null && (halted || isMending()) && !saving && pace.isDue()) {
            Checkpoint old = found.checkpoint();
            save(new Snapshot(state.applied, state.appliedMark, old.historyEnd(), old.image()), () -> {}, () -> {});
        }
    }

    /** The log is noted now, and a follower's image comes when it has applied that far. */
    private void startCheckpoint(Images images) {
        saving = true;
        var draft = CheckpointFile.draft(wal.end(), state);
        Lineage applied = log.lineage();
        List<Runnable> waiting = List.copyOf(awaitingCheckpoint);
        awaitingCheckpoint.clear();
        images.take(image -> {
            History current = reclaimed();
            current.flush();
            save(draft, applied, current.end(), image, current.startIndexing(), () -> waiting.forEach(Runnable::run));
        });
    }

    private void save(Snapshot snapshot, Runnable indexing, Runnable then) {
        save(
                CheckpointFile.draft(wal.end(), state),
                log.lineage(),
                snapshot.historyEnd(),
                snapshot.pieces(),
                indexing,
                then);
    }

    private void save(
            CheckpointFile.Draft draft,
            Lineage applied,
            long historyEnd,
            Pieces image,
            Runnable indexing,
            Runnable then) {
        saving = true;
        pace.onImage(image.size());
        checkpointBytes = image.size();
        long position = draft.walPosition();
        Owner owner = storage.owner();
        jobs.run(
                () -> {
                    file().sync();
                    HistoryChecksums.Plain plain = owner.marksFiles() ? file().plainSoFar() : file().plain();
                    draft.write(storage.disk(), shard, owner, plain, historyEnd, image);
                    checkpointScrub.restart();
                    file().setPlain(plain);
                    file().outlines().noteCheckpoint(applied);
                    wal.keep(shard, position);
                    indexing.run();
                },
                () -> {
                    saved(position, historyEnd);
                    then.run();
                });
    }

    private void saved(long position, long historyEnd) {
        saving = false;
        mayMerge = true;
        checkpointedEnd = historyEnd;
        pace.onSaved(position);
    }

    public void scrub() {
        scrubber.step(reclaimed().writtenEnd(), () -> wantsCheckpoint = true);
        jobs.get(() -> checkpointScrub.step(Scrubber.STEP_BYTES), isIntact -> {
            if (!isIntact && !saving && !wantsCheckpoint) {
                LOG.error("{} is damaged or missing, so it is saved again", checkpointScrub.name());
                storage.damage().countFound(DamageCounts.Part.CHECKPOINT);
                afterCheckpoint(() -> storage.damage().countRepaired(DamageCounts.Part.CHECKPOINT));
            }
        });
        wantsCheckpoint |= pace.ageMs() >= LOG_RELIED_ON_MS;
    }

    /**
     * Whole records of the history for a peer, even before this replica is loaded: it may be waiting for that peer's.
     *
     * @param then given none at or past the end, and null if no intact record starts there
     */
    public void readHistory(long from, int maxBytes, Consumer<byte @Nullable []> then) {
        long end = readableEnd();
        if (from < HistoryFile.START || from >= end) {
            then.accept(from == end || (history != null && from > end) ? new byte[0] : null);
        } else {
            reads.some(from, end, maxBytes, then);
        }
    }

    /** See {@link SealedCopy.Source#unsealedFrom}. */
    public void readSegmentId(long from, Consumer<Optional<SegmentId>> then) {
        reads.idFrom(from, readableEnd(), SegmentDraft.segmentBytes(wal.segmentBytes()), then);
    }

    private long readableEnd() {
        return history == null ? checkpointedEnd : startCopy();
    }

    /**
     * The records between two positions, for a peer that lacks them. It fetches nothing, or two replicas might ask each other for ever.
     *
     * @param then given null unless this disk has them
     */
    public void readAtHand(long from, long to, Consumer<byte @Nullable []> then) {
        if (from < HistoryFile.START || to <= from || to > readableEnd()) {
            then.accept(null);
        } else {
            reads.atHand(from, to, then);
        }
    }

    /** See {@link OutlineExchange#readOne}. It too answers before this replica is loaded. */
    public void readOutline(long position, long to, Consumer<byte @Nullable []> then) {
        if (stored == null || position < HistoryFile.START || to > readableEnd()) {
            then.accept(null);
        } else {
            outlines.readOne(position, to, then);
        }
    }

    /** See {@link OutlineExchange#read}. */
    public void readOutlines(long position, long askersEnd, int maxBytes, Consumer<@Nullable List<OutlineCopy>> then) {
        if (stored == null || position < HistoryFile.START) {
            then.accept(null);
        } else {
            outlines.read(position, askersEnd, checkpointedEnd, maxBytes, then);
        }
    }

    /** Up to so many pieces in a row from the start of a record. It leaves out the history's end, and gives none on damage. */
    public void readPieces(long from, int pieceBytes, int count, Consumer<List<byte[]>> then) {
        reads.pieces(from, history == null ? checkpointedEnd : reclaimed().writtenEnd(), pieceBytes, count, then);
    }

    /**
     * The records from a position up to the first that reaches another, which lies within the history.
     *
     * @param then given null on damage, which is then repaired
     */
    public void readRecords(long from, long reach, Consumer<byte @Nullable []> then) {
        reads.reaching(from, reach, startCopy(), then);
    }

    /** Where copying a peer's history can start. */
    public long startCopy() {
        reclaimed().flush();
        return history().end();
    }

    /** The pieces are whole records. They are synced {@linkplain SyncTurns a slice at a time}. */
    public void writeHistory(long position, List<byte[]> pieces, Runnable then) {
        long end = position;
        long syncedUpTo = position;
        for (byte[] piece : pieces) {
            for (byte[] records : Frames.cut(piece, jobs.sliceBytes())) {
                if (end > syncedUpTo && end + records.length - syncedUpTo > jobs.sliceBytes()) {
                    jobs.syncInTurn(file());
                    syncedUpTo = end;
                }
                long start = end;
                jobs.run(() -> file().write(start, records, records.length), () -> {});
                end += records.length;
            }
        }
        jobs.syncInTurn(file());
        jobs.run(() -> {}, then);
    }

    public void close() {
        sealer.endTurn();
        storage.budget().withdrawOffer(shard);
        jobs.stop(() -> {
            copies.closeLent();
            if (stored != null) {
                stored.close();
            }
        });
    }

    /** After {@link #close}. */
    public void delete() {
        jobs.stop(() -> {
            storage.disk().delete(Storage.checkpointOf(shard));
            storage.disk().delete(Storage.folderOf(shard));
            storage.forget(shard);
        });
    }

    private HistoryFile file() {
        return requireNonNull(stored);
    }
}
