package pay.tessaly.api;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a key may not do within its scope.
 *
 * @param maxAmounts by currency, the most that one request may move. If there are any, a currency that isn't among them is refused
 * @param dailyAmounts by currency, its allowance: what it may move in 24 hours with nobody's approval. If there are any, a currency that isn't among them has none
 * @param thresholds by currency, the most that one request may take of the allowance
 */
public record KeyLimits(
        long expiresAtMs,
        SortedMap<String, Long> maxAmounts,
        SortedMap<String, Long> dailyAmounts,
        SortedMap<String, Long> thresholds) {
    // In the key's setting, these come before a currency.
    private static final String DAILY = "daily:";
    private static final String THRESHOLD = "above:";

    public static final long NEVER = Long.MAX_VALUE;
    public static final KeyLimits NONE = new KeyLimits(
            NEVER, Collections.emptySortedMap(), Collections.emptySortedMap(), Collections.emptySortedMap());

    public boolean hasAllowance() {
        return !dailyAmounts.isEmpty();
    }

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
        append("", maxAmounts, text);
        append(DAILY, dailyAmounts, text);
        append(THRESHOLD, thresholds, text);
        return text.toString();
    }

    private static void append(String prefix, SortedMap<String, Long> amounts, StringBuilder text) {
        amounts.forEach((currency, amount) ->
                text.append(' ').append(prefix).append(currency).append(' ').append(amount));
    }

    static KeyLimits of(List<String> words) {
        return words.isEmpty()
                ? NONE
                : new KeyLimits(
                        Long.parseLong(words.getFirst()),
                        amounts("", words),
                        amounts(DAILY, words),
                        amounts(THRESHOLD, words));
    }

    private static SortedMap<String, Long> amounts(String prefix, List<String> words) {
        SortedMap<String, Long> amounts = new TreeMap<>();
        for (int at = 1; at < words.size(); at += 2) {
            int currencyAt = words.get(at).indexOf(':') + 1;
            if (words.get(at).substring(0, currencyAt).equals(prefix)) {
                amounts.put(words.get(at).substring(currencyAt), Long.valueOf(words.get(at + 1)));
            }
        }
        return amounts;
    }
}
