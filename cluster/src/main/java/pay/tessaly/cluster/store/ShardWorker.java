package pay.tessaly.cluster.store;

import java.util.concurrent.Executor;

/**
 * The thread that does one shard's disk work. Commits wait only for the log, so blocks of a history that is slow or hung would
 * pile up here without end. While too many jobs wait, it therefore pauses the log. The node then looks like any other with a
 * slow disk: it acknowledges nothing, and is sent no more.
 */
final class ShardWorker implements Executor {
    private static final int LEAST_ALLOWED_JOBS = 16;

    private final Executor thread;
    private final Wal wal;
    private final int allowedJobs;
    private int jobs;

    ShardWorker(Executor thread, Wal wal) {
        this.thread = thread;
        this.wal = wal;
        allowedJobs = Math.max(LEAST_ALLOWED_JOBS, 2 * (wal.segmentBytes() / History.BLOCK_BYTES));
    }

    @Override
    public void execute(Runnable job) {
        count(1);
        thread.execute(() -> {
            count(-1);
            job.run();
        });
    }

    private synchronized void count(int change) {
        boolean wasBehind = jobs > allowedJobs;
        jobs += change;
        if (!wasBehind && jobs > allowedJobs) {
            wal.pause();
        } else if (wasBehind && jobs <= allowedJobs) {
            wal.resume();
        }
    }
}
