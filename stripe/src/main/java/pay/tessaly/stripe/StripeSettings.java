package pay.tessaly.stripe;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the environment says of Stripe.
 *
 * @param currencies those in which the account settles, beside its default one
 */
public record StripeSettings(String key, String webhookSecret, Set<String> currencies) {
    public static final String KEY_VARIABLE = "STRIPE_SECRET_KEY";
    public static final String WEBHOOK_VARIABLE = "STRIPE_WEBHOOK_SECRET";
    public static final String CURRENCIES_VARIABLE = "STRIPE_CURRENCIES";
    public static final String API_VERSION = Api.VERSION;
    public static final String URL = "https://api.stripe.com";

    /**
     * Null if no key is set.
     *
     * @param environment gives a variable's value, or empty
     * @throws IllegalArgumentException naming the variable that is wrong, and never its value
     */
    public static @Nullable StripeSettings in(UnaryOperator<String> environment) {
        String key = environment.apply(KEY_VARIABLE).strip();
        if (key.isEmpty()) {
            return null;
        }
        if (!key.matches("[sr]k_(test|live)_\\w+")) {
            throw new IllegalArgumentException(
                    KEY_VARIABLE
                            + " must be a secret or restricted key, which starts with sk_test_, sk_live_, rk_test_ or rk_live_");
        }
        String currencies = environment.apply(CURRENCIES_VARIABLE).strip().toUpperCase(Locale.ROOT);
        if (!currencies.matches("([A-Z]{3}(, ?[A-Z]{3})*)?")) {
            throw new IllegalArgumentException(
                    CURRENCIES_VARIABLE + " must be codes with commas between, such as EUR,GBP");
        }
        return new StripeSettings(
                key,
                environment.apply(WEBHOOK_VARIABLE).strip(),
                currencies.isEmpty() ? Set.of() : Set.copyOf(List.of(currencies.split(", ?"))));
    }

    /** What the connector asks of Stripe's search after a restore. */
    public static List<String> queriesOfHolds(long beforeS) {
        return List.of(Holds.Source.CHALLENGED.before(beforeS), Holds.Source.HELD.before(beforeS));
    }

    public boolean isLive() {
        return key.startsWith("k_live_", 1);
    }

    public StripeConnector connector() {
        return new StripeConnector(webhookSecret, currencies);
    }

    @Override
    public String toString() {
        return "StripeSettings[secrets]";
    }
}
