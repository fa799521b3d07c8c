package pay.tessaly.engine.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;

/**
 * One node of four reactors in virtual time, as a single queue of work. A third of a checkout's cost is its save, and the rest
 * joins the same queue a second later. A save also takes two to three round trips.
 */
final class ClusterModel {
    private static final int REACTORS = 4;
    private static final int SHARDS = 12;

    record Result(double acceptedShare, double acceptedPerS, long saveP99Ms) {}

    private record Save(PendingWrites queue, long sentMs, long doneMs) {}

    private final AdmissionController admission = new AdmissionController(REACTORS, _ -> this.turnMs, 0);
    private final Random random = new Random(1);
    private final PriorityQueue<Save> saves = new PriorityQueue<>(Comparator.comparingLong(Save::doneMs));
    private final ArrayDeque<Long> capturesAtMs = new ArrayDeque<>();
    private final PriorityQueue<Long> retriesAtMs = new PriorityQueue<>();
    private final double checkoutMs;
    private int roundTripMs;
    private int pauseMs;
    private int batchMs;
    private int burstEveryMs = 1;
    private boolean retries;
    private boolean toOwners;
    private int ledShard;
    private double busyUntilMs;
    private double turnMs = 1;
    private long turnBeganMs;
    private double turnEndsMs;
    private long electedMs = Long.MIN_VALUE;
    private long nowMs;

    ClusterModel(int capacityPerS, int roundTripMs) {
        checkoutMs = 1000.0 / capacityPerS;
        this.roundTripMs = roundTripMs;
    }

    void setRoundTripMs(int ms) {
        roundTripMs = ms;
    }

    /** As the collector does, at random times. */
    void pauseEverySecond(int forMs) {
        pauseMs = forMs;
    }

    /** Each save waits up to so long for its batches, however few there are. */
    void batchFor(int ms) {
        batchMs = ms;
    }

    /** Clients that are short of CPU themselves send what has come due all at once. */
    void sendEvery(int ms) {
        burstEveryMs = ms;
    }

    /** A refused client tries once more, after 1 to 3 s. Shares are still of first attempts. */
    void retryRefusals() {
        retries = true;
    }

    /** The node then gets all of its work for the one shard that it leads. */
    void sendToOwners(boolean isOn) {
        toOwners = isOn;
    }

    void leadAnotherShard() {
        ledShard++;
    }

    void reseed(long seed) {
        random.setSeed(seed);
    }

    void stall(long forMs) {
        busyUntilMs = Math.max(busyUntilMs, nowMs) + forMs;
    }

    void failOver(long forMs) {
        stall(forMs);
        electedMs = nowMs + forMs;
    }

    Result offer(int perS, long forMs) {
        List<Long> tookMs = new ArrayList<>();
        long offered = 0;
        long accepted = 0;
        long acceptedLater = 0;
        for (long startMs = nowMs; nowMs < startMs + forMs; nowMs++) {
            finishSaves(tookMs);
            timeTurn();
            if (pauseMs > 0 && random.nextInt(1000) == 0) {
                stall(pauseMs);
            }
            if (nowMs % burstEveryMs != 0) {
                continue;
            }
            for (; !retriesAtMs.isEmpty() && retriesAtMs.element() <= nowMs; retriesAtMs.remove()) {
                acceptedLater += submit() ? 1 : 0;
            }
            for (; offered < (nowMs - startMs + 1) * perS / 1000; offered++) {
                if (submit()) {
                    accepted++;
                } else if (retries) {
                    retriesAtMs.add(nowMs + random.nextLong(1000, 3000));
                }
            }
        }
        tookMs.sort(null);
        return new Result(
                (double) accepted / offered,
                1000.0 * (accepted + acceptedLater) / forMs,
                tookMs.isEmpty() ? 0 : tookMs.get(tookMs.size() * 99 / 100));
    }

    private boolean submit() {
        int shard = toOwners ? ledShard : random.nextInt(SHARDS);
        PendingWrites queue = admission.queueOf(shard, shard == ledShard, SHARDS, nowMs);
        if (!queue.admits(nowMs)) {
            return false;
        }
        queue.sent();
        long doneMs = work(checkoutMs / 3) + 2L * roundTripMs + random.nextInt(roundTripMs + 1);
        saves.add(new Save(queue, nowMs, batchMs == 0 ? doneMs : doneMs + random.nextInt(batchMs)));
        return true;
    }

    private void finishSaves(List<Long> tookMs) {
        while (!saves.isEmpty() && saves.element().doneMs <= nowMs) {
            Save save = saves.remove();
            tookMs.add(nowMs - save.sentMs);
            capturesAtMs.add(nowMs + 1000);
            if (save.sentMs < electedMs) {
                save.queue.leaderChanged();
            } else {
                save.queue.saved(nowMs - save.sentMs);
            }
        }
        while (!capturesAtMs.isEmpty() && capturesAtMs.element() <= nowMs) {
            capturesAtMs.remove();
            work(2 * checkoutMs / 3);
        }
    }

    /** A turn takes the work that was waiting when it began. The mean is that of {@link TurnLengths}. */
    private void timeTurn() {
        if (nowMs >= turnEndsMs) {
            double tookMs = Math.max(1, nowMs - turnBeganMs);
            turnMs *= Math.pow(tookMs / turnMs, Math.min(50, tookMs) / 500);
            turnBeganMs = nowMs;
            turnEndsMs = busyUntilMs;
        }
    }

    private long work(double ms) {
        busyUntilMs = Math.max(busyUntilMs, nowMs) + ms;
        return (long) Math.ceil(busyUntilMs);
    }
}
