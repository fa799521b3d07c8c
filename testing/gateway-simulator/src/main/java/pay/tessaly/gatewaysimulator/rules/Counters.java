package pay.tessaly.gatewaysimulator.rules;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import pay.tessaly.gatewaysimulator.model.GatewayStats;

/** What the gateway has done, counted from many threads. */
final class Counters {
    static final int NO_ANSWER = 0;

    /** In order, for searching. */
    private static final int[] STATUSES = {NO_ANSWER, 200, 202, 400, 401, 402, 404, 409, 421, 422, 429, 500};

    final LongAdder calls = new LongAdder();
    final LongAdder callbacks = new LongAdder();
    /** Work is counted as begun and ended, because one adder's sum could pass through 0 while it is read. */
    final LongAdder begun = new LongAdder();

    final LongAdder ended = new LongAdder();

    private final LongAdder[] answers = new LongAdder[CallKind.values().length * STATUSES.length];

    Counters() {
        Arrays.setAll(answers, _ -> new LongAdder());
    }

    void answered(CallKind kind, int status) {
        counter(kind, status).increment();
    }

    GatewayStats snapshot(long operations) {
        Map<String, Map<String, Long>> byKind = new LinkedHashMap<>();
        long throttled = 0;
        for (CallKind kind : CallKind.values()) {
            throttled += counter(kind, 429).sum();
            for (int status : STATUSES) {
                long count = counter(kind, status).sum();
                if (count > 0) {
                    byKind.computeIfAbsent(kind.name().toLowerCase(Locale.ROOT), _ -> new LinkedHashMap<>())
                            .put(status == NO_ANSWER ? "none" : Integer.toString(status), count);
                }
            }
        }
        long endedFirst = ended.sum();
        return new GatewayStats(calls.sum(), throttled, byKind, operations, begun.sum() - endedFirst, callbacks.sum());
    }

    private LongAdder counter(CallKind kind, int status) {
        return answers[kind.ordinal() * STATUSES.length + Arrays.binarySearch(STATUSES, status)];
    }
}
