package pay.tessaly.money.journal;

import java.util.Currency;
import java.util.HashMap;
import java.util.Map;

/** The codes of ISO 4217, withdrawn ones too. */
public final class Currencies {
    /** How many decimals each one's minor unit is. */
    public static final Map<String, Integer> MINOR_DIGITS = minorDigits();

    private Currencies() {}

    private static Map<String, Integer> minorDigits() {
        // The JDK's list lacks Uruguay's wage unit.
        Map<String, Integer> digits = new HashMap<>(Map.of("UYW", 4));
        for (Currency currency : Currency.getAvailableCurrencies()) {
            digits.put(currency.getCurrencyCode(), Math.max(0, currency.getDefaultFractionDigits()));
        }
        return Map.copyOf(digits);
    }
}
