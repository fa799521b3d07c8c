package pay.tessaly.gatewaysimulator.stripe;

import java.util.List;

/**
 * How the fake's account behaves, beside the weather.
 *
 * @param rate the requests that it takes a second, or 0 for any number
 * @param endpointRate the same for each endpoint
 * @param currencies those in which the account settles. A charge in any other is converted into the first
 * @param feeBps with {@code feeFixed}, the fee for a capture, in hundredths of a percent and in minor units
 * @param pendingMs how long a capture's money stays out of the available balance
 * @param checksBalance a transfer is refused unless the available balance covers it
 * @param lateRows the share of balance transactions that lists lack for up to {@code lateRowMs}
 * @param holdMs an intent that isn't captured within this time is canceled
 * @param lockTimeouts the share of requests that meet a lock of the provider's own
 * @param reserveBps this share of each capture is moved into a reserve, by a transaction of its own
 * @param forbidden calls that the key has no permission for, such as {@code GET transfers/*}
 */
record Terms(
        int rate,
        int endpointRate,
        List<String> currencies,
        int feeBps,
        int feeFixed,
        int disputeFee,
        long pendingMs,
        boolean checksBalance,
        double lateRows,
        long lateRowMs,
        long holdMs,
        double lockTimeouts,
        int reserveBps,
        List<String> forbidden) {
    /** A live account's limits and list prices. Its money is available at once, so that a demonstration can pay a seller. */
    static final Terms STANDARD =
            new Terms(100, 25, FakeStripe.CURRENCIES, 290, 30, 1500, 0, true, 0, 0, 604_800_000, 0, 0, List.of());

    Terms {
        if (currencies.isEmpty() || !currencies.stream().allMatch(each -> each.matches("[a-z]{3}"))) {
            throw new IllegalArgumentException("currencies must be a list of codes in lower case");
        }
        if (List.of(rate, endpointRate, feeBps, feeFixed, disputeFee, pendingMs, lateRowMs, holdMs, reserveBps).stream()
                .anyMatch(each -> each.longValue() < 0)) {
            throw new IllegalArgumentException("rates, fees and times can't be negative");
        }
        if (Math.min(lateRows, lockTimeouts) < 0 || Math.max(lateRows, lockTimeouts) > 1) {
            throw new IllegalArgumentException("late_rows and lock_timeouts must be from 0 to 1");
        }
    }
}
