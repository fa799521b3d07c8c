package pay.tessaly.gatewaysimulator.stripe;

import java.util.List;
import java.util.Locale;

/** The book counts in the minor units of ISO 4217. Stripe gives ISK and UGX two more digits, and MGA two fewer. */
final class Units {
    private Units() {}

    static long toBook(long amount, String currency) {
        return switch (currency) {
            case "isk", "ugx" -> {
                if (amount % 100 != 0) {
                    throw ApiError.invalid("", "An amount in " + currency + " must end in 00.")
                            .with("param", "amount");
                }
                yield amount / 100;
            }
            case "mga" -> amount * 100;
            default -> amount;
        };
    }

    /** Card networks take only two of a dinar's or a rial's three decimals. */
    static void requireChargeable(long amount, String currency) {
        if (List.of("bhd", "jod", "kwd", "omr", "tnd").contains(currency) && amount % 10 != 0) {
            throw ApiError.invalid("", "An amount in " + currency + " must end in 0.")
                    .with("param", "amount");
        }
        toBook(amount, currency);
    }

    /** It is right for the currencies in which the account settles at first. */
    static long leastCharge(String currency) {
        return currency.equals("gbp") ? 30 : 50;
    }

    static long fromBook(long amount, String currency) {
        return switch (currency.toLowerCase(Locale.ROOT)) {
            case "isk", "ugx" -> amount * 100;
            case "mga" -> amount / 100;
            default -> amount;
        };
    }
}
