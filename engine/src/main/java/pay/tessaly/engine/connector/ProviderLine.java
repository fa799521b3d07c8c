package pay.tessaly.engine.connector;

import java.net.URI;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayAccounts;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.HttpGateway;

/** A duty's own client for the provider, so that a large page of the log never holds up a payment. It follows the roster's address and key. */
public final class ProviderLine {
    private final NodeConnector connector;
    private final Reactor reactor;
    private final GatewayLinks links;
    private final GatewayLinks.Dialer dialer;
    private @Nullable GatewayEntry reached;
    private @Nullable Route route;
    private boolean isRight;

    private record Route(URI url, String key, HttpGateway.Endpoint client) {}

    ProviderLine(NodeConnector connector, Reactor reactor, GatewayLinks links, GatewayLinks.Dialer dialer) {
        this.connector = connector;
        this.reactor = reactor;
        this.links = links;
        this.dialer = dialer;
    }

    /** Whether the node's key is known to be of this account. Another account's transactions would stay in the log for good. */
    boolean leadsTo(String account) {
        GatewayEntry entry = GatewayRoster.of(reactor.view().newest()).at(0);
        if (entry != null && (reached == null || !entry.isReachedLike(reached))) {
            close();
            reached = entry;
            String key = links.keyOf(entry);
            URI url = links.urlOf(entry);
            route = key == null ? null : new Route(url, key, dialer.dial(reactor.index(), url));
        }
        Connector.Account known = route == null ? null : connector.knownAt(route.url, route.key);
        isRight = known != null && known.id().equals(account);
        return isRight;
    }

    /** The provider's second at this time of the steady clock. */
    long secondAt(long steadyMs) {
        return Math.floorDiv(connector.clock().at(steadyMs), 1000);
    }

    void list(long fromS, long toS, String after, long timeoutMs, Consumer<Connector.Page> then, Runnable failed) {
        ask(timeoutMs, failed, errand -> connector.calls().transactions(errand, fromS, toS, after, then));
    }

    void totals(long timeoutMs, Consumer<Map<String, Long>> then, Runnable failed) {
        ask(timeoutMs, failed, errand -> connector.calls().totals(errand, then));
    }

    private void ask(long timeoutMs, Runnable failed, Consumer<Errand> request) {
        if (route == null || !isRight) {
            failed.run();
            return;
        }
        request.accept(connector.errand(reactor, route.client, route.key, timeoutMs, _ -> failed.run()));
    }

    /** Fails until the cluster's account is bound, and this node's key is known to be of it. */
    public void balance(String currency, long timeoutMs, Consumer<Connector.Balance> then, Runnable failed) {
        String bound = GatewayAccounts.of(reactor.view().newest()).accountAt(0);
        if (bound == null || !leadsTo(bound) || route == null) {
            failed.run();
            return;
        }
        Errand errand = connector.errand(reactor, route.client, route.key, timeoutMs, _ -> failed.run());
        connector.calls().balance(errand, currency, then);
    }

    public void close() {
        if (route != null) {
            route.client.close();
            route = null;
        }
    }
}
