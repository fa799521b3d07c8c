package pay.tessaly.simulation.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Dismissal;

/** One life of a node's process: its threads, until it dies. */
final class NodeProcess {
    /** Unwinds a thread whose process has died under it. It is an error, so that no node's code catches it. */
    static final class Death extends Error {
        Death() {
            super(null, null, false, false);
        }
    }

    private static final int TASKS_PER_TURN = 32;
    private static final long CPU_READING_US = 2;

    /** A task that has visited so little takes no time, like all the other work here. */
    private static final long FREE_VISITS_US = 2000;

    /** A real node logs a turn of this length. */
    private static final long LONGEST_TASK_US = 100_000;

    /** A blocked thread without a stack of its own keeps its frames on the one real stack. */
    private static final int MOST_NESTED_THREADS = 6;

    private final Timeline time;
    private final String name;
    private final List<Strand> strands = new ArrayList<>();
    private @Nullable Strand running;
    private boolean dead;
    private boolean dismissed;
    private int frozen;
    private int cpuStretch = 1;

    NodeProcess(Timeline time, String name) {
        this.time = time;
        this.name = name;
    }

    Strand newStrand(boolean mayBlock) {
        strands.add(new Strand(mayBlock));
        return strands.getLast();
    }

    Strand newLoopStrand() {
        Strand strand = newStrand(false);
        strand.isLoop = true;
        return strand;
    }

    /** A thread that never blocks, and that starts with its first task, as a real node's background threads do. */
    Executor newStrandOnFirstUse() {
        List<Strand> made = new ArrayList<>();
        return task -> {
            if (made.isEmpty()) {
                made.add(newStrand(false));
            }
            made.getFirst().execute(task);
        };
    }

    void die() {
        dead = true;
    }

    boolean wasDismissed() {
        return dismissed;
    }

    boolean isDead() {
        return dead;
    }

    /** Stops all threads, and returns what lets them go on. */
    Runnable freeze() {
        frozen++;
        return () -> {
            frozen--;
            strands.forEach(Strand::wake);
        };
    }

    /** Stops some of the threads of one kind. */
    Runnable stall(boolean thoseThatBlock) {
        List<Strand> stalled = strands.stream()
                .filter(strand -> strand.mayBlock == thoseThatBlock && time.chance(0.7))
                .toList();
        stalled.forEach(strand -> strand.stalls++);
        return () -> stalled.forEach(strand -> {
            strand.stalls--;
            strand.wake();
        });
    }

    boolean isDiskIdle() {
        return strands.stream().noneMatch(strand -> strand.mayBlock && (strand.due || !strand.tasks.isEmpty()));
    }

    /** Called inside a disk operation: the rest of the world goes on meanwhile. */
    void block(long durationUs) {
        block(durationUs, MOST_NESTED_THREADS);
    }

    /** For a device that has booked this time. A thread that went on at once could book more, as no real one can. */
    void blockForDevice(long durationUs) {
        block(durationUs, durationUs > 0 ? Integer.MAX_VALUE : MOST_NESTED_THREADS);
    }

    private void block(long durationUs, int mostBlocked) {
        Strand blocked = running;
        OwnStack stack = blocked == null ? null : blocked.stack;
        if (stack != null) {
            running = null;
            time.afterUs(durationUs, stack::goOn);
            stack.stop();
            running = blocked;
            time.actor = name;
        } else if (blocked != null && blocked.mayBlock && time.blockedThreads < mostBlocked) {
            time.blockedThreads++;
            running = null;
            time.passUs(durationUs);
            running = blocked;
            time.blockedThreads--;
            time.actor = name;
        }
        if (dead) {
            throw new Death();
        }
    }

    /** The running thread spends this much CPU time, and starts no other task meanwhile. */
    void spend(long durationUs) {
        if (running != null && durationUs > 0) {
            running.busyUntilUs = running.nowUs() + durationUs * cpuStretch;
            running.cpuUs += durationUs;
        }
    }

