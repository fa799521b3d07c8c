package pay.tessaly.api.finance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Target;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.journal.Currencies;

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

    /** Whether the request wants {@code 12.50} for 1250 cents. */
    static boolean wantsMajorUnits(Target target, boolean isCsv) {
        boolean major = Ledgers.isSecond(target, "amounts", "minor", "major");
        if (major && !isCsv) {
            throw Problem.invalid("amounts", "may be major only with format=csv");
        }
        return major;
    }

    static int decimals(String currency, boolean majorUnits) {
        return majorUnits ? Currencies.MINOR_DIGITS.getOrDefault(currency, 0) : 0;
    }

    static String amount(BigInteger minorUnits, int decimals) {
        return new BigDecimal(minorUnits, decimals).toPlainString();
    }

    static String amount(long minorUnits, int decimals) {
        return BigDecimal.valueOf(minorUnits, decimals).toPlainString();
    }

    /** A spreadsheet would run text such as {@code =A1} and turn {@code 007} into 7, unless an apostrophe leads. */
    static String text(String value) {
        if (value.isEmpty()) {
            return value;
        }
        return (Character.isLetter(value.codePointAt(0)) ? "\"" : "\"'") + value.replace("\"", "\"\"") + '"';
    }
}
