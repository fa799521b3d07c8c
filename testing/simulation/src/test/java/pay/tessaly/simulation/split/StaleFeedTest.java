package pay.tessaly.simulation.split;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class StaleFeedTest {
    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(70, 1));

    @Test
    void aNodeThatMissedASplitOfOneOfManyShardsNeverSeesTheEnd() {
        world.found();
        Machine stale = world.addMachine("", List.of(ShardKinds.LEDGER));
        stale.start();
        assertThat(time.passUntil(world::isReady, 30_000)).isTrue();
        world.wires()
                .censorWith((_, to, packet) -> to == stale
                        ? Censor.without(packet, message -> message.type() == Message.Type.GOSSIP)
                        : packet);
        Splitter splitter = Splitter.onDemand(world);
        splitter.askFor(71);
        splitter.await();

        String cursor = "";
        for (int page = 0; page < 3; page++) {
            List<Reply> replies = new ArrayList<>();
            world.client().call(stale, "GET", "/v1/events?after=" + cursor, "", replies::add);
            time.passUntil(() -> !replies.isEmpty(), 20_000);
            assertThat(stale.node().view().newest().splits().all()).isEmpty();
            assertThat(replies.getFirst().body().path("more").asBoolean())
                    .as("%s", replies)
                    .isTrue();
            cursor = replies.getFirst().text("next");
        }
    }
}
