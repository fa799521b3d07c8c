package pay.tessaly.cli.settlement;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.money.journal.Currencies;

/** How a file writes its amounts. {@code 120.00} may be 120 dollars or 120 cents, so without being told, it is refused. */
public enum Amounts {
    UNSTATED,
    MINOR,
    MAJOR;

    private static final Pattern PLAIN = Pattern.compile("(?<whole>[0-9]{1,15})(?:[.,](?<fraction>[0-9]{1,4}))?");

    /** Three digits after a point or comma are a thousand, unless the currency has three decimals. */
    private static final Pattern GROUPED = Pattern.compile(
            "(?<whole>[1-9][0-9]{0,2}([., '’])(?:[0-9]{2,3}\\2){0,3}[0-9]{3})(?:(?!\\2)[.,](?<fraction>[0-9]{1,4}))?");

    private static final Pattern SYMBOL = Pattern.compile("^\\p{Sc} ?| ?\\p{Sc}$");
    private static final Pattern SEPARATOR = Pattern.compile("[^0-9]");
    private static final int DIGITS_IN_GROUP = 3;
    /**
     * @param written has no sign
     * @throws IllegalArgumentException with what the amount must be
     */
    long toMinorUnits(String written, String currency) {
        String text = this == MAJOR ? SYMBOL.matcher(written).replaceAll("") : written;
        int decimals = Currencies.MINOR_DIGITS.getOrDefault(currency, 2);
        Matcher number = PLAIN.matcher(text);
        Matcher grouped = GROUPED.matcher(text);
        boolean isPlain = number.matches();
        if (grouped.matches() && !(isPlain && decimals == DIGITS_IN_GROUP && this != MINOR)) {
            number = grouped;
        } else if (!isPlain) {
            throw new IllegalArgumentException(
                    this == MAJOR ? "a number such as 25.99" : "a whole number of minor units, such as 2599 for 25.99");
        }
        String fraction = number.group("fraction");
        if (fraction != null && decimals > 0 && this == UNSTATED) {
            throw new IllegalArgumentException(
                    "a whole number of minor units; add --amounts major if 25.00 means 2500 of them, or --amounts minor if it means 25");
        }
        try {
            return new BigDecimal(SEPARATOR.matcher(number.group("whole")).replaceAll("")
                            + (fraction == null ? "" : '.' + fraction))
                    .movePointRight(this == MAJOR ? decimals : 0)
                    .longValueExact();
        } catch (ArithmeticException _) {
            throw new IllegalArgumentException("a whole number of " + currency + "'s minor units");
        }
    }
}
