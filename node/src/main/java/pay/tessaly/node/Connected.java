package pay.tessaly.node;

import java.util.function.Consumer;
import pay.tessaly.backoffice.events.Receiver;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** A gateway or a webhook's receiver, at the other end of real connections. */
public record Connected(HttpClient client) implements Receiver, HttpGateway.Endpoint {
    @Override
    public void send(Request request, long timeoutMs, Consumer<Response> then) {
        client.send(request, timeoutMs, then);
    }

    @Override
    public void sendAfter(long waitedMs, Request request, long timeoutMs, Consumer<Response> then) {
        client.sendAfter(waitedMs, request, timeoutMs, then);
    }

    @Override
    public void close() {
        client.close();
    }
}
