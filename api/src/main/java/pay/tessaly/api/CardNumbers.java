package pay.tessaly.api;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import pay.tessaly.engine.shard.Ids;

/**
 * Recognises a card number that was pasted by mistake. One number in ten has a valid check digit, so a number that stands
 * alone counts only with the first digits and the length of a large scheme. Rarer cards share theirs with barcodes, parcel
 * numbers and long ids, and count only where something else says that they are cards.
 */
final class CardNumbers {
    private static final int MIN_DIGITS = 12;
    private static final int MIN_DIGITS_IN_GROUPS = 14;
    private static final int MAX_DIGITS = 19;
    private static final int DIGIT = 1;
    private static final int LETTER = 2;
    private static final int[] ASCII_SORTS =
            IntStream.range(0, 128).map(CardNumbers::sortOf).toArray();

    /** Mastercard's range from 23 to 27 is also that of numbers which begin with a date. */
    static final Pattern COMMON = Pattern.compile("3[47][0-9]{13}|(?=[0-9]{16}$)(?!2[3-7](0[1-9]|1[0-2])[0-3])"
            + "(4|5[1-5]|220[0-4]|22[2-9]|2[3-6]|27[0-2]|35[2-8]|6011|62|64[4-9]|65)[0-9]+");

    private static final Pattern ANY_SCHEME =
            Pattern.compile("(?=[0-9]{14})(2[2-7]|3[04-9]|[4-6]|8[12]|97)[0-9]+|(50|5[6-8]|6[37])[0-9]{10}");

    /** Its digits stand together, or in a card's groups that aren't a part of more, as in an IBAN, or of a date. Its expiry may follow at once. */
    private static final Pattern NUMBER = Pattern.compile("(?<![0-9])[0-9]{15,16}(?=(0[1-9]|1[0-2])/[0-9]{2})"
            + "|(?<![0-9])(?:[0-9]{12,19}"
            + "|(?<!(?<![0-9/])[0-9]{4}[ .-]|\\b[A-Z]{2}[0-9]{2} )"
            + "(?<groups>[0-9]{4}[ .-][0-9]{6}[ .-][0-9]{4,5}"
            + "|(?:[0-9]{4}[ .-]){3}(?!(?<= )20[0-9]{2}-[01][0-9]-)[0-9]{4}"
            + "|3[47][0-9]{2}(?:[ .-][0-9]{4}){2}[ .-][0-9]{3})"
            + "(?![ .-](?!0[1-9]|1[0-2])[0-9]{4})(?:[ .-][0-9]{3})?"
            + ")(?!(?!(?i:exp|cv[cv]))[0-9A-Za-z_])");

    /** Digits in any groups with one kind of mark between them, or too many for a number alone. Lists and ids look the same. */
    private static final Pattern LOOSE_DIGITS =
            Pattern.compile("(?<![0-9])(?:[0-9]{1,11}(?<mark>[ .,/-])[0-9]+(?:\\k<mark>[0-9]+){0,20}|[0-9]{19,})");

    private static final Pattern NUMBER_AND_EXPIRY =
            Pattern.compile("(3[47][0-9]{13}|[0-9]{16})(?:(?:0[1-9]|1[0-2])[0-9]{0,8})?");

    // These two match the end of what comes before a number.
    static final Pattern NAMES_A_CARD = Pattern.compile(
            "(?i)(?<![a-z0-9])(card|cc|pan|visa|mastercard|mc|amex|ax|diners|discover|jcb|maestro|unionpay)"
                    + "([ _-]?(number|num|no|nr))?[^\\p{L}0-9_]{0,4}$");
    private static final Pattern BEGINS_AN_ID_OR_FRACTION =
            Pattern.compile("([A-Za-z][\\w.-]{0,64}|(?<![0-9.])[0-9]{1,3}\\.|\\+)$");

    /** With how a URL or JSON writes what stands between two groups. */
    private static final Pattern SPACE =
            Pattern.compile("(\\p{Pd}?([\\s\\p{Z}\\p{Cf}]|%2\\p{XDigit}|%3[ABDabd]|\\\\[nrt]))++\\p{Pd}?");

    /** A whole run of digits in three or more groups with one kind of mark. */
    private static final Pattern RARER_GROUPS =
            Pattern.compile(alone("[0-9]{4}(?<mark>[,/])(?:[0-9]{6}\\k<mark>[0-9]{5}|[0-9]{4}(?:\\k<mark>[0-9]{4}){2})"
                    + "|[0-9](?:[ -][0-9]){14,15}|[0-9]{2}(?: [0-9]{2}){7}|[0-9]{3}(?: [0-9]{3}){4}(?: [0-9])?"
                    + "|[0-9]{4}(?: ?[0-9]{4}){3}"));

    private CardNumbers() {}

    /** The pattern, where it is no part of a word or of a longer number. */
    static String alone(String digits) {
        return "(?<![\\w.+-]|[0-9][ ,/])(?:" + digits + ")(?!\\w|[ .,/-][0-9]{3})";
    }

    /**
     * Release 0.5 found these only after a word such as "card".
     *
     * @param bare those that count in this place too
     */
    static boolean occursInRarerForm(String written, BareNumbers... bare) {
        if (!mayOccurIn(written)) {
            return false;
        }
        String text = StandardIds.mask(plain(written));
        return RARER_GROUPS.matcher(text).results().anyMatch(form -> isCard(form.group(), COMMON))
                || Arrays.stream(bare).anyMatch(each -> each.occurIn(text));
    }

