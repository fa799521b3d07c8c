package pay.tessaly.engine.leader;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/**
 * The payouts that are about to choose their gateways, in the order in which the home shard's leader heard of them. Each allows for
 * those ahead of it, whose money no reading of the shards need show yet.
 */
final class PayoutQueue {
    /** For one whose node has died. A reading of the shards and a write take less. */
    private static final long KEPT_MS = 8000;

    private record Place(String currency, long amount, long sinceMs) {}

    private final SequencedMap<String, Place> places = new LinkedHashMap<>();

    /** See {@link FinanceQuery.Subject#QUEUE}. */
    Reply answer(FinanceQuery asked, long nowMs) {
        while (!places.isEmpty() && places.firstEntry().getValue().sinceMs + KEPT_MS < nowMs) {
            places.pollFirstEntry();
        }
        if (asked.from() == 0) {
            places.remove(asked.id());
            return Verdict.OK;
        }
        places.putIfAbsent(asked.id(), new Place(asked.seller(), asked.from(), nowMs));
        long ahead = places.entrySet().stream()
                .takeWhile(each -> !each.getKey().equals(asked.id()))
                .map(Map.Entry::getValue)
                .filter(each -> each.currency.equals(asked.seller()))
                .mapToLong(Place::amount)
                .sum();
        return Reply.of(out -> out.number(ahead));
    }
}
