package pay.tessaly.api.console;

import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.ManualSettlement;
import pay.tessaly.engine.gateway.ManualSettlement.Report;
import pay.tessaly.engine.gateway.ManualSettlement.Status;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.OperationRef;

/** Lets an operator settle a gateway call that is stuck. */
final class SettleRoute {
    static final Route ROUTE = new Route("POST", "/v1/stuck-calls/settle", Route.Access.ADMIN, SettleRoute::handle)
            .judging("reference", "gateway_operation");

    private static final Logger LOG = LoggerFactory.getLogger(SettleRoute.class);
    private static final Set<String> FIELDS = Set.of("reference", "attempt", "outcome", "gateway_operation");

    /** The leader may have to wait for a read at the gateway. */
    private static final long HOLD_MS = 31_000;

    private SettleRoute() {}

    private static void handle(Exchange exchange) {
        Fields body = exchange.body(FIELDS);
        String reference = body.text("reference");
        ManualSettlement asked = parse(body, new References(exchange.placement().clusterName()));
        OperationRef ref = asked.ref();
        Act act = Act.of("call.settled_as_" + body.text("outcome"), reference).by(Requesters.of(exchange));
        if (!body.has("attempt")) {
            LOG.atInfo()
                    .addKeyValue("reference", reference)
                    .log("the key {} says that a call {}", exchange.keyName(), body.text("outcome"));
        }
        int shard = exchange.placement().owner(ShardKinds.of(ref), ref.owner()).id();
        // The leader may take the word although its answer is lost.
        exchange.noteEffect();
        exchange.reactor()
                .router()
                .read(
                        shard,
                        new Instruction.Settle(
                                asked, exchange.placement().featureLevel().atLeast(FeatureLevel.V0_6) ? act : null),
                        HOLD_MS,
                        answer -> exchange.run(() -> {
                            Report report = Report.read(Exchange.open(answer));
                            if (!asked.isTakenIn(report)) {
                                throw problemWith(report);
                            }
                            file(exchange, shard, act, report);
                        }));
    }

    /** On the payment's own shard, and before the answer. The word is repeated until the call has ended, and listed once. */
    private static void file(Exchange exchange, int shard, Act act, Report report) {
        if (exchange.placement().featureLevel().atLeast(FeatureLevel.V0_5)) {
            exchange.commit(shard, ManualSettlement.filing(act, report), _ -> false, answer -> {
                Exchange.open(answer);
                show(exchange, report);
            });
        } else {
            show(exchange, report);
        }
    }

    private static ManualSettlement parse(Fields body, References references) {
        OperationRef named = references.parse(body.text("reference"));
        if (named == null) {
            throw body.invalid("reference", "is not one that this cluster gave the gateway");
        }
        String operation = switch (body.text("outcome")) {
            case "succeeded" -> body.text("gateway_operation");
            case "failed" -> "";
            default -> throw body.invalid("outcome", "must be succeeded or failed");
        };
        if (operation.isEmpty() && body.has("gateway_operation")) {
            throw body.invalid("gateway_operation", "must name the operation of a call that succeeded");
        }
        if (operation.length() > GatewayOperation.MAX_ID_CHARS) {
            throw body.invalid(
                    "gateway_operation",
                    "is too long: it has %d characters, and the adapter must give ids of at most %d"
                            .formatted(operation.length(), GatewayOperation.MAX_ID_CHARS));
        }
        int attempt = (int) body.whole("attempt", 1, Integer.MAX_VALUE, 0);
        if (References.isRetriedWhenDeclined(named)) {
            if (named.attempt() == 0 || (attempt != 0 && attempt != named.attempt())) {
                throw body.invalid("attempt", "must be the one that ends the reference, which counts from 1");
            }
            attempt = named.attempt();
        } else if (named.attempt() != 1) {
            throw body.invalid("reference", "is not one that this cluster gave the gateway");
        }
        return new ManualSettlement(new OperationRef(named.kind(), named.owner(), named.part(), attempt), operation);
    }

    private static void show(Exchange exchange, Report report) {
        exchange.json(report.status() == Status.OPEN ? 202 : 200, json -> {
            json.writeStringProperty("status", Json.name(report.status()))
                    .writeNumberProperty("attempt", report.attempt());
            Json.optional(json, "gateway_operation", report.operation());
        });
    }

    private static Problem problemWith(Report report) {
        return switch (report.status()) {
            case OPEN -> throw new IllegalArgumentException("not a problem");
            case SUCCEEDED -> conflict("already_settled", "the call succeeded, as the operation " + report.operation());
            case DECLINED, REPLACED -> conflict("already_settled", "that attempt moved no money");
            case NO_SUCH_CALL -> Problem.notFound("no payment has made that call");
            case WRONG_OPERATION ->
                new Problem(
                        422,
                        "wrong_operation",
                        "gateway_operation is unknown at the gateway, or has another type, reference, amount, currency or parent");
            case GATEWAY_SILENT -> Problem.unavailable("the gateway doesn't answer a read of that operation");
            case PENDING_AT_GATEWAY ->
                conflict("pending_at_gateway", "the gateway has the operation, and only it can decide it");
            case UNSAVED -> new Problem(504, "outcome_unknown", "the shard's leader changed; send it again");
            case HELD -> conflict("recovering", "the cluster was restored, and `tpay recover` settles this call");
        };
    }

    private static Problem conflict(String code, String detail) {
        return new Problem(409, code, detail);
    }
}
