package pay.tessaly.api.payments;

import java.util.function.Consumer;
import java.util.function.Function;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.Gateway;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryQuery;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.recovery.RecoveryStatus;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Transfer;
import pay.tessaly.money.saga.Verdict;

/**
 * Takes the requests for refunds and payouts, which a restored cluster's books can't judge. One that they would allow may
 * have failed in the lost history and been made under another id, and one that they would fail may have been made.
 */
public record ResentTransfers(Function<Reactor, Gateway> gateways) {
    /** Like {@link Exchange#write}. */
    public void write(Exchange exchange, Shard shard, Transfer transfer, Consumer<Decoder> then) {
        Runnable asNew = () -> exchange.write(shard, transfer, then);
        switch (RecoveryStage.of(exchange.placement())) {
            case LIVE -> asNew.run();
            case STANDBY ->
                ifUnknown(exchange, shard, transfer, asNew, () -> {
                    throw Problem.unavailable("the cluster was restored, and waits for `tpay promote`");
                });
            case REPLAYING ->
                ifUnknown(exchange, shard, transfer, asNew, () -> replay(exchange, shard, transfer, then));
            case SEARCHING ->
                writeUnlessItFails(
                        exchange,
                        shard,
                        transfer,
                        then,
                        () -> search(exchange, shard, transfer, gatewayResult -> {
                            requireUnpaid(gatewayResult);
                            asNew.run();
                        }));
        }
    }

    /** Only what the gateway shows is booked. The refusal is final, or a client's retries would make it after the resume. */
    private void replay(Exchange exchange, Shard shard, Transfer transfer, Consumer<Decoder> then) {
        Problem neverMade = new Problem(
                409,
                "never_made",
                "the gateway didn't make this before the restore, and new ones wait for `tpay recover --resume`");
        search(exchange, shard, transfer, gatewayResult -> {
            if (!gatewayResult.isOperation()) {
                throw neverMade;
            }
            writeUnlessItFails(exchange, shard, transfer, then, () -> {
                requireUnpaid(gatewayResult);
                throw neverMade;
            });
        });
    }

    private static void ifUnknown(
            Exchange exchange, Shard shard, Transfer transfer, Runnable ifKnown, Runnable ifUnknown) {
        OperationRef ref = transfer.firstAttempt();
        var query = new Query.Find(Saga.key(ref.owner(), ref.part()), Query.Until.NOW, 0);
        exchange.reactor()
                .router()
                .read(
                        shard.id(),
                        query,
                        0,
                        answer ->
                                exchange.run(() -> (verdict(answer) == Verdict.NOT_FOUND ? ifUnknown : ifKnown).run()));
    }

    private static void writeUnlessItFails(
            Exchange exchange, Shard shard, Transfer transfer, Consumer<Decoder> then, Runnable ifItFails) {
        exchange.reactor()
                .router()
                .write(
                        shard.id(),
                        transfer.unlessItFails(),
                        ok -> verdict(ok) != Verdict.OK,
                        answer -> exchange.run(() -> {
                            if (verdict(answer) == Verdict.WOULD_FAIL) {
                                ifItFails.run();
                            } else {
                                then.accept(Exchange.open(answer));
                            }
                        }));
    }

    private static Verdict verdict(Answer answer) {
        return Exchange.body(answer).choice(Verdict.ALL);
    }

    /** Gives the operation, or {@code NOT_FOUND} if the lost cluster never made one and no longer can. */
    private void search(Exchange exchange, Shard shard, Transfer transfer, Consumer<GatewayResult> then) {
        exchange.read(shard, new Query.OfRecovery(new RecoveryQuery.Status()), status -> {
            boolean absenceIsProof = RecoveryStatus.read(status).absenceIsProof();
            gateways.apply(exchange.reactor())
                    .searchAny(
                            transfer.firstAttempt(),
                            (gatewayResult, _) -> exchange.run(() -> {
                                boolean absent = absenceIsProof && gatewayResult == GatewayResult.Nothing.NOT_FOUND;
                                if (!absent && !gatewayResult.isOperation()) {
                                    throw Problem.unavailable(
                                            "the cluster was restored, and can't yet tell whether this was made before");
                                }
                                then.accept(gatewayResult);
                            }));
        });
    }

    private static void requireUnpaid(GatewayResult gatewayResult) {
        boolean declined = gatewayResult instanceof GatewayResult.Decided decided && !decided.succeeded();
        if (gatewayResult.isOperation() && !declined) {
            throw Problem.unavailable("the gateway took this before the restore, and the books have yet to catch up;"
                    + " send it again under the same id, a refund after its checkout");
        }
    }
}
