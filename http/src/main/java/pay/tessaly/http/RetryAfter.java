package pay.tessaly.http;

import io.netty.handler.codec.DateFormatter;
import java.math.BigInteger;
import java.util.Date;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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
        long nowMs = timeMs(headers.get("date"), wallMs);
        return Math.max(0, timeMs(value, nowMs) - nowMs);
    }

    @SuppressWarnings("JavaUtilDate")
    private static long timeMs(@Nullable String text, long otherwiseMs) {
        Date date = text == null ? null : DateFormatter.parseHttpDate(text);
        return date == null ? otherwiseMs : date.getTime();
    }
}
