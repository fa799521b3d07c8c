package pay.tessaly.backoffice.reconcile;

import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.Settlements;

/**
 * Sends a read of the feed again while it is unanswered, and takes whichever copy ends first. A large page needs its long timeout,
 * but payments in doubt wait for the feed, and can't spare that much for a request that was lost.
 */
final class RepeatedReads implements Settlements {
    private static final long REPEAT_AFTER_MS = 4000;

    /** Over all reads, so that a gateway that is only slow gets little more to do. */
    private static final long BETWEEN_COPIES_MS = 2000;

    private final Settlements feed;
    private final Loop loop;
    private long nextCopyMs = Long.MIN_VALUE;

    RepeatedReads(Settlements feed, Loop loop) {
        this.feed = feed;
        this.loop = loop;
    }

    @Override
    public void read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
        new Read<Iterator<Row>>((taker, onFailure) -> feed.read(afterSeq, limit, taker, onFailure), then, failed)
                .start();
    }

    @Override
    public void probe(long seq, Consumer<Boolean> then, Consumer<String> failed) {
        new Read<Boolean>((taker, onFailure) -> feed.probe(seq, taker, onFailure), then, failed).start();
    }

    @Override
    public long lagMs() {
        return feed.lagMs();
    }

    @Override
    public void readOperation(String operation, Consumer<@Nullable GatewayOperation> then, Runnable failed) {
        feed.readOperation(operation, then, failed);
    }

    private final class Read<T> {
        private final BiConsumer<Consumer<T>, Consumer<String>> request;
        private final Consumer<T> then;
        private final Consumer<String> failed;
        private boolean over;

        Read(BiConsumer<Consumer<T>, Consumer<String>> request, Consumer<T> then, Consumer<String> failed) {
            this.request = request;
            this.then = then;
            this.failed = failed;
        }

        void start() {
            send();
            loop.schedule(REPEAT_AFTER_MS, this::repeat);
        }

        void send() {
            request.accept(answer -> end(() -> then.accept(answer)), why -> end(() -> failed.accept(why)));
        }

        void repeat() {
            if (over) {
                return;
            }
            boolean hasTurn = loop.nowMs() >= nextCopyMs;
            loop.schedule(hasTurn ? REPEAT_AFTER_MS : nextCopyMs - loop.nowMs(), this::repeat);
            if (hasTurn) {
                nextCopyMs = loop.nowMs() + BETWEEN_COPIES_MS;
                send();
            }
        }

        private void end(Runnable answer) {
            if (!over) {
                over = true;
                answer.run();
            }
        }
    }
}
