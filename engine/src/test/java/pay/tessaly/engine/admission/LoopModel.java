package pay.tessaly.engine.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.random.RandomGenerator;
import pay.tessaly.cluster.host.Loop;

/**
 * One of several like nodes in virtual time, as a loop whose every turn takes all that has come during the last. A turn has a fixed
 * cost, so long turns carry more. A checkout passes through 22 of them, and most of its cost comes after the gateway has answered.
 * The collector pauses every two seconds, and a refused client tries once more.
 */
final class LoopModel implements Loop {
    private static final int SHARDS = 3;
    private static final int TURNS_TO_SAVE = 4;
    private static final int TURNS_TO_FINISH = 16;
    private static final double PAUSE_US = 40_000;
    private static final double PAUSE_EVERY_US = 2_000_000;
    private static final double REFUSAL_US = 4;

    /** @param addedP99Ms from the attempt that was accepted, without the gateway's time */
    record Result(double refusedShare, double finishedPerS, double addedP99Ms) {}

    private record Task(double atUs, long number, Runnable work) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingDouble(Task::atUs).thenComparingLong(Task::number));
    private final Random random = new Random(1);
    private final AdmissionController admission =
            new AdmissionController(1, new TurnLengths(List.of(this))::slowestMs, 0);
    private final List<Double> addedMs = new ArrayList<>();
    private final double turnUs;
    private final double saveUs;
    private final double laterUs;
    private double diskUs;
    private double nowUs;
    private double nextPauseUs;
    private long scheduled;
    private long refused;

    /** @param laterUs what a checkout costs once the gateway has answered */
    LoopModel(double turnUs, double saveUs, double laterUs) {
        this.turnUs = turnUs;
        this.saveUs = saveUs;
        this.laterUs = laterUs;
    }

    /** With turns of 20 ms, at which a save takes about a tenth of a second. */
    double capacityPerS() {
        return 1e6 * (1 - PAUSE_US / PAUSE_EVERY_US) * (1 - turnUs / 20_000) / (saveUs + laterUs);
    }

    /** A save then waits one to two times this long, whatever the load. */
    void slowDiskTo(long ms) {
        diskUs = 1000.0 * ms;
    }

    void stall(long ms) {
        nextPauseUs = nowUs + 1000.0 * ms + PAUSE_EVERY_US;
        at(nowUs, () -> nowUs += 1000.0 * ms);
    }

    /** @param load as a multiple of the capacity */
    Result offer(double load, long forMs) {
        double endUs = nowUs + 1000.0 * forMs;
        double gapUs = 1e6 / (load * capacityPerS());
        double arrivalUs = nowUs;
        long offered = 0;
        refused = 0;
        addedMs.clear();
        while (nowUs < endUs) {
            for (; arrivalUs <= nowUs; arrivalUs += gapUs * random.nextExponential()) {
                double sentUs = arrivalUs;
                at(sentUs, () -> submit(sentUs, true));
                offered++;
            }
            turn();
        }
        addedMs.sort(null);
        return new Result(
                (double) refused / offered,
                1000.0 * addedMs.size() / forMs,
                addedMs.isEmpty() ? 0 : addedMs.get(addedMs.size() * 99 / 100));
    }

    private void turn() {
        List<Task> due = new ArrayList<>();
        while (!tasks.isEmpty() && tasks.element().atUs <= nowUs) {
            due.add(tasks.remove());
        }
        due.forEach(task -> task.work.run());
        nowUs += turnUs;
        if (nowUs >= nextPauseUs) {
            nextPauseUs = nowUs + PAUSE_EVERY_US;
            nowUs += PAUSE_US;
        }
    }

    private void submit(double sentUs, boolean isFirst) {
        int shard = random.nextInt(SHARDS);
        PendingWrites queue = admission.queueOf(shard, shard == 0, SHARDS, nowMs());
        if (!queue.admits(nowMs())) {
            nowUs += REFUSAL_US;
            if (isFirst) {
                refused++;
                double againUs = nowUs + random.nextDouble(1e6, 3e6);
                at(againUs, () -> submit(againUs, false));
            }
            return;
        }
        queue.sent();
        long takenMs = nowMs();
        Runnable saved = () -> {
            queue.saved(nowMs() - takenMs);
            callGateway(2, sentUs);
        };
        pass(TURNS_TO_SAVE - 1, saveUs, () -> at(nowUs + diskUs * random.nextDouble(1, 2), saved));
    }

    /** @param sinceUs when it was sent, plus the gateway's time so far */
    private void callGateway(int callsLeft, double sinceUs) {
        double tookUs = 450_000 * Math.exp(0.64 * random.nextGaussian());
        at(nowUs + tookUs, () -> {
            if (callsLeft > 1) {
                pass(1, laterUs / 4, () -> callGateway(callsLeft - 1, sinceUs + tookUs));
            } else {
                pass(TURNS_TO_FINISH - 1, laterUs * 3 / 4, () -> addedMs.add((nowUs - sinceUs - tookUs) / 1000));
            }
        });
    }

    private void pass(int turns, double costUs, Runnable then) {
        if (turns == 0) {
            then.run();
        } else {
            nowUs += costUs / turns;
            at(nowUs, () -> pass(turns - 1, costUs - costUs / turns, then));
        }
    }

    private void at(double atUs, Runnable work) {
        tasks.add(new Task(atUs, scheduled++, work));
    }

    @Override
    public void execute(Runnable task) {
        at(nowUs, task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        at(nowUs + 1000.0 * delayMs, task);
    }

    @Override
    public long nowUs() {
        return (long) nowUs;
    }

    @Override
    public long nowMs() {
        return nowUs() / 1000;
    }

    @Override
    public long wallMs() {
        return nowMs();
    }

    @Override
    public long cpuUs() {
        return nowUs();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }
}
