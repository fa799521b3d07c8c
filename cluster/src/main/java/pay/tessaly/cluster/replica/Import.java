package pay.tessaly.cluster.replica;

import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardStore;
import pay.tessaly.cluster.store.Snapshot;

/**
 * Copies a peer's state. The history is the same everywhere, so only the missing end is fetched. The snapshot is asked
 * for last, so that the leader still has the log after it.
 */
final class Import {
    private final Router router;
    private final int shard;
    private final int source;
    private final ShardStore store;
    private final Consumer<@Nullable Snapshot> done;
    private long copiedUpTo;
    private boolean stopped;

    /** @param done given null if the peer stopped answering */
    Import(Router router, int shard, int source, ShardStore store, long copiedUpTo, Consumer<@Nullable Snapshot> done) {
        this.router = router;
        this.shard = shard;
        this.source = source;
        this.store = store;
        this.copiedUpTo = Math.max(copiedUpTo, store.startCopy());
        this.done = done;
    }

    void start() {
        copyPiece(bytes -> {
            if (bytes > Export.PIECE_BYTES / 2) {
                start();
            } else {
                fetch(out -> out.number(Export.SNAPSHOT), this::onSnapshot);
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

    private void onSnapshot(byte[] answer) {
        Decoder in = new Decoder(answer);
        long historyEnd = in.number();
        byte[] image = new byte[in.count()];
        finish(new Snapshot(LogPosition.read(in), historyEnd, image), 0);
    }

    private void finish(Snapshot snapshot, int imageBytes) {
        if (imageBytes < snapshot.image().length) {
            fetch(
                    out -> out.number(Export.IMAGE)
                            .number(snapshot.applied().index())
                            .number(imageBytes),
                    piece -> {
                        System.arraycopy(piece, 0, snapshot.image(), imageBytes, piece.length);
                        finish(snapshot, imageBytes + piece.length);
                    });
        } else if (copiedUpTo < snapshot.historyEnd()) {
            copyPiece(bytes -> {
                if (bytes == 0) {
                    done.accept(null);
                } else {
                    finish(snapshot, imageBytes);
                }
            });
        } else {
            done.accept(snapshot);
        }
    }

    private void copyPiece(IntConsumer then) {
        fetch(
                out -> out.number(Export.HISTORY).number(copiedUpTo),
                records -> store.writeHistory(copiedUpTo, records, () -> {
                    copiedUpTo += records.length;
                    if (!stopped) {
                        then.accept(records.length);
                    }
                }));
    }

    private void fetch(Encodable request, Consumer<byte[]> then) {
        router.fetch(shard, source, request, answer -> {
            if (stopped) {
                return;
            }
            if (answer instanceof Answer.Ok(byte[] bytes)) {
                then.accept(bytes);
            } else {
                done.accept(null);
            }
        });
    }
}
