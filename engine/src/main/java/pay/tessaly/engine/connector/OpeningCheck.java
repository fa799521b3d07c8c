package pay.tessaly.engine.connector;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.reconcile.Movement;

/**
 * Corrects the {@link OpeningBalance} once, with a second transfer. A balance doesn't say which transactions it has, so it can be compared
 * with the provider's list only when it has stood still for long enough that all of them are listed. The founding can't wait for that.
 */
final class OpeningCheck {
    private static final String ID = "opening-check";
    private static final long PAUSE_MS = 1000;
    private static final long TIMEOUT_MS = 10_000;

    /** The opening balance is the log's first rows, with one for each currency. */
    private static final int MAX_CURRENCIES = 200;

    private final Loop loop;
    private final Leader leader;
    private final TransactionLog log;
    private final ProviderLine line;
    private final PageReads pages;
    private final String account;
    private final long stillMs;
    private boolean hasStarted;
    private List<Transaction.Row> booked = List.of();
    private Map<String, Long> totals = Map.of();

    /** Of the steady clock. */
    private long unchangedSinceMs;

    /** @param stillMs how late a transaction may be listed */
    OpeningCheck(Loop loop, Leader leader, TransactionLog log, ProviderLine line, PageReads pages, long stillMs) {
        this.loop = loop;
        this.leader = leader;
        this.log = log;
        this.line = line;
        this.pages = pages;
        this.stillMs = stillMs;
        account = log.account();
    }

    void tick() {
        if (hasStarted) {
            return;
        }
        try {
            if (has(OpeningBalance.ID) && !has(ID)) {
                booked = log.read(new LogMessage.Read(0, MAX_CURRENCIES)).rows().stream()
                        .map(TransactionLog.Dated::row)
                        .filter(row -> row.id().equals(OpeningBalance.ID + ':' + row.currency()))
                        .toList();
                unchangedSinceMs = loop.nowMs();
                watch();
            }
            hasStarted = true;
        } catch (Evicted _) {
            // The next tick finds it.
        }
    }

    private boolean has(String id) {
        return log.has(new Transaction(id, 0, List.of()));
    }

    private void watch() {
        ifUnchanged(() -> {
            if (loop.nowMs() - unchangedSinceMs < stillMs) {
                watchLater();
                return;
            }
            long toS = new OpeningBalance.Present(line.secondAt(loop.nowMs()), loop.wallMs()).latestS();
            // Later pages are older than the first, so the balance needs to stand still only until that one has come.
            read(toS, "", newest -> ifUnchanged(() -> compare(unexplained(), toS, newest)));
        });
    }

    private void watchLater() {
        leader.later(PAUSE_MS, this::watch);
    }

    private void ifUnchanged(Runnable then) {
        if (!account.equals(log.account())) {
            return;
        }
        Consumer<Map<String, Long>> take = read -> {
            if (read.equals(totals)) {
                then.run();
            } else {
                totals = read;
                unchangedSinceMs = loop.nowMs();
                watchLater();
            }
        };
        line.totals(TIMEOUT_MS, read -> leader.ifLeading(() -> take.accept(read)), this::watchLater);
    }

    private void read(long toS, String after, Consumer<Connector.Page> then) {
        pages.read(log.sinceS(), toS, after, then);
    }

    private Map<String, Long> unexplained() {
        Map<String, Long> amounts = new TreeMap<>(totals);
        booked.forEach(row -> takeOff(row, amounts));
        return amounts;
    }

    private void compare(Map<String, Long> amounts, long toS, Connector.Page page) {
        if (Evicted.interrupts(() -> page.transactions().stream()
                .filter(each -> !log.has(OpeningBalance.markOf(each)))
                .flatMap(each -> Stream.concat(each.rows().stream(), each.reserved().stream()))
                .forEach(row -> takeOff(row, amounts)))) {
            watchLater();
        } else if (page.next().isEmpty()) {
            long sinceS = log.sinceS();
            List<Transaction> correction = List.of(OpeningBalance.transfers(ID, sinceS, amounts));
            leader.propose(new LogMessage.Append(account, 0, sinceS, sinceS, correction));
        } else {
            read(toS, page.next(), next -> compare(amounts, toS, next));
        }
    }

    private static void takeOff(Transaction.Row row, Map<String, Long> amounts) {
        Movement.Type type = Movement.Type.named(row.type());
        amounts.merge(row.currency(), -(type == null ? row.amount() : type.net(row.amount())), Long::sum);
    }
}
