package pay.tessaly.cli.settlement;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.money.journal.Currencies;

/** How a file writes its amounts. {@code 120.00} may be 120 dollars or 120 cents, so without being told, it is refused. */
public enum Amounts {
    UNSTATED,
    MINOR,
    MAJOR;

    private static final Pattern PLAIN = Pattern.compile("(?<whole>[0-9]{1,18})(?:[.,](?<fraction>[0-9]{1,4}))?");

    private static final Pattern GROUPED = Pattern.compile(
            "(?<whole>[1-9][0-9]{0,2}([., '’])(?:[0-9]{2,3}\\2){0,4}[0-9]{3})(?:(?!\\2)[.,](?<fraction>[0-9]{1,4}))?");

    private static final Pattern SYMBOL = Pattern.compile("^\\p{Sc} ?| ?\\p{Sc}$");
    private static final Pattern SEPARATOR = Pattern.compile("[^0-9]");
    private static final int DIGITS_IN_GROUP = 3;

    /**
     * Whether an amount shows that its file has a point before decimals, or a comma. {@code 25.990} shows neither.
     */
    Optional<Character> decimalMarkShownBy(String written, String currency) {
        String text = withoutSymbol(written);
        int at = Math.max(text.lastIndexOf('.'), text.lastIndexOf(','));
        Matcher grouped = GROUPED.matcher(text);
        boolean isPlain = PLAIN.matcher(text).matches();
        if (at < 0 || !(isPlain || grouped.matches()) || isAmbiguous(text, currency)) {
            return Optional.empty();
        }
        boolean isGroupMark =
                grouped.matches() && grouped.group("fraction") == null && !(isPlain && hasThree(currency));
        return Optional.of(isGroupMark == (text.charAt(at) == '.') ? ',' : '.');
    }

    /**
     * For a file in which none is shown. {@code 1,234} is too fine to be decimals, so it most likely has thousands. But so is
     * the dollar amount {@code 25.995}, which is as likely a fee that wasn't rounded. In a currency with three decimals it most likely has those.
     */
    Optional<Character> decimalMarkSuggestedBy(String written, String currency) {
        String text = withoutSymbol(written);
        int decimals = this == MAJOR ? decimalsOf(currency) : 0;
        if (isAmbiguous(text, currency) && hasThree(currency)) {
            return Optional.of(text.contains(",") ? ',' : '.');
        }
        if (!isAmbiguous(text, currency) || text.endsWith("0".repeat(DIGITS_IN_GROUP - decimals))) {
            return Optional.empty();
        }
        return text.contains(",") ? Optional.of('.') : decimals == 0 ? Optional.of(',') : Optional.empty();
    }

    private String withoutSymbol(String written) {
        return this == MAJOR ? SYMBOL.matcher(written).replaceAll("") : written;
    }

    private static int decimalsOf(String currency) {
        return Currencies.MINOR_DIGITS.getOrDefault(currency, 2);
    }

    private boolean hasThree(String currency) {
        return decimalsOf(currency) >= DIGITS_IN_GROUP && this != MINOR;
    }

    /** Three digits after one mark may be thousands or decimals. */
    private boolean isAmbiguous(String text, String currency) {
        return PLAIN.matcher(text).matches()
                && GROUPED.matcher(text).matches()
                && (this == MAJOR || !hasThree(currency));
    }

    /**
     * @param written has no sign
     * @param decimalMark the one that the file's other amounts show, if they agree
     * @throws IllegalArgumentException with what the amount must be
     */
    long toMinorUnits(String written, String currency, Supplier<Optional<Character>> decimalMark) {
        String text = withoutSymbol(written);
        int decimals = decimalsOf(currency);
        Matcher number = PLAIN.matcher(text);
        Matcher grouped = GROUPED.matcher(text);
        boolean isPlain = number.matches();
        boolean hasDecimals = isPlain && hasThree(currency);
        if (isAmbiguous(text, currency)) {
            Optional<Character> mark = decimalMark.get();
            if (mark.isEmpty() && this == MAJOR) {
                throw new IllegalArgumentException(
                        "clear about whether its last three digits are thousands or decimals; save it without separators, or with "
                                + decimals + " decimals");
            }
            hasDecimals = mark.isPresent() && text.indexOf(mark.get()) >= 0;
        }
        if (grouped.matches() && !hasDecimals) {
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
