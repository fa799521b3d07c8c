package pay.tessaly.http;

import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/** Times as HTTP writes them, to the second. */
@SuppressWarnings("JavaUtilDate")
public final class HttpDates {
    private HttpDates() {}

    public static String format(long epochMs) {
        return DateFormatter.format(new Date(epochMs));
    }

    /** @param otherwiseMs the result if the text is missing, or is no date */
    public static long parse(@Nullable String text, long otherwiseMs) {
        Date date = text == null ? null : DateFormatter.parseHttpDate(text);
        return date == null ? otherwiseMs : date.getTime();
    }
}
