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
    private OptionalLong savedLeadMs = OptionalLong.empty();

    public LastTime(Disk disk, Executor worker) {
        this.disk = disk;
        this.worker = worker;
    }

    /** Empty if the file is missing or damaged. */
    public OptionalLong read() {
        Decoder saved = Format.LAST_TIME.read(disk, FILE);
        return saved == null ? OptionalLong.empty() : OptionalLong.of(saved.number());
    }

    /** The most by which a gateway's clock was then ahead of the cluster's. It is empty if none had told its time. Since V0_8. */
    public OptionalLong readLeadMs() {
        Decoder saved = Format.LAST_TIME.read(disk, FILE);
        if (saved != null) {
            saved.number();
        }
        return saved == null || saved.remaining() == 0 ? OptionalLong.empty() : OptionalLong.of(saved.number());
    }

    /** @param leadMs see {@link #readLeadMs} */
    public void saveIfDue(long wallMs, OptionalLong leadMs) {
        boolean isLeadNew = leadMs.isPresent()
                && (savedLeadMs.isEmpty() || leadMs.getAsLong() - savedLeadMs.getAsLong() >= SAVE_EVERY_MS);
        if ((isLeadNew || Math.abs(wallMs - savedMs) >= SAVE_EVERY_MS) && isSaving.compareAndSet(false, true)) {
            savedMs = wallMs;
            savedLeadMs = leadMs;
            Encoder file = new Encoder().number(wallMs);
            leadMs.ifPresent(file::number);
            worker.execute(() -> {
                Format.LAST_TIME.write(disk, FILE, file);
                isSaving.set(false);
            });
        }
    }
}
