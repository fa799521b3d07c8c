package pay.tessaly.api;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a key may not do within its scope.
 *
 * @param maxAmounts by currency, the most that one request may move. If there are any, a currency that isn't among them is refused
 */
public record KeyLimits(long expiresAtMs, SortedMap<String, Long> maxAmounts) {
    public static final long NEVER = Long.MAX_VALUE;
    public static final KeyLimits NONE = new KeyLimits(NEVER, Collections.emptySortedMap());

    public boolean hasMaxAmounts() {
        return !maxAmounts.isEmpty();
    }

    public void require(String currency, long amount) {
        if (hasMaxAmounts() && amount > maxAmounts.getOrDefault(currency, 0L)) {
            throw refusal("this key's max_amount in " + currency + " is " + maxAmounts.getOrDefault(currency, 0L));
        }
    }

    /** @param what has no amount to hold against a limit */
    public void requireNone(String what) {
        if (hasMaxAmounts()) {
            throw refusal("a key with a max_amount can't " + what);
        }
    }

    private static Problem refusal(String detail) {
        return new Problem(403, "exceeds_max_amount", detail);
    }

    /** The end of its key's setting. It is empty for {@link #NONE}, which leaves the form of earlier releases. */
    String text() {
        StringBuilder text = new StringBuilder(equals(NONE) ? "" : " " + expiresAtMs);
        maxAmounts.forEach((currency, amount) ->
                text.append(' ').append(currency).append(' ').append(amount));
        return text.toString();
    }

    static KeyLimits of(List<String> words) {
        SortedMap<String, Long> maxAmounts = new TreeMap<>();
        for (int at = 1; at < words.size(); at += 2) {
            maxAmounts.put(words.get(at), Long.valueOf(words.get(at + 1)));
        }
        return words.isEmpty() ? NONE : new KeyLimits(Long.parseLong(words.getFirst()), maxAmounts);
    }
}
