package pay.tessaly.money.approval;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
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

    /** @param attempts the copies of the request that may have been made. If none is named, it counts for good */
    private record Counted(long hour, List<Long> attempts) implements Encodable {
        static final Counted NEVER = new Counted(-1, List.of());

        private static final int MAX_ATTEMPTS = 16;

        static Counted first(long hour, long attempt) {
            return new Counted(hour, attempt == 0 ? List.of() : List.of(attempt));
        }

        Counted again(long laterHour, long attempt) {
            boolean isForGood = attempt == 0 || attempts.isEmpty() || attempts.size() >= MAX_ATTEMPTS;
            return new Counted(
                    laterHour,
                    isForGood
                            ? List.of()
                            : Stream.concat(attempts.stream(), Stream.of(attempt))
                                    .distinct()
                                    .toList());
        }

        @Override
        public void write(Encoder out) {
            out.number(hour);
            if (!attempts.isEmpty()) {
                out.list(attempts, (attempt, to) -> to.fixed64(attempt));
            }
        }

        static Counted read(Decoder in) {
            return new Counted(in.number(), in.remaining() > 0 ? in.list(Decoder::fixed64) : List.of());
        }
    }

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
    boolean count(SavedRequest request, String key, long attempt, long dailyAmount, long nowMs) {
        long hour = Math.max(nowMs / HOUR_MS, byHour.isEmpty() ? 0 : byHour.lastKey());
        byHour.headMap(hour - HOURS_COUNTED).clear();
        String account = accountOf(request, key);
        Counted earlier = find(request, key);
        Map<String, Long> countedIn = byHour.get(earlier.hour);
        if (earlier.hour != hour) {
            if (countedIn != null) {
                countedIn.merge(account, -request.amount(), Long::sum);
            } else if (request.amount() > dailyAmount - total(account)) {
                return false;
            }
            byHour.computeIfAbsent(hour, _ -> new TreeMap<>()).merge(account, request.amount(), Long::sum);
        }
        Counted now = countedIn == null ? Counted.first(hour, attempt) : earlier.again(hour, attempt);
        if (!now.equals(earlier)) {
            history.append(Stored.COUNTED_REQUEST, nameOf(request, key), now);
        }
        return true;
    }

    /** The request no longer counts once every copy that was counted has been turned away. */
    void uncount(SavedRequest request, String key, long attempt) {
        Counted counted = find(request, key);
        Map<String, Long> countedIn = byHour.get(counted.hour);
        if (countedIn == null || !counted.attempts.contains(attempt)) {
            return;
        }
        List<Long> others =
                counted.attempts.stream().filter(each -> each != attempt).toList();
        if (others.isEmpty()) {
            countedIn.merge(accountOf(request, key), -request.amount(), Long::sum);
        }
        history.append(
                Stored.COUNTED_REQUEST,
                nameOf(request, key),
                others.isEmpty() ? Counted.NEVER : new Counted(counted.hour, others));
    }

    private Counted find(SavedRequest request, String key) {
        ShardHistory.Item item = history.find(nameOf(request, key));
        return item == null ? Counted.NEVER : Counted.read(item.value());
    }

    private static String nameOf(SavedRequest request, String key) {
        return "^counted:" + key + ':' + request.id();
    }

    private static String accountOf(SavedRequest request, String key) {
        return key + ' ' + request.currency();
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
