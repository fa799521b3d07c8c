package pay.tessaly.engine.recovery;

import java.util.function.Consumer;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** The last defence of a restored cluster that isn't resumed: whatever asks, nothing but a read leaves for the gateway. */
public final class Standby {
    private Standby() {}

    /** Any other cluster gets the endpoint itself. */
    public static HttpGateway.Endpoint guard(Reactor reactor, HttpGateway.Endpoint endpoint) {
        if (!isOn(reactor)) {
            return endpoint;
        }
        return new HttpGateway.Endpoint() {
            @Override
            public void send(Request request, long timeoutMs, Consumer<Response> then) {
                if (isOn(reactor) && !request.method().equals("GET")) {
                    reactor.loop().execute(() -> then.accept(Response.NOT_SENT));
                } else {
                    endpoint.send(request, timeoutMs, then);
                }
            }

            @Override
            public void keyRefused() {
                endpoint.keyRefused();
            }
        };
    }

    private static boolean isOn(Reactor reactor) {
        Placement placement = reactor.view().placement();
        return StandbySetting.isOn(placement) || !RecoveryStage.of(placement).hasResumed();
    }
}
