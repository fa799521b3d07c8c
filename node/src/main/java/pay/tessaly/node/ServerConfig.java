package pay.tessaly.node;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.engine.connector.Connector;
import pay.tessaly.engine.gateway.GatewayFlags;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.WebhookSecret;

/**
 * How the payment service on one node is set up.
 *
 * @param connector null if the gateways speak the protocol
 */
public record ServerConfig(
        NodeConfig node,
        String adminKey,
        GatewayFlags gateways,
        WebhookSecret webhookSecret,

        Seal seal,
        boolean accessLog,
        @Nullable Connector connector) {
    @Override
    public String toString() {
        return "ServerConfig[" + node + ", and secrets]";
    }
}
