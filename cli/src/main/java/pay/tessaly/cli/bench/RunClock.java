package pay.tessaly.cli.bench;

import java.time.Duration;

/** A workload's time: seconds from its first arrival. */
record RunClock(long firstArrivalNanos) {
    double seconds() {
        return (System.nanoTime() - firstArrivalNanos) / 1e9;
    }

    void sleepUntil(double seconds) throws InterruptedException {
        Thread.sleep(Duration.ofNanos((long) ((seconds - seconds()) * 1e9)));
    }
}
