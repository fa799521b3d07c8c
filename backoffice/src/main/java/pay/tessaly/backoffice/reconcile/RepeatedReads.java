package pay.tessaly.backoffice.reconcile;

import java.util.Iterator;
import java.util.function.Consumer;
import pay.tessaly.cluster.host.Loop;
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
        Read read = new Read(afterSeq, limit, then, failed);
        read.send();
        loop.schedule(REPEAT_AFTER_MS, read::repeat);
    }

    @Override
    public void readReference(String operation, Consumer<String> then, Runnable failed) {
        feed.readReference(operation, then, failed);
    }

    private final class Read {
        private final long afterSeq;
        private final int limit;
        private final Consumer<Iterator<Row>> then;
        private final Consumer<String> failed;
        private boolean over;

        Read(long afterSeq, int limit, Consumer<Iterator<Row>> then, Consumer<String> failed) {
            this.afterSeq = afterSeq;
            this.limit = limit;
            this.then = then;
            this.failed = failed;
        }

        void send() {
            feed.read(afterSeq, limit, rows -> end(() -> then.accept(rows)), why -> end(() -> failed.accept(why)));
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