    /**
     * For what people type. With {@code cc} before it, or its expiry after it, a card can have the very form of a short id. Programs
     * make so many of those that elsewhere the id must pass.
     */
    static boolean occursAsShortId(String written) {
        return mayOccurIn(written) && search(StandardIds.maskLong(plain(written)), false);
    }

    /** Only where a token belongs, since barcodes have 13 digits too. */
    static boolean isShortVisa(String token) {
        return token.length() == 13 && token.matches("4[0-9]{12}") && passesLuhn(token);
    }

    static boolean occursIn(String text) {
        return occursIn(text, false);
    }

    /** Where only a token belongs, a number of any scheme counts. */
    static boolean occursInToken(String text) {
        return occursIn(text, true);
    }

    private static boolean occursIn(String written, boolean isToken) {
        if (!mayOccurIn(written)) {
            return false;
        }
        String text = plain(written);
        return hasCheckDigit(text) && search(StandardIds.mask(text), isToken);
    }

    /** Whether any digits that {@link #search} could take for a number end in their check digit. It spares most UUIDs the patterns. */
    static boolean hasCheckDigit(String text) {
        for (int from = 0; from <= text.length() - MIN_DIGITS; from++) {
            if (isDigitAt(text, from) && !isDigitAt(text, from - 1) && hasCheckDigit(text, from)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasCheckDigit(String text, int from) {
        StringBuilder digits = new StringBuilder(MAX_DIGITS);
        for (int at = from;
                isDigitAt(text, at) && digits.length() < MAX_DIGITS;
                at += isDigitAt(text, at + 1) ? 1 : 2) {
            int count = digits.append(text.charAt(at)).length();
            // An expiry may follow 15 or 16 digits at once.
            boolean mayEnd = isDigitAt(text, at + 1)
                    ? count == 15 || count == 16
                    : count >= (at - from < count ? MIN_DIGITS : MIN_DIGITS_IN_GROUPS);
            if (mayEnd && passesLuhn(digits)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isDigitAt(String text, int at) {
        return at >= 0 && at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9';
    }

    /** @param text as {@link #plain} gives it */
    static boolean search(String text, boolean isToken) {
        for (Matcher number = NUMBER.matcher(text); number.find(); ) {
            String before = text.substring(0, number.start());
            // A magnetic stripe has the holder's name next.
            boolean isNamed = NAMES_A_CARD.matcher(before).find() || text.startsWith("^", number.end());
            boolean isSpaced = number.group().indexOf(' ') >= 0;
            if (isNamed || isSpaced || !BEGINS_AN_ID_OR_FRACTION.matcher(before).find()) {
                String groups = number.group("groups");
                Pattern issued = isNamed || isToken || groups != null ? ANY_SCHEME : COMMON;
                if (isCard(number.group(), issued) || (groups != null && isCard(groups, issued))) {
                    return true;
                }
            }
        }
        return LOOSE_DIGITS.matcher(text).results().anyMatch(run -> {
            Matcher digits = NUMBER_AND_EXPIRY.matcher(run.group().replaceAll("[^0-9]", ""));
            return digits.matches()
                    && isCard(digits.group(1), COMMON)
                    && ((isToken && run.start() == 0)
                            || NAMES_A_CARD
                                    .matcher(text.substring(0, run.start()))
                                    .find());
        });
    }

    /** A quick test that nearly every checkout's ids and texts fail, which spares them the patterns. */
    static boolean mayOccurIn(String text) {
        return text.length() >= MIN_DIGITS && !StandardIds.isUuid(text) && hasEnoughDigits(text);
    }

    /** An escape's letters part no digits. */
    private static boolean hasEnoughDigits(String text) {
        int digits = 0;
        int escapeEnd = 0;
        for (int i = 0; i < text.length() && digits < MIN_DIGITS; i++) {
            char next = text.charAt(i);
            int sort = next < ASCII_SORTS.length ? ASCII_SORTS[next] : sortOf(text.codePointAt(i));
            escapeEnd = next == '%' || next == '\\' ? i + "%2C".length() : escapeEnd;
            // A mask, since no processor can foresee whether a UUID's next character is a letter.
            int kept = i >= escapeEnd ? sort / LETTER - 1 : -1;
            digits = (digits + (sort & DIGIT)) & kept;
        }
        return digits >= MIN_DIGITS;
    }

    private static int sortOf(int point) {
        return Character.isDigit(point) ? DIGIT : Character.isLetter(point) ? LETTER : 0;
    }

    /** With the digits of any script in ASCII, and one kind of space and of dash. */
    private static String plain(String text) {
        if (Ids.isValid(text)) {
            return text;
        }
        StringBuilder plain = new StringBuilder();
        SPACE.matcher(text).replaceAll(" ").codePoints().forEach(point -> {
            if (Character.isDigit(point)) {
                plain.append(Character.digit(point, 10));
            } else {
                plain.appendCodePoint(Character.getType(point) == Character.DASH_PUNCTUATION ? '-' : point);
            }
        });
        return plain.toString();
    }

    static boolean isCard(String number, Pattern issued) {
        String digits = number.replaceAll("[^0-9]", "");
        return passesLuhn(digits) && issued.matcher(digits).matches();
    }

    private static boolean passesLuhn(CharSequence digits) {
        int luhnSum = 0;
        for (int i = 0; i < digits.length(); i++) {
            int value = (digits.charAt(digits.length() - 1 - i) - '0') << (i % 2);
            luhnSum += value / 10 + value % 10;
        }
        return luhnSum % 10 == 0;
    }
}
