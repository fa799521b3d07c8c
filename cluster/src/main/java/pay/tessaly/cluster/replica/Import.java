package pay.tessaly.cluster.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.Lineage;
import pay.tessaly.cluster.store.OutlineCopy;
import pay.tessaly.cluster.store.RunId;
import pay.tessaly.cluster.store.SegmentId;
import pay.tessaly.cluster.store.SegmentPiece;
import pay.tessaly.cluster.store.ShardStore;
import pay.tessaly.cluster.store.Snapshot;

/**
 * Copies a peer's state. The history is the same everywhere, so only the missing end is fetched. The snapshot is asked
 * for last, so that the leader still has the log after it.
 *
 * <p>Outlines, the later sealed segments and the index come as files. Whatever lies before, between and after the peer's intact segments comes as records.
 */
final class Import {
    private static final Logger LOG = LoggerFactory.getLogger(Import.class);

    /** As long as any follower waits for a leader. */
    private static final long SILENCE_MS = 700;

    private final Loop loop;
    private final CopyPacer pacer;

    private final RemoteReplica source;
    private final ShardStore store;
    private final boolean isTiered;
    private final FeatureLevel level;
    private final boolean takesFiles;
    private final Consumer<@Nullable Snapshot> done;
    private final LongConsumer onFork;
    private final Seam seam = new Seam();
    private final List<byte[]> unwritten = new ArrayList<>();
    private long copiedUpTo;
    private long writingUpTo;
    private long fetchedUpTo;
    private long filesFrom = Long.MAX_VALUE;
    private boolean writing;
    private @Nullable Runnable afterWrite;
    private boolean stopped;
    private long awaitedSinceMs = Long.MAX_VALUE;

    /**
     * @param paced false if the shard is short of a replica that only this copy holds back
     * @param onFork given where the two histories part, if they do
     * @param done given null after that, or if the peer stopped answering
     */
    Import(
            Reactor reactor,
            int shard,
            String source,
            ShardStore store,
            long copiedUpTo,
            boolean paced,
            LongConsumer onFork,
            Consumer<@Nullable Snapshot> done) {
        loop = reactor.loop();
        pacer = new CopyPacer(paced);
        isTiered = Tiering.isUsed(reactor.view().newest());

        level = reactor.view().placement().featureLevel();
        takesFiles = level.atLeast(FeatureLevel.V0_7);
        this.source = new RemoteReplica(reactor.router(), shard, source);
        this.store = store;
        this.copiedUpTo = Math.max(copiedUpTo, store.startCopy());
        writingUpTo = this.copiedUpTo;
        fetchedUpTo = this.copiedUpTo;
        this.onFork = onFork;
        this.done = done;
    }

    /** This replica's history is kept and added to, so it must be the start of the peer's. */
    void start() {
        long askedMs = loop.nowMs();
        source.lineage(ifAnswered((Lineage theirs) -> {
            pacer.onAnswer(loop.nowMs() - askedMs);
            if (store.log().adopt(theirs)) {
                copyOutlines();
            } else {
                LOG.error(
                        "the replica of shard {} at {} has another history, so nothing is copied",
                        source.shard(),
                        source.address());
                done.accept(null);
            }
        }));
        seam.compare(store, source);
    }

    /** They take the place of their segments. Those that two stores aren't known to have are left to a {@link Refill}. */
    private void copyOutlines() {
        if (!isTiered) {
            copyIfSeamFits();
            return;
        }
        long askedMs = loop.nowMs();
        source.outlines(
                store.cold().outlinedEnd(),
                fetchedUpTo,
                level,
                OutlineStamps.ensured(source, ifAnswered((List<OutlineCopy> copies) -> {
                    if (!copies.isEmpty()) {
                        int bytes = copies.stream()
                                .mapToInt(copy -> copy.file().length)
                                .sum();
                        store.outlines().write(copies, () -> pace(askedMs, bytes, this::copyOutlines), this::giveUp);
                        return;
                    }
                    copiedUpTo = Math.max(copiedUpTo, store.cold().outlinedEnd());
                    writingUpTo = copiedUpTo;
                    fetchedUpTo = copiedUpTo;
                    copyIfSeamFits();
                })));
    }

