package pay.tessaly.api.finance;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Scope;
import pay.tessaly.backoffice.verify.Findings;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Head;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.engine.shard.ShardKinds;

/** Starts a verification of every ledger shard. The same request again tells how far it has got. */
public final class VerifyRoute {
    public static final Route ROUTE = new Route(
                    "PUT", "/v1/verifications/{id}", Route.Access.FINANCE, VerifyRoute::serve)
            .alsoFor(Scope.PAYOUTS, Scope.ADJUSTMENTS)
            .that(Trait.MOVES_NO_MONEY, Trait.SERVES_IN_STANDBY);

    private VerifyRoute() {}

    private static void serve(Exchange exchange) {
        String id = exchange.id(3, "id");
        List<Shard> shards = exchange.placement().shards(ShardKinds.LEDGER);
        Head[] earlier = earlierHeads(exchange, shards.size());
        Map<Integer, Findings> byShard = new TreeMap<>();
        for (Shard shard : shards) {
            exchange.read(shard, new Instruction.Verify(id, earlier[shard.index()]), answer -> {
                byShard.put(shard.index(), Findings.read(answer));
                if (byShard.size() == shards.size()) {
                    boolean over = byShard.values().stream().allMatch(Findings::isOver);
                    exchange.json(over ? 200 : 202, json -> {
                        json.writeStringProperty("id", id)
                                .writeStringProperty("status", over ? result(byShard.values()) : "running");
                        Json.objects(json, "shards", byShard.entrySet(), each -> show(each, json));
                    });
                }
            });
        }
    }

    private static Head[] earlierHeads(Exchange exchange, int shards) {
        Head[] heads = new Head[shards];
        Arrays.fill(heads, Head.NONE);
        Fields body = exchange.request().body().length == 0 ? null : exchange.body(Set.of("heads"));
        if (body != null && body.has("heads")) {
            for (Fields each : body.objects("heads", shards, Set.of("ledger_shard", "entries", "head"))) {
                int shard = (int) each.whole("ledger_shard", 0, shards - 1);
                if (!heads[shard].equals(Head.NONE)) {
                    throw each.invalid("ledger_shard", "has another head in this list");
                }
                if (!each.text("head").matches("[0-9a-f]{64}")) {
                    throw each.invalid("head", "must be 64 lower-case hex digits");
                }
                heads[shard] = new Head(each.whole("entries", 0, Long.MAX_VALUE), each.text("head"));
            }
        }
        return heads;
    }

    private static String result(Collection<Findings> all) {
        return all.stream().allMatch(each -> each.faults().isEmpty()) ? "passed" : "failed";
    }

    private static void show(Map.Entry<Integer, Findings> shard, JsonBuffer json) {
        Findings findings = shard.getValue();
        json.writeNumberProperty("ledger_shard", shard.getKey())
                .writeNumberProperty("entries_read", findings.entriesRead())
                .writeNumberProperty("replicas_checked", findings.replicasChecked());
        if (findings.isOver()) {
            json.writeNumberProperty("accounts", findings.accounts())
                    .writeNumberProperty("entries", findings.head().entries())
                    .writeStringProperty("head", findings.head().hash());
        }
        json.writePOJOProperty("faults", findings.faults());
    }
}
