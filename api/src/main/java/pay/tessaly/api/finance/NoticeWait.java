package pay.tessaly.api.finance;

import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.money.finance.FinanceQuery.Subject;

/** Holds an answer back until every ledger shard has all that the home shard had decided when the wait began. */
final class NoticeWait {
    private static final long POLL_MS = 40;
    private static final long LIMIT_MS = 3000;

    private final Exchange exchange;
    private final Runnable then;
    private final long endMs;
    private long awaited = Long.MAX_VALUE;

    private NoticeWait(Exchange exchange, Runnable then) {
        this.exchange = exchange;
        this.then = then;
        endMs = exchange.reactor().loop().nowMs() + LIMIT_MS;
    }

    /** For a request whose write is saved, so any failure is a 504. */
    static void await(Exchange exchange, Runnable then) {
        new NoticeWait(exchange, then).ask();
    }

    private void ask() {
        exchange.reactor()
                .router()
                .read(
                        Ledgers.home(exchange).id(),
                        new Query.OfFinance(Subject.NOTICES.of("")),
                        0,
                        answer -> exchange.run(() -> onAnswer(answer)));
    }

    private void onAnswer(Answer answer) {
        if (answer instanceof Answer.Ok) {
            Decoder counts = Exchange.open(answer);
            long delivered = counts.number();
            awaited = Math.min(awaited, counts.number());
            if (delivered >= awaited) {
                then.run();
                return;
            }
        }
        if (exchange.reactor().loop().nowMs() >= endMs) {
            throw new Problem(
                    504,
                    "outcome_unknown",
                    "it is saved, but some ledger shard has yet to hear of it; send it again to learn when all have");
        }
        exchange.reactor().loop().schedule(POLL_MS, this::ask);
    }
}
