package pay.tessaly.cluster.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.Lineage;
import pay.tessaly.cluster.store.ShardStore;
import pay.tessaly.cluster.store.Snapshot;

/**
 * Copies a peer's state. The history is the same everywhere, so only the missing end is fetched. The snapshot is asked
 * for last, so that the leader still has the log after it.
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
    private final Consumer<@Nullable Snapshot> done;
    private final List<byte[]> unwritten = new ArrayList<>();
    private long copiedUpTo;
    private long writingUpTo;
    private long fetchedUpTo;
    private boolean writing;
    private @Nullable Runnable afterWrite;
    private boolean stopped;
    private long awaitedSinceMs = Long.MAX_VALUE;

    /**
     * @param paced false if the shard is short of a replica that only this copy holds back
     * @param done given null if the peer stopped answering
     */
    Import(
            Reactor reactor,
            int shard,
            String source,
            ShardStore store,
            long copiedUpTo,
            boolean paced,
            Consumer<@Nullable Snapshot> done) {
        loop = reactor.loop();
        pacer = new CopyPacer(paced);
        isTiered = Tiering.isUsed(reactor.view().newest());

        this.source = new RemoteReplica(reactor.router(), shard, source);
        this.store = store;
        this.copiedUpTo = Math.max(copiedUpTo, store.startCopy());
        writingUpTo = this.copiedUpTo;
        fetchedUpTo = this.copiedUpTo;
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
    }

    /** Of what the peer has evicted, this replica takes no more than the peer has kept. */
    private void copyOutlines() {
        if (!isTiered) {
            copyHistory();
            return;
        }
        long askedMs = loop.nowMs();
        source.outline(store.cold().end(), 0, ifAnswered((byte[] outline) -> {
            if (outline.length > 0) {
                long dueMs = askedMs + pacer.periodMs(outline.length);
                store.cold()
                        .writeOutline(
                                outline, () -> loop.schedule(Math.max(0, dueMs - loop.nowMs()), this::copyOutlines));
                return;
            }
            copiedUpTo = Math.max(copiedUpTo, store.cold().end());
            writingUpTo = copiedUpTo;
            fetchedUpTo = copiedUpTo;
            copyHistory();
        }));
    }

    /** The next stretch is fetched while the last is written. */
    private void copyHistory() {
        long askedMs = loop.nowMs();
        copyPiece(bytes -> {
            long pauseMs = askedMs + pacer.periodMs(bytes) - loop.nowMs();
            if (bytes <= Export.PIECE_BYTES / 2) {
                whenAllWritten(() -> source.snapshot(ifAnswered(this::finish)));
            } else if (pauseMs > 0) {
                loop.schedule(pauseMs, this::copyHistory);
            } else {
                copyHistory();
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
            copyPiece(bytes -> {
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

    /** @param then given the piece's size, once there is room for the next */
    private void copyPiece(IntConsumer then) {
        long askedMs = loop.nowMs();
        Consumer<byte @Nullable []> onPiece = ifAnswered((byte[] records) -> {
            pacer.onFetched(loop.nowMs() - askedMs);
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
        long startedMs = loop.nowMs();
        List<byte[]> pieces = List.copyOf(unwritten);
        unwritten.clear();
        writingUpTo = fetchedUpTo;
        writing = true;
        store.writeHistory(copiedUpTo, pieces, () -> {
            pacer.onWritten(loop.nowMs() - startedMs, writingUpTo - copiedUpTo);
            copiedUpTo = writingUpTo;
            writing = false;
            Runnable next = afterWrite;
            afterWrite = null;
            if (next != null && !stopped) {
                next.run();
            }
        });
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
