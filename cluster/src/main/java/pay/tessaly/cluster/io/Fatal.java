package pay.tessaly.cluster.io;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the process at once. After a bug or a failed fsync, memory and disk can't be trusted to agree. */
public final class Fatal {
    private static final Logger LOG = LoggerFactory.getLogger(Fatal.class);
    private static final int EXIT_CODE = 70;

    private Fatal() {}

    public static void runOrHalt(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            LOG.error("the node stops, and will recover from its disk and its peers when it is started again", failure);
            Runtime.getRuntime().halt(EXIT_CODE);
        }
    }
}
