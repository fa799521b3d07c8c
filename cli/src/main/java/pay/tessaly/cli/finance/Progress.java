package pay.tessaly.cli.finance;

import java.time.Duration;

/** Tells on standard error, every few seconds, how far some long work has got. Short work prints nothing. */
final class Progress {
    private static final long EVERY_NS = Duration.ofSeconds(5).toNanos();

    private final String format;
    private long printedNs = System.nanoTime();
    private long count;

    /** @param format takes the count */
    Progress(String format) {
        this.format = format;
    }

    void step() {
        reach(count + 1);
    }

    void reach(long next) {
        count = next;
        if (System.nanoTime() - printedNs >= EVERY_NS) {
            printedNs = System.nanoTime();
            System.err.println(format.formatted(count));
        }
    }
}
