package pay.tessaly.money.approval;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * What each limited key has moved in each currency, by the hour. A request counts in its own hour and the next 24, so no 24 hours
 * have more than the key's daily amount. A calendar day would allow twice that around midnight.
 */
final class Spending implements Encodable {
    private static final long HOUR_MS = 3_600_000;
    private static final int HOURS_COUNTED = 24;

    private final ShardHistory history;

    /** By the hour, and then by key and currency. */
    private final NavigableMap<Long, Map<String, Long>> byHour = new TreeMap<>();

    Spending(ShardHistory history) {
        this.history = history;
    }

    /**
     * Counts the request, unless that would exceed the daily amount. A repeat counts once, but at its own time: otherwise a key
     * could claim every day for requests that are then refused, and make them all on one day.
     */
    boolean count(SavedRequest request, String key, long dailyAmount, long nowMs) {
        long hour = Math.max(nowMs / HOUR_MS, byHour.isEmpty() ? 0 : byHour.lastKey());
        byHour.headMap(hour - HOURS_COUNTED).clear();
        String account = key + ' ' + request.currency();
        String name = "^counted:" + key + ':' + request.id();
        ShardHistory.Item earlier = history.find(name);
        long earlierHour = earlier == null ? -1 : earlier.value().number();
        if (earlierHour == hour) {
            return true;
        }
        Map<String, Long> countedIn = byHour.get(earlierHour);
        if (countedIn != null) {
            countedIn.merge(account, -request.amount(), Long::sum);
        } else if (request.amount() > dailyAmount - total(account)) {
            return false;
        }
        byHour.computeIfAbsent(hour, _ -> new TreeMap<>()).merge(account, request.amount(), Long::sum);
        history.append(Stored.COUNTED_REQUEST, name, out -> out.number(hour));
        return true;
    }

    private long total(String account) {
        return byHour.values().stream()
                .mapToLong(sums -> sums.getOrDefault(account, 0L))
                .sum();
    }

    @Override
    public void write(Encoder out) {
        out.list(
                byHour.entrySet(),
                (hour, to) -> to.number(hour.getKey())
                        .list(
                                hour.getValue().entrySet(),
                                (sum, into) -> into.text(sum.getKey()).number(sum.getValue())));
    }

    void load(Decoder in) {
        for (int hours = in.count(); hours > 0; hours--) {
            Map<String, Long> sums = byHour.computeIfAbsent(in.number(), _ -> new TreeMap<>());
            for (int left = in.count(); left > 0; left--) {
                sums.put(in.text(), in.number());
            }
        }
    }
}
