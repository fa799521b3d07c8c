package pay.tessaly.api.console;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.query.Inspection;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.saga.ParkedSagas;

/** One page of the checkouts that wait for a shopper or a capture. There may be millions, so it goes shard by shard. */
final class WaitingCheckouts {
    private static final int DEFAULT_LIMIT = 50;
    private static final int MAX_LIMIT = 100;

    /** After this long a page goes out as it is, even if it is empty. */
    private static final long PATIENCE_MS = 2000;

    private final Exchange exchange;
    private final List<Shard> shards;
    private final int limit;
    private final long startedMs;
    private final List<Inspection> found = new ArrayList<>();
    private int shard;
    private long before;
    private long startEnd;

    private WaitingCheckouts(Exchange exchange) {
        this.exchange = exchange;
        shards = exchange.placement().shards(ShardKinds.CHECKOUT);
        limit = exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        startedMs = exchange.reactor().loop().nowMs();
        Cursor cursor = Cursor.ofPage(exchange, 2);
        long[] place = cursor.positions();
        if (place[0] < 0 || place[0] >= shards.size()) {
            throw Problem.invalid("after", "is not a cursor of this list");
        }
        shard = (int) place[0];
        before = place[1];
        startEnd = cursor.marks().length == 0 ? before : cursor.marks()[0];
    }

    static void list(Exchange exchange) {
        exchange.requireLevel(FeatureLevel.V0_7);
        new WaitingCheckouts(exchange).step();
    }

    private void step() {
        boolean isLate = exchange.reactor().loop().nowMs() - startedMs > PATIENCE_MS;
        if (shard == shards.size() || found.size() >= limit || isLate) {
            show();
            return;
        }
        boolean isWhole = exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8);
        if (before < 0 && !isWhole) {
            throw Problem.unavailable("this node has yet to learn of the upgrade");
        }
        InspectionQuery query = isWhole
                ? new InspectionQuery.Waiting(before, startEnd, limit - found.size())
                : new InspectionQuery.Parked(before, limit - found.size());
        exchange.read(shards.get(shard), new Query.Inspect(query), answer -> {
            found.addAll(answer.list(Inspection::read));
            before = answer.number();
            startEnd = isWhole ? answer.number() : before;
            shard += before == ParkedSagas.NO_POSITION ? 1 : 0;
            step();
        });
    }

    private void show() {
        boolean more = shard < shards.size();
        exchange.json(200, json -> {
            Json.objects(json, "checkouts", found, each -> new TimelineView(exchange, each).summary(json));
            Json.optional(
                    json.writeBooleanProperty("more", more),
                    "next",
                    more
                            ? new Cursor(0, new long[] {shard, before}, new long[] {startEnd})
                                    .text(exchange.placement())
                            : "");
        });
    }
}
