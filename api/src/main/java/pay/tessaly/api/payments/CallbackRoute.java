package pay.tessaly.api.payments;

import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.access.CallbackSecrets;
import pay.tessaly.api.reconcile.LateFactCallbacks;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.connector.Connector;
import pay.tessaly.engine.connector.LogShard;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.json.MalformedJsonException;
import pay.tessaly.engine.query.Callback;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.HttpServer;
import pay.tessaly.http.Response;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.OperationRef;

/** Takes the gateway's callbacks. One only ever saves a poll: the same outcome is found without it. It gets 204 once its news is saved. */
public record CallbackRoute(
        CallbackSecrets secrets, @Nullable Connector connector, Function<Reactor, Gateways> gateways) {
    private static final Response TAKEN = new Response(204, Headers.NONE, new byte[0]);

    private static final String PATH = "/v1/gateway/events";

    /** A provider's event has its whole object, and a dispute's evidence may have 150,000 characters. */
    private static final int MAX_EVENT_BYTES = 512 * 1024;

    public static int bodyLimitWithConnector(String target) {
        return target.equals(PATH) ? MAX_EVENT_BYTES : HttpServer.BODY_BYTES_MAX;
    }

    public Route route() {
        return new Route(
                "POST",
                PATH,
                Route.Access.GATEWAY,
                connector == null ? this::handle : exchange -> handleEvent(exchange, connector));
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
        take(exchange, operation, signers);
    }

    /** A provider's event only says what to read. */
    private void handleEvent(Exchange exchange, Connector builtIn) {
        Connector.Subject subject =
                builtIn.subjectOf(exchange.request(), exchange.reactor().loop().wallMs());
        if (subject == null) {
            throw new Problem(401, "bad_signature", "the event's signature is wrong, or over 5 minutes old");
        }
        LogShard.expectNews(exchange.reactor());
        OperationRef ref = new References(exchange.placement().clusterName()).parse(subject.reference());
        if (ref == null) {
            exchange.respond(TAKEN);
            return;
        }
        gateways.apply(exchange.reactor())
                .at(0)
                .gateway()
                .readWithTerms(
                        ref,
                        subject.operation(),
                        (answer, found) -> exchange.run(() -> {
                            if (!found.isEmpty()) {
                                take(exchange, found.getFirst(), GatewaySet.ALL);
                            } else if (answer.isAnswer()) {
                                exchange.respond(TAKEN);
                            } else {
                                throw Problem.unavailable("the event's object can't be read from the provider");
                            }
                        }));
    }

    private static void take(Exchange exchange, GatewayOperation operation, GatewaySet signers) {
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
