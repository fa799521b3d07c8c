package pay.tessaly.cluster.replica;

import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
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

    /** For a move. It is several times what the busiest shard's history grows by, so the copy always catches up. */
    static final long PACED_BYTES_PER_S = 16 << 20;

    private final Loop loop;
    private final boolean paced;
    private final boolean checksLineage;
    private final RemoteReplica source;
    private final ShardStore store;
    private final Consumer<@Nullable Snapshot> done;
    private long copiedUpTo;
    private boolean stopped;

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
        this.paced = paced;
        checksLineage = reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_3);
        this.source = new RemoteReplica(reactor.router(), shard, source);
        this.store = store;
        this.copiedUpTo = Math.max(copiedUpTo, store.startCopy());
        this.done = done;
    }

    /** This replica's history is kept and added to, so it must be the start of the peer's. */
    void start() {
        if (!checksLineage) {
            copyHistory();
            return;
        }
        source.lineage(ifAnswered((Lineage theirs) -> {
            if (store.log().adopt(theirs)) {
                copyHistory();
            } else {
                LOG.error(
                        "the replica of shard {} at {} has another history, so nothing is copied",
                        source.shard(),
                        source.address());
                done.accept(null);
            }
        }));
    }

    private void copyHistory() {
        long askedMs = loop.nowMs();
        copyPiece(bytes -> {
            long pauseMs = paced ? askedMs + bytes * 1000L / PACED_BYTES_PER_S - loop.nowMs() : 0;
            if (bytes <= Export.PIECE_BYTES / 2) {
                source.snapshot(ifAnswered(this::finish));
            } else if (pauseMs > 0) {
                loop.schedule(pauseMs, this::copyHistory);
            } else {
                copyHistory();
            }
        });
    }

    void stop() {
        stopped = true;
    }

    /** How much of the history is here, for the next import to go on from. */
    long copiedUpTo() {
        return copiedUpTo;
    }

    private void finish(Snapshot snapshot) {
        if (copiedUpTo < snapshot.historyEnd()) {
            copyPiece(bytes -> {
                if (bytes == 0) {
                    done.accept(null);
                } else {
                    finish(snapshot);
                }
            });
        } else {
            done.accept(snapshot);
        }
    }

    private void copyPiece(IntConsumer then) {
        source.history(
                copiedUpTo,
                ifAnswered((byte[] records) -> store.writeHistory(copiedUpTo, records, () -> {
                    copiedUpTo += records.length;
                    if (!stopped) {
                        then.accept(records.length);
                    }
                })));
    }

    private <T> Consumer<@Nullable T> ifAnswered(Consumer<T> then) {
        return answer -> {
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
