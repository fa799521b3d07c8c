package pay.tessaly.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognises a card number anywhere in a text, as a form, a card reader or a person would write one. One number in ten
 * has a valid check digit, so it must also stand alone or be grouped as a card's is, and have a scheme's first digits and length.
 */
final class CardNumbers {
    private static final int MIN_DIGITS = 12;
    private static final int MAX_DIGITS = 19;
    private static final int USUAL_DIGITS = 16;
    private static final int AMEX_DIGITS = 15;
    private static final int GROUP_DIGITS = 4;
    private static final int AMEX_FIRST_GROUPS_DIGITS = 10;
    private static final int IBAN_MODULUS = 97;

    /** A number, an expiry with a four-digit year, and a security code. */
    private static final int MAX_RUN_DIGITS = 26;

    private static final String DAY_MONTH = "(0[1-9]|[12][0-9]|3[01])(0[1-9]|1[0-2])";

    /** What has long runs of digits for reasons of its own. */
    private static final Pattern HARMLESS = Pattern.compile("(?<![A-Za-z0-9])("
            + String.join(
                    "|",
                    "[A-Za-z][A-Za-z0-9]*_[A-Za-z0-9_-]+",
                    "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}",
                    "(?=[0-9]*[A-Fa-f])([0-9a-f]{16}|\\p{XDigit}{24,})",
                    "(?<= )(19[0-9]|20[0-3])[0-9]-[01][0-9]-[0-3][0-9](T[0-9:.]+Z?)?",
                    // Otherwise a year after three groups of four is a card's last group, and its expiry follows.
                    "(?<![0-9]{4}.[0-9]{4}.[0-9]{4}.)(19|20)[0-9]{2}[-/.][0-9]{1,2}[-/.][0-9]{1,2}(T[0-9:.]+Z?)?",
                    // After any other digit than a lone 0, the point may as well end an item's number or an amount.
                    "(?<![0-9]\\.)0\\.[0-9]{10,}",
                    "(?<![0-9]\\.)[0-9]{1,3}\\.[0-9]{5,12}",
                    "(?<=/)(?<!\\b[0-9]{2}/[0-9]{2}/)[0-9]{12,14}",
                    // An IBAN, and a parcel's number at the US Postal Service.
                    "(?<iban>[A-Z]{2}[0-9]{2}( ?[A-Z0-9]{4}){3,7}( ?[A-Z0-9]{1,3})?)",
                    "9[2-5][0-9]{2}( [0-9]{4}){4,5} [0-9]{2}",
                    "[0-9]{1,2}(?<mark>[-/.])[0-9]{1,2}\\k<mark>(19|20)?[0-9]{2}(?!\\k<mark>[0-9])",
                    "([01]?[0-9]|2[0-3]):[0-5][0-9](:[0-5][0-9]([.,][0-9]{1,9})?)?Z?",
                    DAY_MONTH + "(19|20)[0-9]{2}([0-9]{6})?",
                    "\\+[0-9]{1,15}")
            + ")(?![A-Za-z0-9])");

    /** A position with decimal commas, if no digits beside it can make a part of it a card's group. */
    private static final Pattern POSITION = Pattern.compile("(?<!\\p{Nd}[^\\p{L}\\p{Nd}]{0,20})"
            + "[0-8]?[0-9],[0-9]{5,8}[^\\p{L}\\p{Nd}]{1,6}1?[0-9]{1,2},[0-9]{5,8}(?!\\P{L}*\\p{Nd})");

    /** How a URL or JSON writes what stands between two groups. */
    private static final Pattern ESCAPED = Pattern.compile("%2\\p{XDigit}|%3[ABDabd]|\\\\[nrt]");

    private static final Pattern ISSUED = Pattern.compile(String.join(
            "|",
            "4[0-9]{12}",
            "3[0689][0-9]{12}",
            "3[47][0-9]{13}",
            "(50|5[6-8]|6[37])[0-9]{11,13}",
            "(2[2-7]|8[12]|97)[0-9]{14}",
            "(220|3[015689][0-9]|[4-6][0-9]{2})[0-9]{13,16}"));

    private static final String EXPIRY = "(?:0[1-9]|1[0-2])(?:20)?[0-9]{2}";

    /** A number with its expiry or its security code, and nothing between them. */
    private static final List<Pattern> RUN_TOGETHER = List.of(
            Pattern.compile("([0-9]{16})(?:" + EXPIRY + ")?(?:[0-9]{3})?"),
            Pattern.compile("([0-9]{15})(?:" + EXPIRY + ")?(?:[0-9]{4})?"),
            Pattern.compile(EXPIRY + "([0-9]{16})"));

