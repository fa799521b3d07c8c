package pay.tessaly.money.journal;

import java.util.Currency;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Text;

/** The codes of ISO 4217, withdrawn ones too. */
public final class Currencies {
    /** How many decimals each one's minor unit is. */
    public static final Map<String, Integer> MINOR_DIGITS = minorDigits();

    private static final int LETTERS = 3;
    private static final int ALPHABET = 26;

    /** By their letters, as a number. */
    private static final @Nullable String[] CODES = new String[ALPHABET * ALPHABET * ALPHABET];

    static {
        MINOR_DIGITS.keySet().forEach(code -> CODES[numberOf(Text.of(code))] = code);
    }

    private Currencies() {}

    /** The text as a string, which is no new one if it is a code. */
    public static String code(Text text) {
        int number = numberOf(text);
        String known = number < 0 ? null : CODES[number];
        return known != null ? known : text.toString();
    }

    /** It is negative unless the text is three capitals. */
    private static int numberOf(Text text) {
        int number = text.length() == LETTERS ? 0 : -1;
        for (int i = 0; number >= 0 && i < LETTERS; i++) {
            int letter = text.bytes()[text.from() + i] - 'A';
            number = letter >= 0 && letter < ALPHABET ? number * ALPHABET + letter : -1;
        }
        return number;
    }

    private static Map<String, Integer> minorDigits() {
        // The JDK's list lacks Uruguay's wage unit.
        Map<String, Integer> digits = new HashMap<>(Map.of("UYW", 4));
        for (Currency currency : Currency.getAvailableCurrencies()) {
            digits.put(currency.getCurrencyCode(), Math.max(0, currency.getDefaultFractionDigits()));
        }
        return Map.copyOf(digits);
    }
}
