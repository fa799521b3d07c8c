package pay.tessaly.api;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import pay.tessaly.cluster.host.Loop;

/**
 * What one reactor spends on bulk reads, such as pages of the journal. Each reserves its rows until it is answered. The rest wait
 * in the order of their arrival, and are refused once that would take too long.
 */
final class ReadBudget {
    /** Two of the journal's longest pages, so that one is fetched while the other is written. */
    static final int ROWS = 20_000;

    static final int MAX_WAITING = 1000;
    static final long MAX_WAIT_MS = 2000;

    /** A read of fewer costs about as much. */
    private static final int LEAST_ROWS = 100;

    /** One read's place in the queue, and then its share of the budget. */
    final class Reservation {
        private final int rows;
        private final Runnable start;
        private boolean hasStarted;

        private Reservation(int rows, Runnable start) {
            this.rows = rows;
            this.start = start;
        }

        /** Once, whether or not the read has started. */
        void release() {
            if (hasStarted) {
                reservedRows -= rows;
                readers--;
            } else {
                waiting.remove(this);
            }
            startThoseThatFit();
        }
    }

    private final Loop loop;
    private final Executor writer;
    private final Map<Integer, ReadWindow> windows = new HashMap<>();
    private final ArrayDeque<Reservation> waiting = new ArrayDeque<>();
    private final SingleReads singleReads = new SingleReads();
    private int reservedRows;
    private int readers;

    /** @param writer a thread that runs behind the reactors */
    ReadBudget(Loop loop, Executor writer) {
        this.loop = loop;
        this.writer = writer;
    }

    /** One of the two tasks runs later, on the loop. */
    Reservation reserve(int rows, Runnable start, Runnable refuse) {
        Reservation reservation = new Reservation(Math.clamp(rows, LEAST_ROWS, ROWS), start);
        if (waiting.size() >= MAX_WAITING) {
            loop.execute(refuse);
            return reservation;
        }
        waiting.add(reservation);
        startThoseThatFit();
        if (!reservation.hasStarted) {
            loop.schedule(MAX_WAIT_MS, () -> {
                if (!reservation.hasStarted) {
                    refuse.run();
                }
            });
        }
        return reservation;
    }

    private void startThoseThatFit() {
        while (!waiting.isEmpty() && reservedRows + waiting.getFirst().rows <= ROWS) {
            Reservation next = waiting.removeFirst();
            next.hasStarted = true;
            reservedRows += next.rows;
            readers++;
            loop.execute(next.start);
        }
    }

    SingleReads singleReads() {
        return singleReads;
    }

    ReadWindow windowOf(int shard) {
        return windows.computeIfAbsent(shard, _ -> new ReadWindow());
    }

    /** The reads under way, which share each window. */
    int readers() {
        return readers;
    }

    Executor writer() {
        return writer;
    }
}
