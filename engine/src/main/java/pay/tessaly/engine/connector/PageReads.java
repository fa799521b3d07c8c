package pay.tessaly.engine.connector;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import pay.tessaly.cluster.statemachine.Leader;

/**
 * Asks for each page of a provider's list until it has it. A page names the next, so a busy second takes twenty requests in a row, and each
 * one that is lost holds the whole log up. So a request that is slower than usual gets a copy beside it, and the first answer counts.
 */
final class PageReads {
    private static final long TIMEOUT_MS = 30_000;
    private static final long MIN_PATIENCE_MS = 250;
    private static final long FIRST_PAUSE_MS = 125;
    private static final long MAX_PAUSE_MS = 16_000;

    /** After so many copies of one request, the provider is taken to be down, and the pauses between them double. */
    private static final int PROMPT_COPIES = 6;

    /** Makes one request for a page. */
    interface Source {
        void list(long fromS, long toS, String after, long timeoutMs, Consumer<Connector.Page> then, Runnable failed);
    }

    private final Leader leader;
    private final LongSupplier steadyMs;
    private final Source source;

    /** Only full pages count. A quiet account's are quicker, and would make each full one look lost. */
    private long usualMs = 1000;

    PageReads(Leader leader, LongSupplier steadyMs, Source source) {
        this.leader = leader;
        this.steadyMs = steadyMs;
        this.source = source;
    }

    /** It never fails, and answers once, unless the term as leader ends first. */
    void read(long fromS, long toS, String after, Consumer<Connector.Page> then) {
        new Read(fromS, toS, after, then).send(0);
    }

    private static long doubled(long firstMs, int times) {
        return Math.min(firstMs << Math.clamp(times, 0, Byte.SIZE), MAX_PAUSE_MS);
    }

    private final class Read {
        private final long fromS;
        private final long toS;
        private final String after;
        private final Consumer<Connector.Page> then;
        private int sent;
        private int failures;
        private boolean isOver;

        Read(long fromS, long toS, String after, Consumer<Connector.Page> then) {
            this.fromS = fromS;
            this.toS = toS;
            this.after = after;
            this.then = then;
        }

        /** Both the failure of the copy before this one and its slowness ask for it. */
        void send(int copy) {
            if (isOver || copy < sent) {
                return;
            }
            sent++;
            long askedMs = steadyMs.getAsLong();
            leader.later(
                    doubled(Math.max(MIN_PATIENCE_MS, 2 * usualMs), sent - PROMPT_COPIES + 1), () -> send(copy + 1));
            source.list(
                    fromS,
                    toS,
                    after,
                    TIMEOUT_MS,
                    page -> leader.ifLeading(() -> take(page, askedMs)),
                    () -> leader.later(doubled(FIRST_PAUSE_MS, failures++), () -> send(copy + 1)));
        }

        private void take(Connector.Page page, long askedMs) {
            if (isOver) {
                return;
            }
            isOver = true;
            if (!page.next().isEmpty()) {
                usualMs += (steadyMs.getAsLong() - askedMs - usualMs) / 16;
            }
            then.accept(page);
        }
    }
}
