package pay.tessaly.simulation.stripe;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Gives the usual sellers their destinations. */
public final class ConnectedSellers implements Scenario {
    static final List<String> ALL = List.of("s1", "s2", "s3", "s4");

    public ConnectedSellers(World world) {
        for (String seller :
                Stream.concat(ALL.stream(), Stream.of("a", "b", "c", "d", "e")).toList()) {
            String body = "{\"account\": \"acct_" + seller + "\"}";
            Reply reply = world.client().await("PUT", "/v1/sellers/" + seller + "/destination", body);
            Violation.unless(reply.isSuccess(), "a destination can't be set: %s", reply);
        }
    }
}
