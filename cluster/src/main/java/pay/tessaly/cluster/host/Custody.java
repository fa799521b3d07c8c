package pay.tessaly.cluster.host;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a loop lend some of its state to a background thread. Only one of the two may touch that state at a time, so the loop's
 * code either waits {@linkplain #whenBack until it is back}, or {@linkplain #reclaim reclaims} it. It is used on the loop.
 */
public final class Custody {
    private final Loop loop;
    private final Executor background;
    private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
    private @Nullable Loan loan;

    public Custody(Loop loop, Executor background) {
        this.loop = loop;
        this.background = background;
    }

    /** Not while tasks wait for the state, or one loan after another could keep it from them for ever. */
    public boolean mayLend() {
        return loan == null && deferred.isEmpty();
    }

    /**
     * @param step runs on the background thread. It is short, and says whether there is another
     * @param onReturn runs on the loop as soon as the state is back, before anything else can touch it
     */
    public void lend(BooleanSupplier step, Runnable onReturn) {
        loan = new Loan(step, onReturn);
        background.execute(loan);
    }

    /** Ends any loan. It blocks for the step that is under way, so it is for what is rare or can't wait. */
    public void reclaim() {
        if (loan != null) {
            end(loan);
        }
    }

    /** Like {@link #reclaim}, unless a step is under way. That step is then the loan's last. Returns whether the state is back. */
    public boolean tryReclaim() {
        if (loan != null && !loan.recallWithoutWaiting()) {
            return false;
        }
        reclaim();
        return true;
    }

    /** Runs the task once the state is back, which may be at once. Tasks keep their order. */
    public void whenBack(Runnable task) {
        if (mayLend()) {
            task.run();
        } else {
            deferred.add(task);
        }
    }

    /** The loop, with each task run by {@link #whenBack}. */
    public Loop loop() {
        return new GuardedLoop(loop, this::whenBack);
    }

    private void end(Loan ended) {
        if (ended.equals(loan)) {
            ended.recall();
            loan = null;
            ended.onReturn.run();
            if (!deferred.isEmpty()) {
                loop.execute(this::runDeferred);
            }
        }
    }

    private void runDeferred() {
        while (loan == null && !deferred.isEmpty()) {
            deferred.remove().run();
        }
    }

    private final class Loan implements Runnable {
        private final BooleanSupplier step;
        private final Runnable onReturn;
        private final ReentrantLock stepping = new ReentrantLock();
        private volatile boolean isOver;

        Loan(BooleanSupplier step, Runnable onReturn) {
            this.step = step;
            this.onReturn = onReturn;
        }

        @Override
        public void run() {
            while (!isOver) {
                takeStep();
            }
            loop.execute(() -> end(this));
        }

        private void takeStep() {
            stepping.lock();
            try {
                if (!isOver && !step.getAsBoolean()) {
                    isOver = true;
                }
            } finally {
                stepping.unlock();
            }
        }

        /** With the flag set, taking a step only waits for the one that is under way. */
        void recall() {
            isOver = true;
            takeStep();
        }

        boolean recallWithoutWaiting() {
            isOver = true;
            return !stepping.isLocked();
        }
    }
}
