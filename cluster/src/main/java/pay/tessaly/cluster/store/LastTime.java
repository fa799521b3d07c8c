package pay.tessaly.cluster.store;

import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;

/** The cluster's time of day when this node last ran, which its next start holds the clocks against. */
public final class LastTime {
    private static final String FILE = "last-time";
    private static final long SAVE_EVERY_MS = 60_000;

    private final Disk disk;
    private final Executor worker;
    private final AtomicBoolean isSaving = new AtomicBoolean();
    private long savedMs;

    public LastTime(Disk disk, Executor worker) {
        this.disk = disk;
        this.worker = worker;
    }

    /** Empty if the file is missing or damaged. */
    public OptionalLong read() {
        Decoder saved = Format.LAST_TIME.read(disk, FILE);
        return saved == null ? OptionalLong.empty() : OptionalLong.of(saved.number());
    }

    public void saveIfDue(long wallMs) {
        if (Math.abs(wallMs - savedMs) >= SAVE_EVERY_MS && isSaving.compareAndSet(false, true)) {
            savedMs = wallMs;
            worker.execute(() -> {
                Format.LAST_TIME.write(disk, FILE, new Encoder().number(wallMs));
                isSaving.set(false);
            });
        }
    }
}
