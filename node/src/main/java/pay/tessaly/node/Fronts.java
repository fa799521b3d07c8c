package pay.tessaly.node;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import pay.tessaly.backoffice.events.Receiver;
import pay.tessaly.cluster.host.Bursts;
import pay.tessaly.cluster.host.Crossing;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ReactorRoles;
import pay.tessaly.engine.gateway.Gateway;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.http.Ticket;

/** Gives shard reactors HTTP clients whose sockets are on their {@linkplain ReactorRoles front reactors}. Requests and answers cross in batches. */
public final class Fronts {
    private record Way(Loop home, Loop front, Crossing out, Crossing back) {
        Way(Loop home, Loop front) {
            this(
                    home,
                    front,
                    new Crossing(home, front, Runnable::run),
                    new Crossing(front, home, new Bursts(home::schedule, home::nowUs)));
        }
    }

    private final ReactorRoles roles;
    private final List<Way> ways;

    public Fronts(List<Loop> loops) {
        roles = new ReactorRoles(loops.size());
        ways = IntStream.range(0, roles.firstFront())
                .mapToObj(reactor -> new Way(loops.get(reactor), loops.get(roles.frontOf(reactor))))
                .toList();
    }

    public GatewayLinks.Dialer gateways(GatewayLinks.Dialer direct) {
        return (reactor, url) -> {
            HttpGateway.Endpoint client = direct.dial(roles.frontOf(reactor), url);
            return reactor < ways.size() ? new Across(ways.get(reactor), client, client::close) : client;
        };
    }

    public Receiver.Factory webhooks(Receiver.Factory direct) {
        return (reactor, origin) -> {
            Receiver client = direct.open(roles.frontOf(reactor), origin);
            return reactor < ways.size() ? new Across(ways.get(reactor), client::send, client::close) : client;
        };
    }

    private record Across(Way way, HttpGateway.Endpoint client, Runnable closing)
            implements HttpGateway.Endpoint, Receiver {
        @Override
        public void send(Request request, long timeoutMs, Consumer<Response> then) {
            long decidedMs = way.home.recentMs();
            way.out.execute(() -> leave(request, timeoutMs, way.front.nowMs() - decidedMs, then));
        }

        /** The crossing counts as a wait for a connection. A call that left later than its leader reckons could pay twice. */
        private void leave(Request request, long timeoutMs, long waitedMs, Consumer<Response> then) {
            Consumer<Response> answer = fromTheFront(then);
            if (waitedMs >= Math.min(timeoutMs, HttpClient.UNWRITTEN_MS_MAX)) {
                answer.accept(Response.NOT_SENT);
            } else {
                client.sendAfter(waitedMs, request, timeoutMs, answer);
            }
        }

        /** A payment's callback stays a {@link Ticket}, since the collector pauses for each object that waits for the gateway. */
        private Consumer<Response> fromTheFront(Consumer<Response> then) {
            if (then
                    instanceof
                    Ticket<?>(HttpGateway.AheadReader reader, Gateway.Listener listener, long first, long second)) {
                return new Ticket<>(reader.returningBy(way.back), listener, first, second);
            }
            return response -> way.back.execute(() -> then.accept(response));
        }

        @Override
        public void close() {
            way.out.execute(closing);
        }
    }
}
