package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.legacy.BookedOperation;
import pay.tessaly.engine.legacy.JournalCaptures;
import pay.tessaly.money.saga.GatewayNumber;

class JournalCapturesTest {
    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 3));

    @Test
    void findsTheLastCaptureOfEachGatewayHoweverLongAgo() {
        world.found();
        assertThat(newestAt(0, 1)).isEmpty();

        for (int order = 0; order < 3; order++) {
            world.client().await("PUT", "/v1/checkouts/c" + order + "?wait=9", """
                    {"shopper": "u", "currency": "USD", "payment_method": "tok",
                     "legs": [{"seller": "s%d", "amount": 900}]}""".formatted(order));
            time.passMs(order < 2 ? 300_000 : 70_000);
        }

        BookedOperation newest = newestAt(0, 1).orElseThrow();
        var references = new References(world.placement().orElseThrow().clusterName());
        assertThat(newest.ref().owner()).isEqualTo("c2");
        assertThat(world.gateway().settlements())
                .contains(newest.id() + ",capture," + references.reference(newest.ref()));
        assertThat(newestAt(GatewayNumber.BY_HASH.place("c0", 1000), 1000))
                .map(capture -> capture.ref().owner())
                .contains("c0");
    }

    private Optional<BookedOperation> newestAt(int place, int gateways) {
        Reactor reactor = world.anyMachine().node().reactors().getFirst();
        List<Optional<BookedOperation>> found = new ArrayList<>();
        reactor.loop().execute(() -> new JournalCaptures(reactor, gateways).find(place, found::add, Assertions::fail));
        assertThat(time.passUntil(() -> !found.isEmpty(), 10_000)).isTrue();
        return found.getFirst();
    }
}
