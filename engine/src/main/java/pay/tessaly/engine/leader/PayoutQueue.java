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
    /** By then the places that an earlier leader gave have been renewed here. Until then, any amount may be ahead. */
    private static final long REFILLED_MS = 1000;

    private static final long ANY_AMOUNT = Long.MAX_VALUE;

    /** @param isInherited its holder goes by an answer that this queue has no record of */
    private record Place(String currency, long amount, long renewedMs, boolean isInherited) {}

    private final SequencedMap<String, Place> places = new LinkedHashMap<>();
    private final long refilledMs;

    PayoutQueue(long nowMs) {
        refilledMs = nowMs + REFILLED_MS;
    }

    /** See {@link FinanceQuery.Subject#QUEUE}. */
    Reply answer(FinanceQuery asked, long nowMs) {
        places.values().removeIf(each -> each.renewedMs + FinanceQuery.PLACE_KEPT_MS < nowMs);
        if (asked.from() == 0) {
            places.remove(asked.id());
            return Verdict.OK;
        }
        Place before = places.get(asked.id());
        boolean hasNoTurn = before == null || before.isInherited;
        var place = new Place(asked.seller(), asked.from(), nowMs, hasNoTurn && asked.limit() > 0);
        if (place.isInherited) {
            places.putFirst(asked.id(), place);
        } else if (hasNoTurn) {
            places.putLast(asked.id(), place);
        } else {
            places.put(asked.id(), place);
        }
        long ahead = places.entrySet().stream()
                .takeWhile(each -> !each.getKey().equals(asked.id()))
                .map(Map.Entry::getValue)
                .filter(each -> each.currency.equals(asked.seller()))
                .mapToLong(Place::amount)
                .sum();
        return Reply.of(out -> out.number(nowMs < refilledMs ? ANY_AMOUNT : ahead));
    }
}
