package pay.tessaly.server.backup;

import java.util.function.Consumer;
import java.util.function.Function;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.money.saga.Transfer;
import pay.tessaly.money.saga.Verdict;
import pay.tessaly.server.api.Exchange;
import pay.tessaly.server.api.Problem;
import pay.tessaly.server.gateway.GatewayDesk;
import pay.tessaly.server.gateway.Sighting;

/**
 * Keeps a restored cluster from saving as failed a refund or payout that the gateway made after the backup. The books
 * can't tell, so a failure is saved only once the gateway has shown that no money moved.
 */
public record ResentTransfers(Function<Lane, GatewayDesk> desks) {
    /** Like {@link Exchange#write}. */
    public void write(Exchange exchange, Shard shard, Transfer transfer, Consumer<Decoder> then) {
        if (!Restored.searchesFirst(exchange.placement())) {
            exchange.write(shard, transfer, then);
            return;
        }
        exchange.lane()
                .router()
                .write(
                        shard.id(),
                        transfer.unlessItFails(),
                        ok -> verdict(ok) != Verdict.OK,
                        answer -> exchange.run(() -> {
                            if (answer instanceof Answer.Ok ok && verdict(ok) == Verdict.WOULD_FAIL) {
                                whenUnpaid(exchange, transfer, () -> exchange.write(shard, transfer, then));
                            } else {
                                then.accept(Exchange.open(answer));
                            }
                        }));
    }

    private static Verdict verdict(Answer.Ok ok) {
        return ok.body().choice(Verdict.ALL);
    }

    private void whenUnpaid(Exchange exchange, Transfer transfer, Runnable then) {
        GatewayDesk desk = desks.apply(exchange.lane());
        if (!desk.seesAllSentBeforeItOpened()) {
            throw Problem.unavailable("the cluster was restored, and can't yet be sure that this wasn't paid before");
        }
        desk.gateway()
                .searchAny(
                        transfer.firstAttempt(),
                        (sighting, _) -> exchange.run(() -> {
                            requireUnpaid(sighting);
                            then.run();
                        }));
    }

    private static void requireUnpaid(Sighting sighting) {
        boolean declined = sighting instanceof Sighting.Decided decided && !decided.succeeded();
        if (!declined && sighting != Sighting.Nothing.NOT_FOUND) {
            throw Problem.unavailable(
                    !sighting.isOperation()
                            ? "the cluster was restored, and the gateway doesn't say whether this was paid before"
                            : "the gateway took this before the restore, and the books have yet to catch up;"
                                    + " send it again under the same id, a refund after its checkout");
        }
    }
}