    /** A loop's task has visited an item, which would take a real one about this long. */
    void visit(long costUs) {
        if (running == null || !running.isLoop) {
            return;
        }
        running.visitsUs += costUs;
        if (running.visitsUs > FREE_VISITS_US) {
            spend(costUs);
        }
        if (running.visitsUs > LONGEST_TASK_US) {
            running.visitsUs = Long.MIN_VALUE;
            time.fail("a turn of " + name + " takes over 100 ms, so it must run in slices", new Throwable("the task"));
        }
    }

    void stretchCpu(int times) {
        cpuStretch = times;
    }

    void run(Runnable task) {
        time.actor = name;
        try {
            task.run();
        } catch (Death _) {
            dead = true;
        } catch (MemoryDisk.FailedSync _) {
            // As on a real host, an exception that escapes a task stops the node.
            dead = true;
        } catch (Dismissal dismissal) {
            time.trace(dismissal::getMessage);
            time.count("dismissed nodes", 1);
            dismissed = true;
            dead = true;
        } catch (RuntimeException | AssertionError bug) {
            time.fail(name + " stopped itself: " + bug, bug);
        }
    }

    /** One thread. */
    final class Strand implements Executor {
        private final boolean mayBlock;
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        private final Runnable turn = this::turn;
        private final List<Runnable> overdue = new ArrayList<>();
        private final boolean timersFirst = time.chance(0.5);
        private @Nullable OwnStack stack;
        private boolean due;
        private int stalls;
        private long busyUntilUs;
        private long startDelayUs;
        private long cpuUs;
        private boolean isLoop;
        private long visitsUs;

        private Strand(boolean mayBlock) {
            this.mayBlock = mayBlock;
        }

        @Override
        public void execute(Runnable task) {
            if (!dead) {
                tasks.add(task);
                wake();
            }
        }

        /** The time as this thread sees it, which is ahead by what its current task has cost so far. */
        long nowUs() {
            return Math.max(time.nowUs(), busyUntilUs);
        }

        /** A thread that blocks may read a loop's clock, and isn't ahead by that loop's work. */
        long callersNowUs() {
            return running != null && running.mayBlock ? time.nowUs() : nowUs();
        }

        /** Reading it takes time, so a thread can spin on it. */
        long readCpuUs() {
            spend(CPU_READING_US);
            return cpuUs;
        }

        /** Each of its turns begins this much later. */
        void delayTurns(long delayUs) {
            startDelayUs = delayUs;
        }

        /** Like {@link #execute}, from an event that may run the thread there and then. */
        void enter(Runnable task) {
            if (!dead) {
                tasks.add(task);
                if (!due) {
                    turn();
                }
            }
        }

        /** A loop that has been stopped may see to its sockets before the timers that fell due meanwhile. */
        void fire(Runnable timer) {
            if (mayRun() || timersFirst) {
                enter(timer);
            } else if (!dead) {
                overdue.add(timer);
            }
        }

        private void wake() {
            if (!overdue.isEmpty() && mayRun()) {
                tasks.addAll(overdue);
                overdue.clear();
            }
            if (!due && !tasks.isEmpty() && mayRun()) {
                due = true;
                time.afterUs(
                        nowUs() - time.nowUs() + startDelayUs + time.random().nextLong(10, 200), turn);
            }
        }

        private void turn() {
            due = true;
            Executor threads = time.ownStacks;
            if (mayBlock && threads != null) {
                stack = new OwnStack();
                stack.start(threads, () -> NodeLogs.during(time, this::runTasks));
            } else {
                runTasks();
            }
        }

        private void runTasks() {
            for (int left = mayBlock ? 1 : TASKS_PER_TURN;
                    left > 0 && !tasks.isEmpty() && mayRun() && busyUntilUs <= time.nowUs();
                    left--) {
                running = this;
                visitsUs = 0;
                run(tasks.remove());
                running = null;
            }
            due = false;
            wake();
        }

        private boolean mayRun() {
            return !dead && frozen == 0 && stalls == 0;
        }
    }
}