    private CardNumbers() {}

    static boolean occursIn(String text) {
        return occursIn(
                text, digits -> hasCheckDigit(digits) && ISSUED.matcher(digits).matches());
    }

    /** Where only a token belongs, a number of any scheme counts. */
    static boolean occursInToken(String text) {
        return occursIn(text, CardNumbers::hasCheckDigit);
    }

    private static boolean occursIn(String text, Predicate<String> isCard) {
        if (!hasEnoughDigits(text)) {
            return false;
        }
        String rest = HARMLESS.matcher(ESCAPED.matcher(text).replaceAll(" ")).replaceAll(CardNumbers::masked);
        for (List<String> groups : digitRuns(POSITION.matcher(rest).replaceAll("x"))) {
            String whole = String.join("", groups);
            if ((whole.length() == AMEX_DIGITS || whole.length() == USUAL_DIGITS) && isCard.test(whole)) {
                return true;
            }
            for (int first = 0; first < groups.size(); first++) {
                if (startsWithCardNumber(groups.subList(first, groups.size()), isCard)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A scheme's two capitals and a card's number have the shape of a short IBAN, and seldom its check digits. */
    private static String masked(MatchResult harmless) {
        String iban = harmless.group("iban");
        if (iban == null) {
            return "x";
        }
        String plain = iban.replace(" ", "");
        int rest = 0;
        for (char each : (plain.substring(GROUP_DIGITS) + plain.substring(0, GROUP_DIGITS)).toCharArray()) {
            rest = (rest * (Character.isDigit(each) ? 10 : 100) + Character.digit(each, Character.MAX_RADIX))
                    % IBAN_MODULUS;
        }
        return rest == 1 || plain.length() > 2 + MAX_DIGITS ? "x" : iban;
    }

    /** Nearly every checkout's texts end here, so this allocates nothing. */
    private static boolean hasEnoughDigits(String text) {
        int digits = 0;
        for (int i = 0; i < text.length(); i++) {
            digits += Character.isDigit(text.codePointAt(i)) ? 1 : 0;
        }
        return digits >= MIN_DIGITS;
    }

    /** The groups of digits between one letter and the next. Anything else, visible or not, only separates groups. */
    private static List<List<String>> digitRuns(String text) {
        StringBuilder plain = new StringBuilder();
        text.codePoints().forEach(point -> {
            if (Character.isDigit(point)) {
                plain.append(Character.digit(point, 10));
            } else {
                plain.append(Character.isLetter(point) ? '|' : ' ');
            }
        });
        List<List<String>> runs = new ArrayList<>();
        for (String run : plain.toString().split("\\|+", -1)) {
            runs.add(List.of(run.strip().split(" +", -1)));
        }
        return runs;
    }

    /** A number stands in groups of four digits or a multiple, but for its last, or as 4, 6 and the rest. Or it is spelled out in ones or twos. */
    private static boolean startsWithCardNumber(List<String> groups, Predicate<String> isCard) {
        int firstSize = groups.getFirst().length();
        boolean isSpelledOut = firstSize <= 2;
        StringBuilder digits = new StringBuilder();
        for (String group : groups) {
            if (digits.append(group).length() > MAX_RUN_DIGITS || (isSpelledOut && group.length() > firstSize)) {
                return false;
            }
            if (isCard.test(digits.toString()) || isRunTogether(digits.toString(), isCard)) {
                return true;
            }
            boolean endsGroup = digits.length() % GROUP_DIGITS == 0
                    || digits.length() > USUAL_DIGITS
                    || (firstSize == GROUP_DIGITS
                            && digits.length() == AMEX_FIRST_GROUPS_DIGITS
                            && group.length() > GROUP_DIGITS);
            if (!isSpelledOut && !endsGroup) {
                return false;
            }
        }
        return false;
    }

    private static boolean isRunTogether(String digits, Predicate<String> isCard) {
        return RUN_TOGETHER.stream()
                .map(form -> form.matcher(digits))
                .filter(Matcher::matches)
                .anyMatch(found -> isCard.test(found.group(1)));
    }

    /** The right length, and Luhn's check digit. */
    private static boolean hasCheckDigit(String digits) {
        int sum = 0;
        for (int i = 0; i < digits.length(); i++) {
            int value = (digits.charAt(digits.length() - 1 - i) - '0') << (i % 2);
            sum += value / 10 + value % 10;
        }
        return digits.length() >= MIN_DIGITS && digits.length() <= MAX_DIGITS && sum % 10 == 0;
    }
}
