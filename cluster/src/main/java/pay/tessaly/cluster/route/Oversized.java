package pay.tessaly.cluster.route;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A command or an answer that has outgrown its limit. Whoever makes one must bound it, so this is a bug. Leaving it out
 * harms only its own job, while sending it would hold up every payment of its shard.
 */
public final class Oversized {
    private static final Logger LOG = LoggerFactory.getLogger(Oversized.class);

    private Oversized() {}

    /** Logs it as an error, which also fails a simulation. */
    public static Answer refuse(String what, int bytes, int maxBytes) {
        String detail = "%s has %d bytes, and the limit is %d".formatted(what, bytes, maxBytes);
        LOG.error("left out, since it is too large", new IllegalStateException(detail));
        return Answer.unavailable(detail);
    }
}
