package pay.tessaly.simulation.world;

import java.net.URI;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.HttpGateway;

/** Shows each gateway the protocol's calls as a machine starts them, whether they go to a socket or to a connector. */
record WatchedDialer(World world, Machine machine, GatewayLinks.Dialer dialer) implements GatewayLinks.Dialer {
    @Override
    public HttpGateway.Endpoint dial(int reactor, URI url) {
        CardGateway gateway = world.gateways().get(CardGateway.placeAt(url));
        HttpGateway.Endpoint client = dialer.dial(reactor, url);
        return gateway.playsProvider() ? client : gateway.watchingStarts(machine, client);
    }

    @Override
    public HttpGateway.Endpoint watch(int reactor, HttpGateway.Endpoint builtIn) {
        return world.gateway().watchingStarts(machine, world.gateway().watch(machine, builtIn));
    }
}
