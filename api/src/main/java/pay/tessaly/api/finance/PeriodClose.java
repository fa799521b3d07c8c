package pay.tessaly.api.finance;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.statement.LedgerQuery;

/**
 * Holds back a read of a period that has ended until nothing more can be posted into it. That it has ended here proves
 * nothing, since entries are dated by the clock of their shard's leader, present or future. So the shard must have
 * committed a time at or after the period's end, below which it never dates an entry again. A later entry is such a
 * time, and a quiet shard is asked to commit one.
 */
public final class PeriodClose {
    /** A period that ends this soon may be over by another clock. */
    private static final long MAX_SKEW_MS = 10_000;

    private static final long MAX_WAIT_MS = 5000;
    private static final long MIN_PAUSE_MS = 10;

    private PeriodClose() {}

    /** @param then is told whether the period is closed. One that isn't near its end is read as it stands */
    public static void await(Exchange exchange, List<Shard> ledgers, long endMs, Consumer<Boolean> then) {
        if (endMs > exchange.reactor().loop().wallMs() + MAX_SKEW_MS) {
            then.accept(false);
        } else {
            poll(exchange, ledgers, endMs, exchange.reactor().loop().nowMs(), () -> then.accept(true));
        }
    }

    private static void poll(Exchange exchange, List<Shard> ledgers, long endMs, long startMs, Runnable then) {
        exchange.readEach(ledgers, new Query.OfLedger(new LedgerQuery.ClosedBefore()), answers -> {
            List<Shard> open = ledgers.stream()
                    .filter(shard -> answers.get(ledgers.indexOf(shard)).number() < endMs)
                    .toList();
            long waitedMs = exchange.reactor().loop().nowMs() - startMs;
            if (open.isEmpty()) {
                then.run();
            } else if (waitedMs >= MAX_WAIT_MS) {
                throw Problem.unavailable("the period is ending, and entries can still be posted into it");
            } else {
                open.forEach(shard ->
                        exchange.reactor().router().write(shard.id(), new LedgerCommand.Close(endMs), _ -> {}));
                exchange.reactor()
                        .loop()
                        .schedule(
                                MIN_PAUSE_MS + waitedMs / 4,
                                () -> exchange.run(() -> poll(exchange, open, endMs, startMs, then)));
            }
        });
    }
}
