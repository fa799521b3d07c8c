package pay.tessaly.server.recovery;

import java.util.function.Consumer;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.server.gateway.HttpGateway;

/** The last defence of a cluster that isn't promoted: whatever asks, nothing but a read leaves for the gateway. */
public final class Standby {
    private Standby() {}

    /** Any other cluster gets the endpoint itself. */
    public static HttpGateway.Endpoint guard(Lane lane, HttpGateway.Endpoint endpoint) {
        if (!isOn(lane)) {
            return endpoint;
        }
        return new HttpGateway.Endpoint() {
            @Override
            public void send(Request request, long timeoutMs, Consumer<Response> then) {
                if (isOn(lane) && !request.method().equals("GET")) {
                    lane.loop().execute(() -> then.accept(Response.NOT_SENT));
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

    private static boolean isOn(Lane lane) {
        return RecoveryStage.of(lane.view().placement()) == RecoveryStage.STANDBY;
    }
}
