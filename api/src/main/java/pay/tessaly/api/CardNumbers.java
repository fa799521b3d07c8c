package pay.tessaly.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Recognises a card number where a token belongs, as a form, a card reader or a person would write one. */
final class CardNumbers {
    private static final int MIN_DIGITS = 12;
    private static final int MAX_DIGITS = 19;

    /** UUIDs and hexadecimal ids have long runs of digits by chance, and one run in ten has a valid check digit. */
    private static final Pattern OPAQUE_ID = Pattern.compile("(?=.*[A-Za-z])[A-Za-z0-9_-]+");

    private static final Pattern WITH_EXPIRY = Pattern.compile("([0-9]{15,16})(0[1-9]|1[0-2])(20)?[0-9]{2}");

    /** The schemes' ranges begin with 22 to 27, or with 3 to 6. Unix times and dates don't. */
    private static final Pattern ISSUED = Pattern.compile("(2[2-7]|[3-6][0-9])[0-9]{11,17}");

    private CardNumbers() {}

    static boolean occursIn(String text) {
        return occursIn(text, CardNumbers::isCardNumber);
    }

    /** For a program's label. One timestamp or order number in ten has a valid check digit, so it must also begin as a card's does. */
    static boolean occursInLabel(String text) {
        return !text.isEmpty()
                && occursIn(
                        text,
                        digits -> isCardNumber(digits) && ISSUED.matcher(digits).matches());
    }

    private static boolean occursIn(String text, Predicate<CharSequence> isCard) {
        if (isPrefixedToken(text) || OPAQUE_ID.matcher(text).matches()) {
            return false;
        }
        return digitRuns(text).stream().anyMatch(groups -> startsWithCardNumber(groups, isCard));
    }

    /** Such as {@code tok_visa}. Nearly every checkout has one, so this allocates nothing. */
    private static boolean isPrefixedToken(String text) {
        for (int i = 1; i < text.length(); i++) {
            if (text.charAt(i) <= ' ' || text.charAt(i) > '~') {
                return false;
            }
        }
        return Character.isLetter(text.charAt(0));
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

    /** What follows the number, such as an expiry and a security code, doesn't matter. */
    private static boolean startsWithCardNumber(List<String> groups, Predicate<CharSequence> isCard) {
        StringBuilder digits = new StringBuilder();
        for (String group : groups) {
            var withExpiry = WITH_EXPIRY.matcher(digits.append(group));
            if (isCard.test(digits) || (withExpiry.matches() && isCard.test(withExpiry.group(1)))) {
                return true;
            }
        }
        return false;
    }

    /** The right length, and Luhn's check digit. */
    private static boolean isCardNumber(CharSequence digits) {
        int sum = 0;
        for (int i = 0; i < digits.length(); i++) {
            int value = (digits.charAt(digits.length() - 1 - i) - '0') << (i % 2);
            sum += value / 10 + value % 10;
        }
        return digits.length() >= MIN_DIGITS && digits.length() <= MAX_DIGITS && sum % 10 == 0;
    }
}
