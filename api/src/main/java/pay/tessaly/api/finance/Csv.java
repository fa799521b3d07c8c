package pay.tessaly.api.finance;

import static java.nio.charset.StandardCharsets.UTF_8;

import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/** What the answers in CSV share. */
final class Csv {
    private static final String TYPE = "text/csv; charset=utf-8";

    private Csv() {}

    /** @param next the cursor of the next page, or empty after the last */
    static Response page(CharSequence rows, String next) {
        return new Response(
                200,
                next.isEmpty()
                        ? Headers.of("content-type", TYPE)
                        : Headers.of("content-type", TYPE, "next-cursor", next),
                rows.toString().getBytes(UTF_8));
    }

    /** A spreadsheet would run text such as {@code =A1} and turn {@code 007} into 7, unless an apostrophe leads. */
    static String text(String value) {
        if (value.isEmpty()) {
            return value;
        }
        return (Character.isLetter(value.codePointAt(0)) ? "\"" : "\"'") + value.replace("\"", "\"\"") + '"';
    }
}
