package pay.tessaly.cluster.store;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * The thread that does one shard's disk work. Commits wait only for the log, so blocks of a history that is slow or hung would
 * pile up here without end. While too many jobs wait, it therefore pauses the log. The node then looks like any other with a
 * slow disk: it acknowledges nothing, and is sent no more.
 */
final class ShardWorker implements Executor {
    private static final int LEAST_ALLOWED_JOBS = 16;

    private record Job(Runnable task, boolean needsTurn) {}

    private final Executor thread;
    private final SyncTurns turns;
    private final Wal wal;
    private final int allowedJobs;

    /** Those behind a job that waits for its turn. */
    private final ArrayDeque<Job> held = new ArrayDeque<>();

    private boolean awaitsTurn;
    private int jobs;

    ShardWorker(Executor thread, Wal wal, SyncTurns turns) {
        this.turns = turns;
        this.thread = thread;
        this.wal = wal;
        allowedJobs = Math.max(LEAST_ALLOWED_JOBS, 2 * (wal.segmentBytes() / HistoryTail.BLOCK_BYTES));
    }

    @Override
    public void execute(Runnable job) {
        add(new Job(job, false));
    }

    /** In order with the other jobs, and while no other shard runs such a one. */
    void executeInTurn(Runnable job) {
        add(new Job(job, true));
    }

    private synchronized void add(Job job) {
        count(1);
        held.add(job);
        handOn();
    }

    private synchronized void handOn() {
        while (!awaitsTurn && !held.isEmpty()) {
            Job job = held.removeFirst();
            awaitsTurn = job.needsTurn;
            Runnable run = () -> run(job);
            thread.execute(job.needsTurn ? () -> turns.await(() -> thread.execute(run)) : run);
        }
    }

    private void run(Job job) {
        count(-1);
        job.task.run();
        if (job.needsTurn) {
            turns.pass();
            endTurn();
        }
    }

    private synchronized void endTurn() {
        awaitsTurn = false;
        handOn();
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