    /** What is outlined may be evicted, and a copy never waits for the store. */
    private void copyIfSeamFits() {
        seam.tellFork(store.cold().outlinedEnd() < store.startCopy(), ifAnswered((OptionalLong fork) -> {
            if (fork.isEmpty()) {
                copyFiles();
                return;
            }
            LOG.warn(
                    "the replica of shard {} at {} has other records from byte {} on, so nothing is copied",
                    source.shard(),
                    source.address(),
                    fork.getAsLong());
            onFork.accept(fork.getAsLong());
            done.accept(null);
        }));
    }

    /** Outlines have no keys, so an index that isn't copied could only be built by fetching their segments. */
    private boolean needsIndex() {
        return store.cold().outlinedEnd() > store.startCopy();
    }

    /**
     * Files take several round trips, and the shard may commit nothing until this replica has caught up. So the first stretch from a
     * distant peer comes as records, which is all that most copies need.
     */
    private void copyFiles() {
        if (takesFiles && (!pacer.isDistant() || needsIndex())) {
            listSegments(0);
        } else {
            filesFrom = takesFiles ? fetchedUpTo + ReadAhead.STRETCH_BYTES : Long.MAX_VALUE;
            copyHistory();
        }
    }

    private void listSegments(long after) {
        long from = Math.max(Math.max(after, fetchedUpTo), store.copies().segmentsEnd());
        source.segments(from, ifAnswered((List<SegmentId> listed) -> {
            if (listed.isEmpty()) {
                whenAllWritten(() -> source.runs(ifAnswered(this::copyIndex)));
            } else {
                copySegments(new ArrayDeque<>(listed), listed.getLast().to());
            }
        }));
    }

    private void copySegments(Queue<SegmentId> listed, long listedUpTo) {
        SegmentId next = listed.peek();
        long askedMs = loop.nowMs();
        if (next == null) {
            listSegments(listedUpTo);
        } else if (fetchedUpTo < next.from()) {
            copyPiece(next.from(), bytes -> {
                if (bytes == 0) {
                    done.accept(null);
                } else {
                    pace(askedMs, bytes, () -> copySegments(listed, listedUpTo));
                }
            });
        } else {
            copySegment(listed.remove(), new SegmentPiece.Assembly(), () -> copySegments(listed, listedUpTo));
        }
    }

    /** One that the peer finds damaged is left out, and so comes as records before the next. It is written while the next is fetched. */
    private void copySegment(SegmentId id, SegmentPiece.Assembly file, Runnable then) {
        long askedMs = loop.nowMs();
        source.segmentPiece(id, file.size(), pacer.pieceBytes(), ifAnswered((SegmentPiece piece) -> {
            pacer.onFetched(loop.nowMs() - askedMs);
            if (!file.add(piece)) {
                then.run();
            } else if (!file.isWhole()) {
                pace(askedMs, piece.bytes().length, () -> copySegment(id, file, then));
            } else {
                whenAllWritten(() -> {
                    writeSegment(id, file.bytes());
                    pace(askedMs, piece.bytes().length, then);
                });
            }
        }));
    }

    private void writeSegment(SegmentId id, byte[] file) {
        fetchedUpTo = id.to();
        writingUpTo = id.to();
        Runnable written = beginWrite(file.length);
        store.copies().writeSegment(id, file, isHere -> {
            if (isHere) {
                written.run();
            } else {
                giveUp();
            }
        });
    }

    private void giveUp() {
        if (!stopped) {
            done.accept(null);
        }
    }

    /** A replica that lacks only a little of the history reads that for its keys, which is less work than a copy of the whole index. */
    private void copyIndex(List<RunId> runs) {
        long lackingBytes = runs.isEmpty() ? 0 : runs.getLast().upTo() - store.startCopy();
        if (needsIndex() || lackingBytes > runs.stream().mapToLong(RunId::bytes).sum()) {
            copyRuns(new ArrayDeque<>(runs), 0, new ArrayList<>());
        } else {
            copyHistory();
        }
    }

    /** @param pieces those of the first run that have yet to be written, which start at this offset */
    private void copyRuns(Queue<RunId> runs, long offset, List<byte[]> pieces) {
        RunId run = runs.peek();
        if (run == null) {
            copyHistory();
            return;
        }
        long askedMs = loop.nowMs();
        long from = offset + pieces.stream().mapToLong(piece -> piece.length).sum();
        source.runPiece(run, from, pacer.pieceBytes(), ifAnswered((byte[] piece) -> {
            pacer.onFetched(loop.nowMs() - askedMs);
            pieces.add(piece);
            long end = from + piece.length;
            if (end < run.bytes() && end - offset < ReadAhead.STRETCH_BYTES) {
                pace(askedMs, piece.length, () -> copyRuns(runs, offset, pieces));
                return;
            }
            whenWritten(() -> {
                // The keys of a damaged run are got when the replica loads, from any peer or from the history.
                Runnable written = beginWrite(end - offset);
                store.copies().writeRun(run, offset, pieces, _ -> written.run());
                if (end == run.bytes()) {
                    runs.remove();
                }
                pace(askedMs, piece.length, () -> copyRuns(runs, end == run.bytes() ? 0 : end, new ArrayList<>()));
            });
        }));
    }

