package pay.tessaly.simulation.finance;

import pay.tessaly.simulation.reconcile.Trade;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * The first of two gateways is retired before any sale, so half of the payments aren't where their ids hash to. A record that
 * forgets its gateway then shows in the first one's books.
 */
public final class IdleGateway implements Scenario {
    private static final String NAME = "gateway-1";

    private final World world;

    public IdleGateway(World world) {
        this.world = world;
        Reply reply = world.client().await("PUT", "/v1/gateways/" + NAME, "{\"state\": \"retired\"}");
        Violation.unless(reply.isSuccess(), "a gateway can't be retired: %s", reply);
        world.time().passMs(2000);
    }

    @Override
    public void inspect() {
        requireNone("/v1/journal?limit=1000", "entries", "gateway");
        requireNone("/v1/late-facts?limit=1000", "late_facts", "gateway");
        requireNone("/v1/reconciliation/breaks?status=all&limit=1000", "breaks", "gateway_name");
    }

    private void requireNone(String path, String list, String field) {
        for (JsonNode item : Trade.readAll(world, path + "&after=", "", list)) {
            Violation.unless(!item.path(field).asString("").equals(NAME), "it is booked at an idle gateway: %s", item);
        }
    }
}
