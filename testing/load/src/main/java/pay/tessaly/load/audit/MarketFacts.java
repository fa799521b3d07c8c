package pay.tessaly.load.audit;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.OrderHistory;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.plan.Ids;

/** The operations and entries of this part's marketplace orders, kept whole until all are read. Any thread may add. */
final class MarketFacts {
    private final History history;
    private final Map<String, List<GatewayOperation>> operations = new ConcurrentHashMap<>();
    private final Map<String, List<JournalEntry>> entries = new ConcurrentHashMap<>();

    MarketFacts(History history) {
        this.history = history;
    }

    void add(GatewayOperation operation) {
        add(operations, operation.checkout(), operation, Promise.ONCE);
    }

    /** Returns from when every balance read must include the entry. */
    long add(JournalEntry entry) {
        add(entries, entry.checkout(), entry, Promise.ENTRIES);
        OrderHistory order = history.marketOrders().get(entry.checkout());
        if (order == null || !entry.kind().equals("sale")) {
            return NEVER;
        }
        int leg = order.order().legs().stream()
                .map(each -> each.seller())
                .toList()
                .indexOf(entry.seller());
        return leg < 0 ? NEVER : order.leg(leg).seenEndedUs;
    }

    private <T> void add(Map<String, List<T>> byOrder, String id, T fact, Promise ifStray) {
        Ids ids = history.plan().ids();
        if (history.marketOrders().containsKey(id)) {
            byOrder.computeIfAbsent(id, _ -> Collections.synchronizedList(new ArrayList<>()))
                    .add(fact);
        } else if (ids.partOf(id, "") == history.plan().part().index()) {
            history.findings().broken(ifStray, "nobody asked for " + fact);
        }
    }

    void check(boolean journalIsWhole, long skewUs) {
        history.marketOrders().values().parallelStream()
                .forEach(order -> new OrderAudit(
                                order,
                                operations.getOrDefault(order.order().id(), List.of()),
                                entries.getOrDefault(order.order().id(), List.of()),
                                skewUs)
                        .check(journalIsWhole));
    }
}
