package pay.tessaly.api.console;

import java.util.Comparator;
import java.util.List;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.Node;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.leader.Inspector;
import pay.tessaly.engine.query.Inspection;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.OpenTransfer;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.saga.OperationRef;

/** The cluster's stuck checkouts, refunds and payouts, and its latest checkouts. */
final class PaymentLists {
    private static final int DEFAULT_STUCK_S = 10;
    private static final int MAX_STUCK_S = 30 * 86_400;
    private static final int MAX_STUCK = 500;
    private static final int DEFAULT_LIMIT = 50;

    private final ShardList<Inspection> checkouts;
    private final ShardList<OpenTransfer> transfers;

    PaymentLists(Node node) {
        checkouts = new ShardList<>(
                node,
                new ShardList.Items<>(
                        "checkouts",
                        List.of(ShardKinds.CHECKOUT),
                        Inspection::read,
                        each -> each.checkout().key(),
                        Inspection::rank,
                        query -> query instanceof InspectionQuery.Stuck
                                ? Comparator.comparing(Inspection::rank)
                                : Comparator.comparing(Inspection::checkout, Inspector.LAST_CHANGED_FIRST)));
        transfers = new ShardList<>(
                node,
                new ShardList.Items<>(
                        "transfers",
                        ShardKinds.ALL,
                        OpenTransfer::read,
                        OpenTransfer::ref,
                        OpenTransfer::rank,
                        _ -> OpenTransfer.OLDEST_FIRST));
    }

    void stuck(Exchange exchange) {
        serveCheckouts(exchange, new InspectionQuery.Stuck(wanted(exchange)));
    }

    void recent(Exchange exchange) {
        serveCheckouts(exchange, new InspectionQuery.Recent(limit(exchange, Inspector.MAX_RECENT)));
    }

    void stuckTransfers(Exchange exchange) {
        var query = new InspectionQuery.StuckTransfers(wanted(exchange));
        transfers.serve(exchange, query, (each, json) -> show(each, exchange, json));
    }

    private void serveCheckouts(Exchange exchange, InspectionQuery query) {
        checkouts.serve(exchange, query, (each, json) -> new TimelineView(exchange, each).summary(json));
    }

    private static InspectionQuery.Wanted wanted(Exchange exchange) {
        String cause = exchange.target().parameter("cause");
        if (cause != null) {
            if (!cause.equals(Json.name(Cause.NEEDS_OPERATOR))) {
                throw Problem.invalid("cause", "must be needs_operator, or be left out");
            }
            exchange.requireLevel(FeatureLevel.V0_7);
        }
        return new InspectionQuery.Wanted(
                exchange.target().whole("for_s", 0, MAX_STUCK_S, DEFAULT_STUCK_S) * 1000L,
                limit(exchange, MAX_STUCK) + 1,
                ShardList.after(exchange),
                cause != null);
    }

    private static int limit(Exchange exchange, int most) {
        return exchange.target().whole("limit", 1, most, DEFAULT_LIMIT);
    }

    private static void show(OpenTransfer transfer, Exchange exchange, JsonBuffer json) {
        long forMs = exchange.reactor().loop().wallMs() - transfer.createdAtMs();
        OperationRef ref = transfer.ref();
        json.writeStringProperty("type", Json.name(ref.kind()))
                .writeStringProperty("id", ref.part())
                .writeStringProperty(ref.kind() == OperationRef.Kind.REFUND ? "checkout" : "seller", ref.owner())
                .writeStringProperty("currency", transfer.currency())
                .writeNumberProperty("amount", transfer.amount());
        Cause.of(transfer.calls(), forMs, Cause.LEDGER).show(forMs, transfer.calls(), exchange.placement(), json);
    }
}
