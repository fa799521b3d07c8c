package pay.tessaly.stripe;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What the environment says of Stripe. */
public record StripeSettings(String key, String webhookSecret) {
    public static final String KEY_VARIABLE = "STRIPE_SECRET_KEY";
    public static final String WEBHOOK_VARIABLE = "STRIPE_WEBHOOK_SECRET";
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
        if (key.matches("[sr]k_live_.*")) {
            throw new IllegalArgumentException(
                    KEY_VARIABLE
                            + " is a live key, and this release takes only a sandbox's, since its connector has never run against Stripe itself");
        }
        if (!key.matches("[sr]k_test_\\w+")) {
            throw new IllegalArgumentException(
                    KEY_VARIABLE + " must be a sandbox's secret key, which starts with sk_test_");
        }
        return new StripeSettings(key, environment.apply(WEBHOOK_VARIABLE).strip());
    }

    public StripeConnector connector() {
        return new StripeConnector(webhookSecret);
    }

    @Override
    public String toString() {
        return "StripeSettings[secrets]";
    }
}
