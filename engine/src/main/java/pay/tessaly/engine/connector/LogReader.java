package pay.tessaly.engine.connector;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.statemachine.Leader;

/**
 * Reads a provider's transactions in order of time, for one term of the log's leader. A list is newest first and can only be paged
 * backwards, so a busy stretch is divided into windows. They are read side by side, and logged oldest first.
 */
final class LogReader {
    /** How many windows are read at once. One that is done takes no lane, or a single slow window would stop them all. */
    private static final int FIRST_READERS_LANES = 32;

    /** These keep up with 2,000 sales a second. With more, the sweeps would catch up after a restart at the cost of the payments that waited. */
    private static final int SWEEPS_LANES = 12;

    /** No further window is started while this many transactions wait in memory for an earlier one. */
    private static final int MAX_WAITING_TRANSACTIONS = 100_000;

    private static final int MAX_WINDOWS = 256;

    private static final int PARTS = 4;
    private static final int MAX_COMMAND_TRANSACTIONS = 500;

    private static final class Window {
        final long fromS;
        final long toS;
        final List<Transaction> newestFirst = new ArrayList<>();
        boolean isStarted;
        boolean isDone;

        Window(long fromS, long toS) {
            this.fromS = fromS;
            this.toS = toS;
        }
    }

    private final int index;
    private final String account;
    private final Leader leader;
    private final TransactionLog log;
    private final PageReads pages;
    private final Runnable onNews;
    private final List<Window> windows = new ArrayList<>();
    private long askedUntilS;

    /** @param onNews runs when it has found a transaction that the log lacks */
    LogReader(int index, Leader leader, TransactionLog log, PageReads pages, Runnable onNews) {
        this.index = index;
        this.leader = leader;
        this.log = log;
        this.pages = pages;
        this.onNews = onNews;
        account = log.account();
        askedUntilS = log.readUntilS(index);
    }

    long askedUntilS() {
        return askedUntilS;
    }

    /** Whether all that it was asked for has been proposed. */
    boolean isDone() {
        return windows.isEmpty();
    }

    /**
     * Does nothing while it is far behind, and then takes all the time that has passed as one window.
     *
     * @param fromS the time that it has been asked up to, or an earlier one to go over again
     */
    void read(long fromS, long toS) {
        if (toS > fromS
                && windows.size() < MAX_WINDOWS
                && windows.stream().filter(window -> !window.isDone).count() < lanes()) {
            windows.add(new Window(fromS, toS));
            askedUntilS = toS;
            goOn();
        }
    }

    /** It drops what it was reading. Only a window that starts at the time which the log has reached moves that on. */
    void rewind(long toS) {
        windows.clear();
        askedUntilS = Math.min(toS, log.readUntilS(index));
        leader.propose(new LogMessage.Rewind(index, askedUntilS));
    }

    private int lanes() {
        return index == 0 ? FIRST_READERS_LANES : SWEEPS_LANES;
    }

    private void goOn() {
        while (!windows.isEmpty() && windows.getFirst().isDone) {
            append(windows.removeFirst());
        }
        int taken = 0;
        int waiting = 0;
        for (Window window : List.copyOf(windows)) {
            if (taken == lanes() || waiting >= MAX_WAITING_TRANSACTIONS) {
                return;
            }
            taken += window.isDone ? 0 : 1;
            waiting += window.newestFirst.size();
            if (!window.isStarted) {
                window.isStarted = true;
                read(window, "");
            }
        }
    }

    private void read(Window window, String after) {
        pages.read(window.fromS, window.toS, after, page -> {
            if (windows.contains(window)) {
                take(window, page);
            }
        });
    }

    private void take(Window window, Connector.Page page) {
        long spanS = window.toS - window.fromS;
        if (!page.next().isEmpty() && spanS > 1) {
            int at = windows.indexOf(window);
            windows.remove(at);
            long partS = Math.ceilDiv(spanS, PARTS);
            for (long fromS = window.fromS; fromS < window.toS; fromS += partS) {
                windows.add(at++, new Window(fromS, Math.min(fromS + partS, window.toS)));
            }
        } else {
            window.newestFirst.addAll(page.transactions());
            window.isDone = page.next().isEmpty();
            if (!window.isDone) {
                read(window, page.next());
            }
        }
        goOn();
    }

    /** Its key may share its hash with an evicted record's. The log passes over what it has, so the window needn't wait for that one. */
    private boolean mayBeNew(Transaction found) {
        try {
            return !log.has(found);
        } catch (Evicted _) {
            return true;
        }
    }

    /** Only the last command moves the reader's time, or the log would seem whole without the rest. */
    private void append(Window window) {
        List<Transaction> news =
                window.newestFirst.reversed().stream().filter(this::mayBeNew).toList();
        int from = 0;
        do {
            int to = Math.min(news.size(), from + MAX_COMMAND_TRANSACTIONS);
            long reachedS = to == news.size() ? window.toS : window.fromS;
            leader.propose(new LogMessage.Append(account, index, window.fromS, reachedS, news.subList(from, to)));
            from = to;
        } while (from < news.size());
        if (!news.isEmpty()) {
            onNews.run();
        }
    }
}
