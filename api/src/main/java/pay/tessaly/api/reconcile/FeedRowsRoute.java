package pay.tessaly.api.reconcile;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.gateway.DatedRow;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.HttpSettlements;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** Reads a page of a gateway's feed for its dates, which the books don't keep. They say which period's file must have each row. */
public record FeedRowsRoute(GatewayLinks links) {
    private static final int MAX_LIMIT = 5000;
    private static final int DEFAULT_LIMIT = 100;

    public Route route() {
        return new Route("GET", "/v1/reconciliation/rows", Route.Access.READ, this::list);
    }

    private void list(Exchange exchange) {
        GatewayEntry entry = GatewayRoster.of(exchange.placement())
                .named(Objects.requireNonNullElse(exchange.target().parameter("gateway"), ""));
        if (entry == null) {
            throw Problem.invalid("gateway", "must be the name of one of the cluster's gateways");
        }
        String after = Objects.requireNonNullElse(exchange.target().parameter("after"), "0");
        if (!after.matches("[0-9]{1,18}")) {
            throw Problem.invalid("after", "must be the seq of a row, or 0");
        }
        long afterSeq = Long.parseLong(after);
        int limit = exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        HttpGateway.Endpoint client = links.to(entry, exchange.reactor());
        new HttpSettlements(client, links.flags().key(), exchange.reactor().loop()::schedule)
                .readDated(
                        afterSeq,
                        limit,
                        rows -> {
                            client.close();
                            exchange.run(() -> answer(exchange, entry, afterSeq, rows));
                        },
                        why -> {
                            client.close();
                            exchange.run(() -> {
                                throw unreadable(entry, why);
                            });
                        });
    }

    private static void answer(Exchange exchange, GatewayEntry entry, long afterSeq, Iterator<DatedRow> page) {
        List<DatedRow> rows = new ArrayList<>();
        try {
            page.forEachRemaining(rows::add);
        } catch (Settlements.Unfinished | MalformedException fault) {
            // Otherwise the next page starts at the fault, and reports it.
            if (rows.isEmpty()) {
                throw unreadable(entry, String.valueOf(fault.getMessage()));
            }
        }
        exchange.respond(new Response(200, Headers.JSON, Json.object(json -> {
            Json.objects(json, "rows", rows, row -> show(row, json));
            json.writeStringProperty("next", Long.toString(afterSeq + rows.size()))
                    .writeBooleanProperty("more", !rows.isEmpty());
        })));
    }

    private static void show(DatedRow dated, JsonBuffer json) {
        Settlements.Row row = dated.row();
        json.writeNumberProperty("seq", row.seq())
                .writeStringProperty("id", row.movement().id())
                .writeStringProperty("type", row.type().isUnknown() ? "unknown" : Json.name(row.type()))
                .writeStringProperty("reference", row.reference());
        Json.optional(json, "created_at", Objects.toString(dated.createdAt(), ""));
    }

    private static Problem unreadable(GatewayEntry entry, String why) {
        return Problem.unavailable("the settlement feed of " + entry.name() + " can't be read: " + why);
    }
}
