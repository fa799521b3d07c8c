package pay.tessaly.engine.gateway;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node's flags and environment say of the gateways of {@code --gateway}.
 *
 * @param allowsPlainText a gateway that is added may have an {@code http} address beyond this machine
 */
public record GatewayFlags(
        List<URI> urls, String key, long keyTtlMs, @Nullable GatewayProfile profile, boolean allowsPlainText) {
    URI urlOf(GatewayEntry entry) {
        return entry.url().isEmpty() ? urls.get(entry.place()) : URI.create(entry.url());
    }

    @Override
    public String toString() {
        return "GatewayFlags" + urls;
    }
}
