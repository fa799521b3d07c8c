package pay.tessaly.cluster.health;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.Loop;

/** The log's writer, with each synced write timed. An idle log is given a write of the probe's own. */
final class DiskProbe implements Executor {
    private static final String FILE = "probe";
    private static final byte[] CONTENT = {0};
    private static final long MAX_IDLE_MS = 1000;
    private static final long MIN_FREE_BYTES = 16 << 20;

    private final Executor writer;
    private final Disk disk;
    private final Loop clock;
    private final Mean writes = new Mean();

    /** Only the writer uses it. */
    private Disk.@Nullable File file;

    // Guarded by this.
    private int unfinished;
    private long progressMs;
    private long lastMs;
    private long lastButOneMs;

    DiskProbe(Executor writer, Disk disk, Loop clock) {
        this.writer = writer;
        this.disk = disk;
        this.clock = clock;
        progressMs = clock.nowMs();
    }

    @Override
    public void execute(Runnable write) {
        onQueued();
        writer.execute(() -> {
            write.run();
            onFinished();
        });
    }

    private synchronized void onQueued() {
        if (unfinished++ == 0) {
            progressMs = clock.nowMs();
        }
    }

    private synchronized void onFinished() {
        long nowMs = clock.nowMs();
        unfinished--;
        lastButOneMs = lastMs;
        lastMs = nowMs - progressMs;
        writes.add(lastMs);
        progressMs = nowMs;
    }

    /** How long a write has taken since the last call. One that hangs counts before it ends. */
    synchronized long takeMs() {
        long meanMs = writes.take();
        long sinceProgressMs = clock.nowMs() - progressMs;
        if (unfinished > 0) {
            return Math.max(meanMs, sinceProgressMs);
        }
        probeIfIdle(MAX_IDLE_MS);
        return meanMs;
    }

    synchronized void probeIfIdle(long idleMs) {
        // On a full disk a new file would block the log, which may still have segments to reuse.
        if (unfinished == 0 && clock.nowMs() - progressMs > idleMs && disk.freeBytes() > MIN_FREE_BYTES) {
            execute(this::writeProbe);
        }
    }

    /** The quicker of the last two writes. */
    synchronized long latestMs() {
        return Math.min(lastMs, lastButOneMs);
    }

    private void writeProbe() {
        if (file == null) {
            file = disk.open(FILE);
        }
        file.write(0, CONTENT, CONTENT.length);
        file.sync();
    }
}
