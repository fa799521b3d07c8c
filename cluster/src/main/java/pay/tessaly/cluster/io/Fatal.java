package pay.tessaly.cluster.io;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Dismissal;

/** Stops the process at once. After a bug or a failed fsync, memory and disk can't be trusted to agree. */
public final class Fatal {
    private static final Logger LOG = LoggerFactory.getLogger(Fatal.class);
    private static final int EXIT_CODE = 70;

    /** Tells a supervisor that starting it again is of no use. */
    private static final int DISMISSED_EXIT_CODE = 78;

    private static volatile Runnable flushLog = () -> {};

    private Fatal() {}

    /** @param flush must give up after a moment, since the log's reader may hang */
    public static void flushLogBy(Runnable flush) {
        flushLog = flush;
    }

    /** Only one thread gets past the lock, so that a second failure doesn't cut off the first one's report. */
    public static synchronized void halt(int exitCode) {
        try {
            flushLog.run();
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }

    public static void runOrHalt(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            ScratchThreads scratch = ScratchThreads.current();
            if (scratch != null) {
                scratch.uncaughtException(Thread.currentThread(), failure);
            } else if (failure instanceof Dismissal) {
                LOG.error(failure.getMessage());
                halt(DISMISSED_EXIT_CODE);
            } else {
                LOG.error(
                        "the node stops, and will recover from its disk and its peers when it is started again",
                        failure);
                halt(EXIT_CODE);
            }
        }
    }
}
