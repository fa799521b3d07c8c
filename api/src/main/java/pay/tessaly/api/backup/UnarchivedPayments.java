package pay.tessaly.api.backup;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import pay.tessaly.api.AllShards;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.reconcile.Standing;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.base.Decoder;

/**
 * Whether the gateways' feeds show payments that a standby's archive lacks. A store that was down can't know that its cluster was
 * told to go on without it.
 */
final class UnarchivedPayments {

    private static final long NEVER = Long.MAX_VALUE;

    private final AtomicLong firstAskedMs = new AtomicLong(NEVER);

    /** It answers 503 until every row is judged that the feeds had when this node was first asked. */
    void find(Exchange exchange, Consumer<Boolean> then) {
        long nowMs = exchange.reactor().loop().nowMs();
        long askedForMs = nowMs - firstAskedMs.accumulateAndGet(nowMs, Math::min);
        Standing.read(exchange, standing -> {
            if (standing.lagMs() > askedForMs) {
                throw Problem.unavailable(
                        "the gateways' feeds are being compared with the archive (at step " + standing.feedProgress()
                                + "); if one is down," + " decide with `tpay promote --recover` or `--no-recover`");
            }
            new AllShards(exchange)
                    .survey(
                            new ReconcileQuery.HasUnarchived(),
                            answers -> then.accept(answers.stream().anyMatch(Decoder::flag)));
        });
    }
}
