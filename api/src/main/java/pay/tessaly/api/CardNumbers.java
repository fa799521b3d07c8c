package pay.tessaly.api;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Recognises a card number where a token belongs, as a form, a card reader or a person would write one. */
final class CardNumbers {
    private static final int MIN_DIGITS = 12;
    private static final int MAX_DIGITS = 19;

    /** UUIDs and hexadecimal ids have long runs of digits by chance, and one run in ten has a valid check digit. */
    private static final Pattern OPAQUE_ID = Pattern.compile("(?=.*[A-Za-z])[A-Za-z0-9_-]+");

    private static final Pattern WITH_EXPIRY = Pattern.compile("([0-9]{15,16})(0[1-9]|1[0-2])(20)?[0-9]{2}");

    private CardNumbers() {}

    static boolean occursIn(String text) {
        if (isPrefixedToken(text) || OPAQUE_ID.matcher(text).matches()) {
            return false;
        }
        return digitRuns(text).stream().anyMatch(CardNumbers::startsWithCardNumber);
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
    private static boolean startsWithCardNumber(List<String> groups) {
        StringBuilder digits = new StringBuilder();
        for (String group : groups) {
            var withExpiry = WITH_EXPIRY.matcher(digits.append(group));
            if (isCardNumber(digits) || (withExpiry.matches() && isCardNumber(withExpiry.group(1)))) {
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
