package pay.tessaly.node;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.WebhookSecret;

/** How the payment service on one node is set up. */
public record ServerConfig(
        NodeConfig node,
        String adminKey,
        String gatewayKey,
        WebhookSecret webhookSecret,
        long gatewayKeyTtlMs,
        @Nullable GatewayProfile gatewayProfile,
        Seal seal,
        boolean accessLog) {
    @Override
    public String toString() {
        return "ServerConfig[" + node + ", and secrets]";
    }
}
