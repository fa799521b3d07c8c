package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.cluster.store.LogPosition;

/**
 * An operator's word that halted shards may go on from whatever their replicas still have. A halt is logged with a name, which
 * stands for the halts that this run has logged so far, and for what was left of each shard then. A name counts only at the
 * next start. So it can't accept a later loss, or a greater one.
 *
 * <p>What is left may lack payments that were made, so a shard goes on only once new work is paused.
 */
public final class LossConsent {
    private static final String FILE = "last-run";

    /** Shards that one fault halts are found within this time, and share a name. */
    static final long SAME_FAULT_MS = 3000;

    /**
     * How long new work is taken to be paused after that was last checked. An operator may resume it, so a shard that
     * needs the pause later has it checked again.
     */
    private static final long PAUSE_STANDS_MS = 2000;

    /** @param left the end of the furthest log among the shard's replicas */
    private record Loss(String name, int shard, LogPosition left) {
        void write(Encoder out) {
            left.write(out.text(name).number(shard));
        }

        static Loss read(Decoder in) {
            return new Loss(in.text(), in.count(), LogPosition.read(in));
        }
    }

    private final String run;
    private final ForcedStart forcedStart = new ForcedStart();
    private final Map<Integer, LogPosition> accepted = new ConcurrentHashMap<>();

    private final AtomicBoolean isPausing = new AtomicBoolean();
    private @Nullable Runnable pauser;
    private volatile long pausedUntilMs = Long.MIN_VALUE;

    // Only the writer uses these.
    private final List<Loss> logged = new ArrayList<>();
    private int names;
    private long namedMs;

    private @Nullable Disk disk;
    private @Nullable Executor writer;

    /** @param run what this run's names start with */
    public LossConsent(String run) {
        this.run = run;
    }

    /** Before the node starts. Returns whether any of these names is from its last run, whose names are used up by this. */
    public boolean redeem(Host host, List<String> given) {
        disk = host.disk();
        writer = host.workers().get();
        Decoder last = Format.RUN.read(disk, FILE);
        save();
        List<Loss> losses = List.of();
        if (last != null) {
            last.text();
            // Releases up to 0.3 saved only the name of the run.
            losses = last.remaining() > 0 ? last.list(Loss::read) : losses;
        }
        int covered = losses.size();
        while (covered > 0 && !given.contains(losses.get(covered - 1).name)) {
            covered--;
        }
        losses.subList(0, covered).forEach(loss -> accepted.put(loss.shard, loss.left));
        return covered > 0;
    }

    /** Any thread may call it. The name is given on another, once the next start would know it. */
    void offer(int shard, LogPosition left, long nowMs, Consumer<String> then) {
        requireNonNull(writer).execute(() -> {
            if (logged.isEmpty() || nowMs - namedMs > SAME_FAULT_MS) {
                names++;
                namedMs = nowMs;
            }
            logged.add(new Loss(run + '_' + names, shard, left));
            save();
            then.accept(logged.getLast().name);
        });
    }

    private void save() {
        Format.RUN.write(requireNonNull(disk), FILE, new Encoder().text(run).list(logged, Loss::write));
    }

    /** What must be left of the shard, if its loss is accepted. Once at most, since a replica that starts again has met another fault. */
    @Nullable
    LogPosition take(int shard) {
        return accepted.remove(shard);
    }

    /** Whether new work is known to be paused. If not, a pause is begun. Any thread may call it. */
    boolean requirePause(long nowMs) {
        if (nowMs < pausedUntilMs) {
            return true;
        }
        if (pauser != null && isPausing.compareAndSet(false, true)) {
            pauser.run();
        }
        return false;
    }

    /** Before the node starts. The task pauses new work, however long that takes, and then calls {@link #onPaused}. */
    public void pauseBy(Runnable task) {
        pauser = task;
    }

    /** The directory has saved the pause, and the other nodes have been told. */
    public void onPaused(long nowMs) {
        pausedUntilMs = nowMs + PAUSE_STANDS_MS;
        isPausing.set(false);
    }

    /** An operator's order to go on without a silent node. Unlike the consent to a loss, it needs no restart. */
    public ForcedStart forcedStart() {
        return forcedStart;
    }
}
