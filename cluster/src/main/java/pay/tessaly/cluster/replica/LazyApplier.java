package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Pieces;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Custody;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.Images;

/**
 * A replica's state machine, and the committed batches that it has yet to be given. Nobody waits for a follower to apply, so it
 * saves up many rounds, and {@linkplain Custody lends} the machine and its history to a background thread for them. The reactor
 * applies only what that thread leaves for too long, which bounds what a new leader has to catch up on.
 *
 * <p>The lag can't be seen: the machine is reached only through {@link #current}, and whoever reads its history calls
 * that first. A crash loses nothing either, since the log is kept from the last checkpoint on, and a checkpoint's image
 * is taken in its turn among the batches.
 *
 * <p>A machine that has led is never lent, since late callbacks of that leader may read it. A copy is loaded from its image first.
 */
final class LazyApplier implements Encodable, Images {
    /** The unit of the limits below. It is smaller where the log's segments are tiny. */
    private static final int STEP_BYTES = 8 << 10;

    private static final int LEAST_STEPS_A_LOG_SEGMENT = 16;
    private static final int LEAST_STEPS_OF_A_LOAN = 8;
    /** The replica's ticks and the results of its disk work wait for a loan. */
    private static final int MOST_STEPS_OF_A_LOAN = 24;
    /** A new leader may have to take them all, in about 20 ms. */
    private static final int MAX_WAITING_STEPS = 96;
    /** A reactor takes so many itself, before it acknowledges the append that brought it to the limit. */
    private static final int STEPS_AT_THE_LIMIT = 4;

    private static final int MAX_WAITING_TICKS = 5;
    /** Leadership that comes back within this time costs no copy. */
    private static final int TICKS_FROM_LEADING_TO_COPY = 50;

    private static final long NEVER_LED = Long.MIN_VALUE;

    /**
     * What an applier needs of its replica.
     *
     * @param machines makes an empty state machine
     * @param mayLend whether the history may leave the reactor now
     */
    record Site(
            ShardHistory history,
            Function<ShardHistory, StateMachine> machines,
            Custody custody,
            BooleanSupplier mayLend) {}

    /** A batch, or the wish for an image as of the batches before it. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Waiting(
            byte[] batch, long addedTick, @Nullable Consumer<Pieces> onImage) {}

    private final Site site;
    private final boolean mayLag;
    private final int stepBytes;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private FencedHistory history;
    private StateMachine machine;
    /** Loads the machine, or the copy that takes its place. It comes before the next batch, on whichever thread that is. */
    private @Nullable Runnable loading;
    /** What stopped the background thread in the middle of a batch. */
    private @Nullable CorruptException damage;

    private int waitingBytes;
    private boolean isLentToLoad;
    private boolean awaitsImage;
    private long ticks;
    private long ledTick = NEVER_LED;

    /** @param image empty for a new replica */
    LazyApplier(Site site, Pieces image, boolean mayLag, int logSegmentBytes) {
        this.site = site;
        this.mayLag = mayLag;
        stepBytes = Math.clamp(logSegmentBytes / LEAST_STEPS_A_LOG_SEGMENT, 1, STEP_BYTES);
        history = new FencedHistory(site.history);
        machine = site.machines.apply(history);
        if (image.size() > 0) {
            loading = () -> load(machine, image);
        }
        if (image.size() > MAX_WAITING_STEPS * stepBytes && mayLag && site.custody.mayLend()) {
            isLentToLoad = true;
            site.custody.lend(this::loadOnLoan, () -> isLentToLoad = false);
        } else {
            finishLoading();
        }
    }

    private boolean loadOnLoan() {
        try {
            finishLoading();
        } catch (CorruptException found) {
            damage = found;
        }
        return false;
    }

    /** A large image is loaded on the background thread. Whatever needs the machine before that is over waits for it. */
    boolean isLoading() {
        return isLentToLoad;
    }

    private static void load(StateMachine empty, Pieces image) {
        CorruptException.haltOnFailure("load its image", () -> empty.load(image.decoder()));
    }

    /** Only while it isn't lent, for what needs no batch. An {@link Inspection} must not change when batches are applied. */
    StateMachine lagging() {
        return machine;
    }

    /** Takes a committed batch that nobody here waits for. */
    void add(byte[] batch) {
        waiting.add(new Waiting(batch, ticks, null));
        waitingBytes += batch.length;
        if (!mayLag) {
            current();
            return;
        }
        if (mustApply(waitingBytes, (long) MAX_WAITING_STEPS * stepBytes)) {
            int target = (MAX_WAITING_STEPS - STEPS_AT_THE_LIMIT) * stepBytes;
            applyWhile(() -> waitingBytes > target);
        }
        lendIfDue();
    }

