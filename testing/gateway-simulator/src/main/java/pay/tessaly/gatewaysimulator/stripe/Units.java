package pay.tessaly.gatewaysimulator.stripe;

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

    static long fromBook(long amount, String currency) {
        return switch (currency.toLowerCase(Locale.ROOT)) {
            case "isk", "ugx" -> amount * 100;
            case "mga" -> amount / 100;
            default -> amount;
        };
    }
}
