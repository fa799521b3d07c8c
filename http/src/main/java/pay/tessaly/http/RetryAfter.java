package pay.tessaly.http;

import java.math.BigInteger;
import java.util.regex.Pattern;

/** Reads a {@code Retry-After} in either of its forms: seconds, or a date. */
public final class RetryAfter {
    private static final Pattern SECONDS = Pattern.compile("[0-9]{1,30}");
    private static final BigInteger SECONDS_MAX = BigInteger.valueOf(Integer.MAX_VALUE);

    private RetryAfter() {}

    /** Gives 0 if no wait is asked for. A date counts from the answer's own {@code Date}, since clocks differ. */
    public static long ms(Headers headers, long wallMs) {
        String value = headers.get("retry-after");
        if (value != null && SECONDS.matcher(value).matches()) {
            return new BigInteger(value).min(SECONDS_MAX).longValue() * 1000;
        }
        long nowMs = HttpDates.parse(headers.get("date"), wallMs);
        return Math.max(0, HttpDates.parse(value, nowMs) - nowMs);
    }
}
