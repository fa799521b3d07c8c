package pay.tessaly.engine.leader;

import java.util.LinkedHashMap;
import java.util.Map;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/**
 * The payouts that are about to choose their gateways, in the order in which the home shard's leader heard of them. Each allows for
 * those ahead of it, whose money no reading of the shards need show yet.
 */
final class PayoutQueue {
    private static final long ANY_AMOUNT = Long.MAX_VALUE;

    private record Place(String currency, long amount, long askedMs) {}

    private final Map<String, Place> places = new LinkedHashMap<>();

    /** By then the places that an earlier leader gave have lapsed. Until then, any amount may be ahead. */
    private final long completeMs;

    PayoutQueue(long nowMs) {
        completeMs = nowMs + FinanceQuery.PLACE_KEPT_MS;
    }

    /** See {@link FinanceQuery.Subject#QUEUE}. */
    Reply answer(FinanceQuery asked, long nowMs) {
        places.values().removeIf(each -> each.askedMs + FinanceQuery.PLACE_KEPT_MS < nowMs);
        if (asked.from() == 0) {
            places.remove(asked.id());
            return Verdict.OK;
        }
        places.put(asked.id(), new Place(asked.seller(), asked.from(), nowMs));
        long ahead = places.entrySet().stream()
                .takeWhile(each -> !each.getKey().equals(asked.id()))
                .map(Map.Entry::getValue)
                .filter(each -> each.currency.equals(asked.seller()))
                .mapToLong(Place::amount)
                .sum();
        return Reply.of(out -> out.number(nowMs < completeMs ? ANY_AMOUNT : ahead));
    }
}
