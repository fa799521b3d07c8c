package pay.tessaly.cluster.route;

import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.MalformedException;

/** What a node does about bytes from a peer that it can't decode. */
public final class Malformed {
    private static final Logger LOG = LoggerFactory.getLogger(Malformed.class);
    private static final AtomicLong DROPPED = new AtomicLong();

    private Malformed() {}

    /** Logs the first, the second, the fourth and so on. */
    public static void dropped(String what, MalformedException wrong) {
        long count = DROPPED.incrementAndGet();
        if (Long.bitCount(count) == 1) {
            LOG.warn("{} is malformed, and dropped ({} so far): {}", what, count, wrong.getMessage());
        }
    }

    /** Stops the node, where skipping would leave it apart from its peers, or waiting for ever. */
    public static IllegalStateException tooLateToDrop(String what, MalformedException wrong) {
        return new IllegalStateException(what + " is malformed; do all nodes run the same release?", wrong);
    }
}
