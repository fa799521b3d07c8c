package pay.tessaly.client;

import static org.assertj.core.api.Assertions.assertThat;
import static pay.tessaly.client.ScriptedNodes.reply;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class OwnerRoutingTest {
    private static final String CHECKOUT = "/v1/checkouts/c";

    @Test
    void aBusyClientTurnsToTheOwnerAndLeavesItWhenItFails() throws Exception {
        var owner = new AtomicInteger();
        ScriptedNodes.Line ownsAllOrNone = exchange -> {
            String slices = exchange.getLocalAddress().getPort() == owner.get()
                    ? "{\"range\": 0, \"depth\": 0, \"bits\": 0}"
                    : "";
            // Otherwise each answer would wait for a delayed acknowledgement.
            exchange.getResponseHeaders().add("Connection", "close");
            reply(200, "{\"ranges\": 1, \"slices\": [" + slices + "]}").play(exchange);
        };
        try (var nodes = new ScriptedNodes(2, ownsAllOrNone);
                var client = new Connection(nodes.urls(), "key", Retries.DEFAULT)) {
            owner.set(nodes.urls().getFirst().getPort());
            for (int inARow = 0; inARow < 10; ) {
                inARow = portOfCall(client, nodes) == owner.get() ? inARow + 1 : 0;
            }
            nodes.stop(0);

            assertThat(portOfCall(client, nodes)).isNotEqualTo(owner.get());
        }
    }

    private static int portOfCall(Connection client, ScriptedNodes nodes) throws Exception {
        client.send("GET", CHECKOUT, "");
        List<ScriptedNodes.Seen> calls = nodes.seen.stream()
                .filter(each -> each.request().endsWith(CHECKOUT))
                .toList();
        return calls.getLast().port();
    }
}
