package pay.tessaly.load.exchange;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import pay.tessaly.gatewaysimulator.GatewayControl;

/**
 * One run's mailboxes at the simulated gateways: one for each part and round. Nothing is ever sent twice, so bytes that
 * may have been lost fail the audit.
 */
public record Mail(List<GatewayControl> gateways, long runMs, Duration patience) {
    /** Long enough for the slowest part to wait out its overdue checkouts and read its ids again. */
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private static final long MAX_POLL_MS = 100;

    private interface Attempt {
        boolean succeeds();
    }

    public Mail(List<GatewayControl> gateways, long runMs) {
        this(gateways, runMs, PATIENCE);
    }

    void send(int part, int round, byte[] bytes) throws IOException, InterruptedException {
        retry("part " + part + " took no mail", () -> gatewayOf(part).offer(box(part, round), bytes));
    }

    /** All that is there, which may be nothing. */
    byte[] poll(int part, int round) {
        return gatewayOf(part).take(box(part, round));
    }

    /** @param senders who is waited for, for the error */
    byte[] await(int part, int round, String senders) throws IOException, InterruptedException {
        ByteArrayOutputStream taken = new ByteArrayOutputStream();
        retry(senders + " sent nothing", () -> {
            taken.writeBytes(poll(part, round));
            return taken.size() > 0;
        });
        return taken.toByteArray();
    }

    private void retry(String otherwise, Attempt attempt) throws IOException, InterruptedException {
        long giveUpNanos = System.nanoTime() + patience.toNanos();
        try {
            for (long pauseMs = 2; !attempt.succeeds(); pauseMs = Math.min(MAX_POLL_MS, 2 * pauseMs)) {
                if (System.nanoTime() - giveUpNanos > 0) {
                    throw new IOException(otherwise + " for " + patience.toSeconds() + " s");
                }
                Thread.sleep(pauseMs);
            }
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private GatewayControl gatewayOf(int part) {
        return gateways.get(part % gateways.size());
    }

    private String box(int part, int round) {
        return runMs + "-" + part + "-" + round;
    }
}
