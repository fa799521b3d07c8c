package pay.tessaly.cluster.store;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;

/**
 * Turns one replica's old history into {@linkplain SegmentFile sealed segments}, oldest first, and so also converts the history of an
 * earlier release. A segment ends with the first record that reaches the next multiple of the segment size, so all replicas make the same
 * files without a word between them. Its records leave the history's own file only once it is durable, so a crash at any point leaves
 * them in one place or both.
 *
 * <p>It mends segments in the same way. The {@link Scrubber} has a peer's records written to the history's own file, where reads find
 * what a damaged block lacks, and the segment is then sealed again.
 *
 * <p>It is used on the replica's loop, and does its work on the shard's worker.
 */
final class Sealer {
    private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);

    /** The end of a history is read often, by the outbox, reconciliation and clients. So this much of it stays uncompressed. */
    private static final int UNSEALED_LOG_SEGMENTS = 2;

    private final Supplier<HistoryFile> file;
    private final Jobs jobs;
    private final Scrubber scrubber;

    /** The node's shards share them, so that converting them all takes only a part of its cores and disk. */
    private final Semaphore turns;

    private final Storage storage;
    private final SealingPace pace;
    private final SealedElsewhere elsewhere;
    private final int segmentBytes;
    private final long usualUnsealedBytes;

    /** Everything before this is sealed or outlined. */
    private long sealedUpTo = HistoryFile.START;

    private boolean hasTurn;

    Sealer(Supplier<HistoryFile> file, Jobs jobs, Scrubber scrubber, Storage storage, Loop loop, PeerCopies peers) {
        this.storage = storage;
        this.file = file;
        this.jobs = jobs;
        this.scrubber = scrubber;
        turns = storage.sealingTurns();
        int logSegmentBytes = storage.wal().segmentBytes();
        segmentBytes = SegmentDraft.segmentBytes(logSegmentBytes);
        usualUnsealedBytes = (long) UNSEALED_LOG_SEGMENTS * logSegmentBytes;
        pace = new SealingPace(loop, segmentBytes);
        elsewhere = new SealedElsewhere(peers);
    }

    long sealedUpTo() {
        return sealedUpTo;
    }

    /** Starts on one segment, if one is due. */
    void tick(long checkpointedEnd, long historyEnd) {
        boolean isAllowed = pace.allows(historyEnd, storage.maySealLater());
        if (hasTurn) {
            return;
        }
        SegmentFolder segments = file.get().segments();
        SegmentId damaged = segments.anyDamaged();
        if (damaged != null) {
            seal(damaged.from(), damaged.to(), damaged.to());
            return;
        }
        sealedUpTo = file.get().nextUnsealed(sealedUpTo);
        long unsealedBytes = Math.min(usualUnsealedBytes, storage.budget().allowedUnsealedBytesEach());
        long from = sealedUpTo;
        long reach = SegmentDraft.reach(from, segmentBytes);
        List<SegmentId> next = segments.from(from, 1);
        long gapEnd = next.isEmpty() ? Long.MAX_VALUE : next.getFirst().from();
        if (!next.isEmpty() && followsLacking(from)) {
            return;
        }
        long oldEnd = historyEnd - unsealedBytes;
        // A gap may be a lost segment, which mustn't wait for the history to grow.
        if (Math.min(reach, gapEnd) > checkpointedEnd || (next.isEmpty() && (!isAllowed || reach > oldEnd))) {
            return;
        }
        // Segments that aren't old enough yet are no arrears, however far the pace has gone.
        long due = Math.min(pace.dueSegments(historyEnd), 1 + (oldEnd - reach) / segmentBytes);
        // An idle replica has the CPU and spares the network, and one that is short of disk can't stay behind.
        boolean mayCopy = next.isEmpty()
                && due > 0
                && unsealedBytes == usualUnsealedBytes
                && storage.owner().level().atLeast(FeatureLevel.V0_8);
        if (!mayCopy || !elsewhere.awaits(from, due)) {
            seal(from, Math.min(reach, gapEnd), Math.min(checkpointedEnd, gapEnd));
        }
    }

    /** A gap there may be the rest of a lost segment. If it were sealed alone, the whole file could never come back. */
    private boolean followsLacking(long position) {
        return position > file.get().outlines().evictedEnd() && file.get().isAbsent(position - 1);
    }

    /** @param upTo the end of a record, no earlier than {@code reach} */
    private void seal(long from, long reach, long upTo) {
        hasTurn = !scrubber.knowsDamageBefore(reach) && turns.tryAcquire();
        if (hasTurn) {
            pace.onSealing();
            PeerCopies.Segment copy = elsewhere.take(from);
            jobs.attempt(() -> make(copy, from, reach, upTo), this::save, damage -> {
                scrubber.report(damage);
                endTurn();
            });
        }
    }

    /** A copy is taken only if it stands for this replica's own records, so a peer whose history differs can't replace them. */
    private SegmentDraft.Finished make(PeerCopies.@Nullable Segment copy, long from, long reach, long upTo) {
        if (copy == null
                || !copy.id()
                        .equals(SegmentDraft.idOf(from, file.get().recordsReaching(from, reach, upTo), segmentBytes))
                || !SegmentFile.isIntact(copy.id(), copy.file())) {
            return compress(from, reach, upTo);
        }
        LOG.debug("{} is a peer's", file.get().segments().nameOf(copy.id()));
        return new SegmentDraft.Finished(copy.id(), List.of(copy.file()));
    }

    private SegmentDraft.Finished compress(long from, long reach, long upTo) {
        SegmentDraft draft = new SegmentDraft(from, SegmentDraft.blockBytes(segmentBytes));
        while (draft.to() < reach) {
            draft.add(file.get().records(draft.to(), upTo, HistoryFile.MAX_RECORD_BYTES), 0, reach);
        }
        return draft.finish();
    }

    private void save(SegmentDraft.Finished sealed) {
        SegmentId id = sealed.id();
        SegmentFolder segments = file.get().segments();
        jobs.runInTurn(() -> segments.writeDraft(id, sealed.parts()));
        jobs.run(() -> file.get().publish(id), this::endTurn);
    }

    /** Also for a replica that closes, since its jobs then never end. */
    void endTurn() {
        if (hasTurn) {
            hasTurn = false;
            turns.release();
        }
    }
}
