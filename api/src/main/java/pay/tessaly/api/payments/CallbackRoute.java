package pay.tessaly.api.payments;

import java.util.function.Supplier;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.access.CallbackSecrets;
import pay.tessaly.api.reconcile.LateFactCallbacks;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.json.MalformedJsonException;
import pay.tessaly.engine.query.Callback;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.OperationRef;

/** Takes the gateway's callbacks. One only ever saves a poll: the same outcome is found without it. It gets 204 once its news is saved. */
public record CallbackRoute(CallbackSecrets secrets) {
    private static final Response TAKEN = new Response(204, Headers.NONE, new byte[0]);

    public Route route() {
        return new Route("POST", "/v1/gateway/events", Route.Access.GATEWAY, this::handle);
    }

    private void handle(Exchange exchange) {
        GatewaySet signers = secrets.signersOf(exchange);
        if (signers.isEmpty()) {
            throw new Problem(
                    401,
                    "bad_signature",
                    "the webhook-signature is wrong, or the webhook-timestamp is over 5 minutes off");
        }
        GatewayOperation operation =
                parse(() -> GatewayOperation.ofCallback(exchange.request().body()));
        OperationRef ref = new References(exchange.placement().clusterName()).parse(operation.reference());
        if (ref == null) {
            exchange.respond(TAKEN);
            return;
        }
        Runnable bookLateFact =
                () -> LateFactCallbacks.take(exchange, operation, ref, signers, () -> exchange.respond(TAKEN));
        if (operation.isLateFact()) {
            bookLateFact.run();
        } else if (operation.gatewayResult() instanceof GatewayResult.Decided decided) {
            exchange.write(
                    exchange.placement().owner(ShardKinds.of(ref), ref.owner()),
                    new Callback(
                            decided.toOutcome(ref)
                                    .readableAt(exchange.placement().featureLevel()),
                            operation.fingerprint(),
                            signers),
                    _ -> bookLateFact.run());
        } else {
            exchange.respond(TAKEN);
        }
    }

    private static <T> T parse(Supplier<T> reader) {
        try {
            return reader.get();
        } catch (MalformedJsonException _) {
            throw new Problem(400, "malformed_json", "the body is not valid JSON");
        } catch (MalformedException wrong) {
            throw Problem.invalid("operation", "is invalid: " + wrong.getMessage());
        }
    }
}
