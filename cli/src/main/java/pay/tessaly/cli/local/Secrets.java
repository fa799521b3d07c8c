package pay.tessaly.cli.local;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;

/** The four secrets that a cluster and its simulated gateway share. */
public record Secrets(String adminKey, String clusterSecret, String gatewayKey, String webhookSecret) {
    public static final String ADMIN_KEY_VARIABLE = "TPAY_ADMIN_KEY";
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
