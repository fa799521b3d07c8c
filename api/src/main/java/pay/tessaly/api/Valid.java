package pay.tessaly.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.money.journal.Currencies;

/** The rules for ids, currencies and payment methods, wherever in a request they stand. */
public final class Valid {

    private static final int MAX_TOKEN_CHARS = 255;
    private static final int MAX_REASON_CHARS = 500;

    /** ISO 4217 lists these as current, though none is a country's first currency. */
    private static final List<String> SECOND_CURRENCIES =
            List.of("BOV", "CHE", "CHW", "CLF", "COU", "MXV", "SVC", "USN", "UYI", "UYW", "VED", "VES");

    private static final Set<String> IN_USE = Stream.concat(
                    SECOND_CURRENCIES.stream(),
                    Arrays.stream(Locale.getISOCountries())
                            .map(country -> Currency.getInstance(Locale.of("", country)))
                            .filter(Objects::nonNull)
                            .map(Currency::getCurrencyCode))
            .collect(Collectors.toUnmodifiableSet());

    private Valid() {}

    public static String id(String field, String text) {
        if (!Ids.isValid(text)) {
            throw Problem.invalid(field, Ids.RULE);
        }
        return text;
    }

    public static String currency(String field, @Nullable String text) {
        String code = text == null || !isAscii(text) ? "" : text.toUpperCase(Locale.ROOT);
        if (!Currencies.MINOR_DIGITS.containsKey(code)) {
            throw Problem.invalid(field, "must be an ISO 4217 code, such as USD");
        }
        return code;
    }

    /** For a new sale. Balances in a currency that has been withdrawn can still be read and paid out. */
    public static void requireInUse(String field, String code) {
        if (!IN_USE.contains(code)) {
            throw Problem.invalid(
                    field, "must be a currency that is in use, and not a withdrawn one, a metal or a test code");
        }
    }

    /** Other letters may turn into ASCII ones in upper case, as a sharp s does. */
    private static boolean isAscii(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) > Byte.MAX_VALUE) {
                return false;
            }
        }
        return true;
    }

    /** It may be empty. */
    public static String text(String field, String text, int maxChars) {
        if (text.codePointCount(0, text.length()) > maxChars) {
            throw Problem.invalid(field, "must be at most " + maxChars + " characters");
        }
        if (!isUnicode(text)) {
            throw Problem.invalid(field, "has half of a surrogate pair, as when a text is cut within an emoji");
        }
        return text;
    }

    /** Why the finance team did something. */
    public static String reason(String field, String text) {
        if (text.isBlank()) {
            throw Problem.invalid(field, "must give the reason, and not be blank");
        }
        return text(field, text, MAX_REASON_CHARS);
    }

    private static boolean isUnicode(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) {
                return text.equals(new String(text.getBytes(UTF_8), UTF_8));
            }
        }
        return true;
    }

    public static String paymentMethod(String field, String text) {
        if (text.isEmpty()) {
            throw Problem.invalid(field, "must not be empty");
        }
        return text(field, text, MAX_TOKEN_CHARS);
    }
}
