package pay.tessaly.cli.local;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/** The bytes on their way along one direction of a connection. They arrive in order, whatever the delay of each. */
final class DelayLine {
    /** As a TCP window does, this holds back a sender whose receiver has stopped. */
    private static final int WINDOW_BYTES = 4 << 20;

    private record Chunk(byte[] bytes, long dueNanos) {}

    private final BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>();
    private final Semaphore window = new Semaphore(WINDOW_BYTES);

    void put(byte[] bytes, Duration delay) throws InterruptedException {
        window.acquire(bytes.length);
        chunks.add(new Chunk(bytes, System.nanoTime() + delay.toNanos()));
    }

    byte[] take() throws InterruptedException {
        Chunk chunk = chunks.take();
        long earlyNanos = chunk.dueNanos - System.nanoTime();
        if (earlyNanos > 0) {
            Thread.sleep(Duration.ofNanos(earlyNanos));
        }
        window.release(chunk.bytes.length);
        return chunk.bytes;
    }
}
