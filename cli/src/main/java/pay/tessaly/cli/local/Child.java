package pay.tessaly.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One {@code tpay} command run as a child process, over all its restarts. Faults may overlap, so kills and pauses are
 * counted: the process runs again only when the last one has been undone.
 */
public final class Child {
    private static final int LOG_TAIL_BYTES = 2000;
    private static final Duration FREEZE_POLL = Duration.ofMillis(1);
    // The kernel sends the parent-death signal when the thread that forked ends, so that thread must never end.
    private static final Executor FORKING_THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("fork").daemon().factory());

    private final String name;
    private final Path log;
    private final ProcessBuilder builder;
    private @Nullable Process process;
    private @Nullable String crash;
    private int kills = 1;
    private int pauses;
    private boolean stopped;
    private long earlierCpuNanos;
    private long currentCpuNanos;

    Child(
            String name,
            String launcher,
            List<String> arguments,
            Map<String, String> environment,
            @Nullable CpuSet cpus,
            Path log) {
        this.name = name;
        this.log = log;
        // Each wrapper execs the next, so the child's pid is the JVM's. Its own session keeps Ctrl-C from reaching it.
        List<String> command = new ArrayList<>(List.of("setsid", "setpriv", "--pdeathsig", "KILL"));
        if (cpus != null) {
            command.addAll(List.of("taskset", "-c", cpus.toString()));
        }
        command.add(launcher);
        command.addAll(arguments);
        builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(Redirect.appendTo(log.toFile()));
        builder.environment().putAll(environment);
    }

    public String name() {
        return name;
    }

    /** Starts the process for the first time, or undoes one {@link #kill}. */
    public synchronized void start() {
        if (--kills == 0 && !stopped) {
            process = CompletableFuture.supplyAsync(this::fork, FORKING_THREAD).join();
            if (pauses > 0) {
                signal(Signal.STOP);
            }
        }
    }

    /** Sends SIGKILL and waits until the process is gone. */
    public synchronized void kill() {
        kills++;
        crash();
        earlierCpuNanos = cpuNanos();
        currentCpuNanos = 0;
        if (process != null) {
            process.destroyForcibly().onExit().join();
            process = null;
        }
    }

    /** Like {@link #kill}, after a SIGTERM and the wait for it to leave by itself. */
    public synchronized void terminate() {
        crash();
        if (process != null) {
            process.destroy();
            process.onExit().join();
            process = null;
        }
        kill();
    }

    /** Freezes the process and waits until none of its threads runs. */
    public synchronized void pause() {
        pauseSoon();
        while (process != null && !Proc.isFrozen(process.pid())) {
            LockSupport.parkNanos(FREEZE_POLL.toNanos());
        }
    }

    /** Like {@link #pause}, without the wait. */
    public synchronized void pauseSoon() {
        pauses++;
        signal(Signal.STOP);
    }

    public synchronized void resume() {
        if (--pauses == 0) {
            signal(Signal.CONT);
        }
    }

    /** The CPU time used so far, earlier lives included. */
    public synchronized long cpuNanos() {
        if (process != null) {
            currentCpuNanos = Math.max(currentCpuNanos, Proc.cpuNanos(process.toHandle()));
        }
        return earlierCpuNanos + currentCpuNanos;
    }

    public synchronized long residentBytes() {
        return process == null ? 0 : Proc.residentBytes(process.pid());
    }

    /** Describes the first time that the process ended without being told to. */
    public synchronized Optional<String> crash() {
        if (crash == null && !stopped && process != null && !process.isAlive()) {
            crash = "%s exited by itself with status %d. Its log ends:%n%s"
                    .formatted(name, process.exitValue(), logTail());
        }
        return Optional.ofNullable(crash);
    }

    /** False while it is dead or frozen. */
    public synchronized boolean isRunning() {
        return process != null && process.isAlive() && pauses == 0;
    }

    public synchronized Optional<Long> pid() {
        return Optional.ofNullable(process).map(Process::pid);
    }

    /** Ends the process for good: SIGTERM, then SIGKILL after the grace period. */
    synchronized CompletableFuture<?> stop(Duration grace) {
        crash();
        stopped = true;
        Process running = process;
        if (running == null) {
            return CompletableFuture.completedFuture(this);
        }
        running.destroy();
        CompletableFuture.delayedExecutor(grace.toMillis(), TimeUnit.MILLISECONDS)
                .execute(running::destroyForcibly);
        return running.onExit();
    }

    private Process fork() {
        try {
            return builder.start();
        } catch (IOException e) {
            throw new CommandFailure("can't start " + name + ": " + e.getMessage(), e);
        }
    }

    private void signal(Signal signal) {
        if (process != null && process.isAlive()) {
            signal.sendTo(process);
        }
    }

    private String logTail() {
        try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(LOG_TAIL_BYTES, file.length())];
            file.seek(file.length() - tail.length);
            file.readFully(tail);
            return new String(tail, UTF_8).strip();
        } catch (IOException e) {
            return "(can't read " + log + ": " + e.getMessage() + ")";
        }
    }
}
