package pay.tessaly.load.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.jspecify.annotations.Nullable;
import pay.tessaly.load.plan.Ids;

/** Gives a seller a destination before each payout, if the cluster has a built-in connector, which pays nobody without one. */
final class Destinations {
    /** What the list of gateways has in the account of such a one. */
    static final String BUILT_IN = "\"built-in:";

    private final Client client;

    /** Null until the cluster has said. */
    private @Nullable Boolean areNeeded;

    Destinations(Client client) {
        this.client = client;
    }

    /** @param failed runs in place of the other if a node didn't answer */
    void whenSet(int seller, Runnable then, Runnable failed) {
        if (areNeeded == null) {
            client.get(Client.ANY_NODE, "/v1/gateways", Connections.SILENCE_MS, answer -> {
                if (answer.status() == 0 || answer.status() >= 500) {
                    failed.run();
                } else {
                    areNeeded = answer.bodyText().contains(BUILT_IN);
                    whenSet(seller, then, failed);
                }
            });
        } else if (areNeeded) {
            byte[] body = ("{\"account\":\"acct_" + seller + "\"}").getBytes(US_ASCII);
            String target = "/v1/sellers/" + Ids.seller(seller) + "/destination";
            client.send("PUT", target, body, answer -> (answer.status() == 200 ? then : failed).run());
        } else {
            then.run();
        }
    }
}
