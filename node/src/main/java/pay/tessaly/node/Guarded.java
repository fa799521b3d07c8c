package pay.tessaly.node;

import java.util.function.Consumer;
import pay.tessaly.backoffice.events.Receiver;
import pay.tessaly.cluster.host.Bulkhead;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** The leaders' HTTP clients, with each answer taken inside its reactor's {@link Bulkhead}. */
final class Guarded {
    private Guarded() {}

    record Gateway(HttpGateway.Endpoint endpoint, Bulkhead bulkhead) implements HttpGateway.Endpoint {
        @Override
        public void send(Request request, long timeoutMs, Consumer<Response> then) {
            endpoint.send(request, timeoutMs, bulkhead.around(then));
        }

        @Override
        public void keyRefused() {
            endpoint.keyRefused();
        }
    }

    record Webhook(Receiver receiver, Bulkhead bulkhead) implements Receiver {
        @Override
        public void send(Request request, long timeoutMs, Consumer<Response> then) {
            receiver.send(request, timeoutMs, bulkhead.around(then));
        }

        @Override
        public void close() {
            receiver.close();
        }
    }
}
