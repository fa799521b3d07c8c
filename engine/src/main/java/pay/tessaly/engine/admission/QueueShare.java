package pay.tessaly.engine.admission;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The part of a {@link PendingWrites} that new payments have, or that captures have. Refused captures are repeated until they
 * pass, so after an outage they would fill the queue. Neither kind is therefore refused while it has less than half.
 * Beyond half, captures don't wait a stall out, since a burst of them would leave the shard no time for new payments.
 */
public final class QueueShare {
    private final PendingWrites queue;
    private final AtomicInteger own;
    private final AtomicInteger others;
    private final boolean waitsStallsOut;

    QueueShare(PendingWrites queue) {
        this(queue, new AtomicInteger(), new AtomicInteger(), true);
    }

    private QueueShare(PendingWrites queue, AtomicInteger own, AtomicInteger others, boolean waitsStallsOut) {
        this.queue = queue;
        this.own = own;
        this.others = others;
        this.waitsStallsOut = waitsStallsOut;
    }

    QueueShare rest() {
        return new QueueShare(queue, /* own= */ others, /* others= */ own, false);
    }

    public boolean admits(long nowMs) {
        return own.get() < others.get() || ((waitsStallsOut || queue.hasRoom(nowMs)) && queue.admits(nowMs));
    }

    /** As {@link PendingWrites#sent}, and so are the methods below. */
    public void sent() {
        own.incrementAndGet();
        queue.sent();
    }

    public void saved(long tookMs) {
        own.decrementAndGet();
        queue.saved(tookMs);
    }

    public void failed(long tookMs) {
        own.decrementAndGet();
        queue.failed(tookMs);
    }

    public void leaderChanged() {
        own.decrementAndGet();
        queue.leaderChanged();
    }
}
