package pay.tessaly.cli.local;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import pay.tessaly.gatewaysimulator.stripe.FakeStripe;
import pay.tessaly.stripe.StripeSettings;

/** The four secrets that a cluster and its simulated gateway share. */
public record Secrets(String adminKey, String clusterSecret, String gatewayKey, String webhookSecret) {
    public static final String ADMIN_KEY_VARIABLE = "TPAY_ADMIN_KEY";
    private static final String STRIPE_PREFIX = "sk_test_";
    private static final int SECRET_BYTES = 24;
    private static final SecureRandom RANDOM = new SecureRandom();

    public static Secrets fresh() {
        HexFormat hex = HexFormat.of();
        return new Secrets(
                hex.formatHex(randomBytes()),
                hex.formatHex(randomBytes()),
                hex.formatHex(randomBytes()),
                "whsec_" + Base64.getEncoder().encodeToString(randomBytes()));
    }

    /** For a cluster whose gateway plays Stripe. The key says so from then on. */
    public Secrets forFakeStripe() {
        return new Secrets(adminKey, clusterSecret, STRIPE_PREFIX + gatewayKey, webhookSecret);
    }

    public boolean areForFakeStripe() {
        return gatewayKey.startsWith(STRIPE_PREFIX);
    }

    /** What a node needs. An empty variable hides the one that this process may have. */
    Map<String, String> nodeEnvironment() {
        Map<String, String> variables = new HashMap<>(environment());
        if (areForFakeStripe()) {
            variables.put("TPAY_GATEWAY_KEY", "");
            variables.put(StripeSettings.KEY_VARIABLE, gatewayKey);
            variables.put(StripeSettings.WEBHOOK_VARIABLE, webhookSecret);
            variables.put(StripeSettings.CURRENCIES_VARIABLE, String.join(",", FakeStripe.CURRENCIES));
        }
        return variables;
    }

    public Map<String, String> environment() {
        return Map.of(
                ADMIN_KEY_VARIABLE,
                adminKey,
                "TPAY_CLUSTER_SECRET",
                clusterSecret,
                "TPAY_GATEWAY_KEY",
                gatewayKey,
                "TPAY_WEBHOOK_SECRET",
                webhookSecret);
    }

    @Override
    public String toString() {
        return "Secrets[hidden]";
    }

    private static byte[] randomBytes() {
        byte[] bytes = new byte[SECRET_BYTES];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
