package pay.tessaly.server;

import pay.tessaly.cluster.NodeConfig;
import pay.tessaly.server.access.Seal;
import pay.tessaly.server.gateway.WebhookSecret;

/** How the payment service on one node is set up. */
public record ServerConfig(
        NodeConfig node,
        String adminKey,
        String gatewayKey,
        WebhookSecret webhookSecret,
        long gatewayKeyTtlMs,
        Seal seal,
        boolean accessLog) {
    @Override
    public String toString() {
        return "ServerConfig[" + node + ", and secrets]";
    }
}