    private void pace(long askedMs, int bytes, Runnable next) {
        pacer.pace(loop, askedMs, bytes, next);
    }

    /** The next stretch is fetched while the last is written. */
    private void copyHistory() {
        long askedMs = loop.nowMs();
        copyPiece(Long.MAX_VALUE, bytes -> {
            if (bytes <= Export.PIECE_BYTES / 2) {
                whenAllWritten(() -> source.snapshot(ifAnswered(this::finish)));
            } else if (fetchedUpTo >= filesFrom) {
                filesFrom = Long.MAX_VALUE;
                pace(askedMs, bytes, () -> listSegments(0));
            } else {
                pace(askedMs, bytes, this::copyHistory);
            }
        });
    }

    /** Whether all that it waits for is a silent source, and that isn't this peer. */
    boolean isStuckOnOtherThan(String address) {
        return !writing
                && awaitedSinceMs < loop.nowMs() - SILENCE_MS
                && !source.address().equals(address);
    }

    void stop() {
        stopped = true;
    }

    /** How much of the history is here, for the next import to go on from. */
    long copiedUpTo() {
        return copiedUpTo;
    }

    private void finish(Snapshot snapshot) {
        if (fetchedUpTo < snapshot.historyEnd()) {
            copyPiece(Long.MAX_VALUE, bytes -> {
                if (bytes == 0) {
                    done.accept(null);
                } else {
                    finish(snapshot);
                }
            });
        } else {
            whenAllWritten(() -> done.accept(snapshot));
        }
    }

    /**
     * @param upTo the end of a record, after which nothing is taken
     * @param then given the piece's size, once there is room for the next
     */
    private void copyPiece(long upTo, IntConsumer then) {
        long askedMs = loop.nowMs();
        Consumer<byte @Nullable []> onPiece = ifAnswered((byte[] sent) -> {
            pacer.onFetched(loop.nowMs() - askedMs);
            byte[] records = sent.length > upTo - fetchedUpTo ? Arrays.copyOf(sent, (int) (upTo - fetchedUpTo)) : sent;
            unwritten.add(records);
            fetchedUpTo += records.length;
            if (fetchedUpTo - writingUpTo + Export.PIECE_BYTES / 2 < ReadAhead.STRETCH_BYTES) {
                then.accept(records.length);
                return;
            }
            whenWritten(() -> {
                write();
                then.accept(records.length);
            });
        });
        source.history(fetchedUpTo, pacer.pieceBytes(), onPiece);
    }

    private void write() {
        List<byte[]> pieces = List.copyOf(unwritten);
        unwritten.clear();
        writingUpTo = fetchedUpTo;
        store.writeHistory(copiedUpTo, pieces, beginWrite(writingUpTo - copiedUpTo));
    }

    /** Returns what to run once that many bytes are durable. */
    private Runnable beginWrite(long bytes) {
        long startedMs = loop.nowMs();
        writing = true;
        return () -> {
            pacer.onWritten(loop.nowMs() - startedMs, bytes);
            copiedUpTo = writingUpTo;
            writing = false;
            Runnable next = afterWrite;
            afterWrite = null;
            if (next != null && !stopped) {
                next.run();
            }
        };
    }

    private void whenAllWritten(Runnable task) {
        whenWritten(() -> {
            if (writingUpTo < fetchedUpTo) {
                write();
            }
            whenWritten(task);
        });
    }

    private void whenWritten(Runnable task) {
        if (writing) {
            afterWrite = task;
        } else {
            task.run();
        }
    }

    private <T> Consumer<@Nullable T> ifAnswered(Consumer<T> then) {
        awaitedSinceMs = loop.nowMs();
        return answer -> {
            awaitedSinceMs = Long.MAX_VALUE;
            if (stopped) {
                return;
            }
            if (answer == null) {
                done.accept(null);
            } else {
                then.accept(answer);
            }
        };
    }
}
