package pay.tessaly.simulation.payments;

import java.util.List;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * An order's requests are lost, and then the gateway's address leads to another account, or to an adapter that states none. Nothing may
 * be made there, whether the nodes run on or restart. Once the right account is back, the order completes.
 */
public record SwappedAccount(World world) implements Scenario {
    @Override
    public void inspect() {
        world.watchGateway();
        restartAll();
        Violation.unless(world.time().passUntil(world::isReady, 60_000), "the cluster didn't come back: %s", world);
        // After a restart of all nodes, the shards take no order until they have read the feed.
        world.time().passMs(10_000);
        swapUnder("running", "{\"account\": \"another\"}", false);
        swapUnder("restarted", "{\"account\": \"another\"}", true);
        swapUnder("unstated", "{\"withheld\": true}", true);
    }

    private void swapUnder(String id, String statement, boolean restarts) {
        CardGateway gateway = world.gateway();
        String own = gateway.account();
        int made = gateway.operations().size();
        gateway.setWeather(Weather.parse("{\"drop_request\": 1}"));
        world.client().await("PUT", "/v1/checkouts/" + id, """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "timeout_s": 300,
                 "legs": [{"seller": "a", "amount": 1000}]}""");
        world.time().passMs(world.time().random().nextInt(4000));
        gateway.state(statement);
        gateway.setWeather(Weather.INSTANT);
        if (restarts) {
            restartAll();
        }
        world.time().passMs(20_000);
        Violation.unless(gateway.operations().size() == made, "%s: another account made %s", id, gateway.operations());
        Violation.unless(
                !restarts
                        || world.machines().stream()
                                .allMatch(each -> !each.node().whyNotReady().isEmpty()),
                "%s: a node is ready at another account",
                id);

        gateway.state("{\"account\": \"%s\", \"withheld\": false}".formatted(own));
        world.time().passMs(60_000);
        Reply reply = world.client().await("GET", "/v1/checkouts/" + id, "");
        List<OperationType> since = gateway.operations().stream()
                .skip(made)
                .map(each -> each.type())
                .toList();
        Violation.unless(
                reply.text("status").equals("completed")
                        && since.equals(List.of(OperationType.AUTHORIZATION, OperationType.CAPTURE)),
                "the gateway made %s for %s",
                since,
                reply);
    }

    private void restartAll() {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
    }
}
