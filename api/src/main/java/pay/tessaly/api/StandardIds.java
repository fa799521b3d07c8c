package pay.tessaly.api;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Ids that programs generate in a standard form. By chance, a few have digits that pass for a card's, even after the letters
 * {@code cc}. Such an order would be refused on every attempt, so {@link CardNumbers} doesn't look inside them.
 */
final class StandardIds {
    private static final String UUID = "(?<![0-9])\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}(?![0-9])";

    private static final String UUID_FORM = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";

    /** A UUID without dashes, a trace id or a hash. */
    private static final String LONG_HEXADECIMAL = "\\p{XDigit}{32,}";

    /** Or an ObjectId. */
    private static final String HEXADECIMAL = "\\p{XDigit}{24}|" + LONG_HEXADECIMAL;

    /** A span's id, or any other of 64 bits. With no letter it has a card's own form, and a caret follows one on a magnetic stripe. */
    private static final String SHORT_HEXADECIMAL = "(?![0-9]{16})\\p{XDigit}{16}(?!\\^)";

    /** Also the end of a TypeID. */
    private static final String ULID = "[0-7][0-9A-HJKMNP-TV-Za-hjkmnp-tv-z]{25}";

    private static final Pattern ANY = Pattern.compile(
            "%s|(?<!\\p{Alnum})(?:%s|%s|%s)(?!\\p{Alnum})".formatted(UUID, HEXADECIMAL, SHORT_HEXADECIMAL, ULID));

    private static final Pattern LONG =
            Pattern.compile("%s|(?<!\\p{Alnum})%s(?!\\p{Alnum})".formatted(UUID, LONG_HEXADECIMAL));

    private StandardIds() {}

    /** Whether the whole text is one, so that {@link #mask} would leave no digit. One in four has as many in a row as a card. */
    static boolean isUuid(String text) {
        if (text.length() != UUID_FORM.length()) {
            return false;
        }
        boolean fits = true;
        for (int at = 0; at < UUID_FORM.length(); at++) {
            fits &= UUID_FORM.charAt(at) == '-' ? text.charAt(at) == '-' : HexFormat.isHexDigit(text.charAt(at));
        }
        return fits;
    }

    /** The text with a plain word in place of each such id. */
    static String mask(String text) {
        return ANY.matcher(text).replaceAll("id");
    }

    /** The same for only those that are longer than a card with all its details. */
    static String maskLong(String text) {
        return LONG.matcher(text).replaceAll("id");
    }
}
