package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class VerifyDuringMoveTest {
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "legs": [{"seller": "s%d", "amount": 5}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(4, 0).withShards(1, 3));
    private final List<Reply> results = new ArrayList<>();

    @Test
    void soundBooksPassWhileReplicasMove() {
        world.found();
        for (int sale = 0; sale < 10; sale++) {
            world.client().await("PUT", "/v1/checkouts/c" + sale + "?wait=5", ORDER.formatted(sale));
        }
        world.wires().setDistance((from, to) -> from == to ? 0 : 40);
        verify();
        for (String node : List.of("n0", "n1", "n2", "n3")) {
            world.client().await("PUT", "/v1/cluster/nodes/" + node + "/drain", "");
            time.passMs(12_000);
            world.client().await("DELETE", "/v1/cluster/nodes/" + node + "/drain", "");
        }

        assertThat(results)
                .hasSizeGreaterThan(10)
                .allMatch(result -> result.text("status").equals("passed"));
    }

    private void verify() {
        world.client().insist("PUT", "/v1/verifications/v" + results.size(), "{}", reply -> {
            if (reply.status() == 200) {
                results.add(reply);
            }
            time.afterMs(10, this::verify);
        });
    }
}
