package pay.tessaly.node;

import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.engine.gateway.GatewayFlags;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.WebhookSecret;

/** How the payment service on one node is set up. */
public record ServerConfig(
        NodeConfig node,
        String adminKey,
        GatewayFlags gateways,
        WebhookSecret webhookSecret,

        Seal seal,
        boolean accessLog) {
    @Override
    public String toString() {
        return "ServerConfig[" + node + ", and secrets]";
    }
}
