package pay.tessaly.stripe;

import java.util.Locale;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Stripe writes ISK and UGX with two decimals, which ISO 4217 doesn't give them, and MGA with none, where that gives it two. */
final class Amounts {
    private static final Set<String> OF_THREE_DECIMALS = Set.of("BHD", "JOD", "KWD", "OMR", "TND");

    private Amounts() {}

    /** Whether Stripe can express it. */
    static boolean fits(long amount, String currency) {
        return !currency.equals("MGA") || amount % 100 == 0;
    }

    /** Whether a card can also be charged or refunded it. The networks take only two of a dinar's or a rial's three decimals. */
    static boolean fitsCard(long amount, String currency) {
        return fits(amount, currency) && (!OF_THREE_DECIMALS.contains(currency) || amount % 10 == 0);
    }

    /** By Stripe's page on currencies, for an account that settles in this one. */
    static long leastCharge(String currency) {
        return switch (currency) {
            case "GBP" -> 30;
            case "AED", "MYR", "PLN", "RON" -> 200;
            case "DKK" -> 250;
            case "NOK", "SEK" -> 300;
            case "HKD" -> 400;
            case "MXN", "THB" -> 1000;
            case "CZK" -> 1500;
            case "HUF" -> 17_500;
            default -> 50;
        };
    }

    static long toStripe(long amount, String currency) {
        return switch (currency) {
            case "ISK", "UGX" -> Math.multiplyExact(amount, 100);
            case "MGA" -> amount / 100;
            default -> amount;
        };
    }

    static String currencyOf(JsonNode object) {
        return object.path("currency").asString("").toUpperCase(Locale.ROOT);
    }

    /** One of the object's amounts. A fee may have a fraction of a krona or a shilling, which is rounded. */
    static long in(JsonNode object, String field) {
        return fromStripe(object.path(field).asLong(0), currencyOf(object));
    }

    static long fromStripe(long amount, String currency) {
        return switch (currency) {
            case "ISK", "UGX" -> Math.round(amount / 100.0);
            case "MGA" -> amount * 100;
            default -> amount;
        };
    }
}