    /** A machine that has led gives its image at once. Otherwise it is taken with the next loan. */
    @Override
    public void take(Consumer<Pieces> then) {
        waiting.add(new Waiting(new byte[0], ticks, then));
        awaitsImage = true;
        if (!mayLag || ledTick != NEVER_LED) {
            current();
        }
    }

    void lendIfDue() {
        if ((awaitsImage || waitingBytes >= LEAST_STEPS_OF_A_LOAN * stepBytes)
                && (ledTick == NEVER_LED || ticks - ledTick >= TICKS_FROM_LEADING_TO_COPY)
                && site.custody.mayLend()
                && site.mayLend.getAsBoolean()
                && damage == null) {
            lend();
        }
    }

    /** A thread of low priority can take many milliseconds over one batch, so the reactor waits for it only at twice a limit. */
    private boolean mustApply(long lag, long limit) {
        return lag >= limit && (site.custody.tryReclaim() || lag >= 2 * limit);
    }

    private void lend() {
        if (ledTick != NEVER_LED) {
            startCopy();
        }
        Loan loan = new Loan();
        site.custody.lend(loan::step, loan::settle);
    }

    private void startCopy() {
        Pieces image = Images.of(machine);
        history.fence(site.custody);
        history = new FencedHistory(site.history);
        StateMachine copy = site.machines.apply(history);
        copy.replace(machine);
        ledTick = NEVER_LED;
        loading = () -> {
            load(copy, image);
            machine = copy;
        };
    }

    private void finishLoading() {
        Runnable due = loading;
        loading = null;
        if (due != null) {
            due.run();
        }
    }

    /** The oldest batches. They stay in the queue until the machine is back. An image ends it, since the history must then go no further. */
    private final class Loan {
        private final List<Waiting> steps = new ArrayList<>();
        private int applied;
        private @Nullable Pieces image;

        Loan() {
            int bytes = 0;
            for (Waiting next : waiting) {
                steps.add(next);
                bytes += next.batch.length;
                if (bytes >= MOST_STEPS_OF_A_LOAN * stepBytes || next.onImage != null) {
                    break;
                }
            }
        }

        boolean step() {
            try {
                finishLoading();
                image = carryOut(steps.get(applied));
                return ++applied < steps.size();
            } catch (CorruptException found) {
                damage = found;
                return false;
            }
        }

        void settle() {
            for (int left = applied; left > 0; left--) {
                removeOldest(image);
            }
        }
    }

    /** Gives the image, if that is what is wished for. */
    private @Nullable Pieces carryOut(Waiting next) {
        Batch.apply(next.batch, machine, null);
        return next.onImage == null ? null : Images.of(machine);
    }

    private void removeOldest(@Nullable Pieces image) {
        Waiting done = waiting.remove();
        waitingBytes -= done.batch.length;
        if (done.onImage != null) {
            awaitsImage = false;
            done.onImage.accept(requireNonNull(image));
        }
    }

    /** It takes only what is overdue. A busy follower may never run out of fresh batches, and has no time for them all at once. */
    void tick(boolean isLeading) {
        ticks++;
        if (isLeading && ledTick != NEVER_LED) {
            ledTick = ticks;
        }
        if (mustApply(lagTicks(), MAX_WAITING_TICKS)) {
            boolean isQuiet = waitingBytes < LEAST_STEPS_OF_A_LOAN * stepBytes;
            applyWhile(() -> isQuiet || lagTicks() >= MAX_WAITING_TICKS);
        }
    }

    /** Whether the history has the records of every batch. */
    boolean isCurrent() {
        return waiting.isEmpty();
    }

    /** For how many ticks the oldest batch has waited. */
    long lagTicks() {
        return waiting.isEmpty() ? 0 : ticks - waiting.element().addedTick;
    }

    /** The machine, with every batch applied. */
    StateMachine current() {
        applyWhile(() -> true);
        return machine;
    }

    /** Like {@link #current}, for a replica that starts to lead. */
    StateMachine toLead() {
        ledTick = ticks;
        return current();
    }

    /** Takes the machine back from any loan, and throws what that has met. */
    void requireSound() {
        site.custody.reclaim();
        if (damage != null) {
            throw damage;
        }
    }

    private void applyWhile(BooleanSupplier isWanted) {
        requireSound();
        boolean isSound = false;
        try {
            finishLoading();
            while (!waiting.isEmpty() && isWanted.getAsBoolean()) {
                Pieces image = carryOut(waiting.element());
                removeOldest(image);
            }
            isSound = true;
        } finally {
            // Damage stops the replica in the middle of a batch, and no later one fits that state.
            if (!isSound) {
                waiting.clear();
                waitingBytes = 0;
                awaitsImage = false;
            }
        }
    }

    @Override
    public void write(Encoder out) {
        current().write(out);
    }
}
