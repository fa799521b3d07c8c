package pay.tessaly.api;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.QueueShare;

/** Counts one write in its {@link QueueShare}, until the shard's first answer. */
final class TimedWrite {
    private final Reactor reactor;
    private final int shard;
    private final int leader;
    private final long sentMs;
    private @Nullable QueueShare queue;

    /** @param queue null unless a client asks for it */
    TimedWrite(Reactor reactor, int shard, @Nullable QueueShare queue) {
        this.reactor = reactor;
        this.shard = shard;
        this.queue = queue;
        leader = reactor.view().liveLeader(shard);
        sentMs = reactor.loop().nowMs();
    }

    void sent() {
        if (queue != null) {
            queue.sent();
        }
    }

    void endUnsaved() {
        end(false);
    }

    void end(boolean isSaved) {
        if (queue == null) {
            return;
        }
        if (reactor.view().liveLeader(shard) != leader) {
            queue.leaderChanged();
        } else if (isSaved) {
            queue.saved(reactor.loop().nowMs() - sentMs);
        } else {
            queue.failed(reactor.loop().nowMs() - sentMs);
        }
        queue = null;
    }
}
