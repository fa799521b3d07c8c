package pay.tessaly.engine.admission;

import java.util.Collection;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The part of a {@link PendingWrites} that one kind of write has. A job repeats what is refused until it passes, so its kind would fill
 * the queue. No kind is therefore refused while another has more in it.
 */
public final class QueueShare {
    private final PendingWrites queue;
    private final Collection<QueueShare> all;
    private final boolean waitsStallsOut;
    private final AtomicInteger own = new AtomicInteger();

    /** @param all the queue's shares, now and later */
    QueueShare(PendingWrites queue, Collection<QueueShare> all, boolean waitsStallsOut) {
        this.queue = queue;
        this.all = all;
        this.waitsStallsOut = waitsStallsOut;
    }

    public boolean admits(long nowMs) {
        return isOutnumbered() || ((waitsStallsOut || queue.hasRoom(nowMs)) && queue.admits(nowMs));
    }

    private boolean isOutnumbered() {
        int waiting = own.get();
        for (QueueShare other : all) {
            if (!other.equals(this) && other.own.get() > waiting) {
                return true;
            }
        }
        return false;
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
