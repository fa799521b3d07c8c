package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** A gateway is added after the backup that is restored. */
class LaterGatewayTest {
    private static final String ORDER = """
        {"shopper": "u", "currency": "USD", "legs": [{"seller": "s", "amount": 1000}],
         "payment_methods": [%s{"gateway": "gateway-1", "token": "t"}]}""";

    @Test
    @ExpectedToFail(value = "restore-misses-a-later-gateway", withExceptions = AssertionError.class)
    void itsOrderIsNotChargedAgain() {
        Timeline time = new Timeline(1, null);
        World world = new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));
        world.addSpareGateway();
        world.found();
        Copier copier = new Copier(world);
        copier.start();
        time.passUntil(() -> !copier.copies().isEmpty(), 60_000);
        Copier.Copy copy = copier.copies().getFirst();
        Disk backup = copier.write(copy);
        world.client().await("PUT", "/v1/gateways/b", CardGateway.resourceOf(1));
        world.client()
                .await("PUT", "/v1/checkouts/x?wait=2", ORDER.formatted("{\"gateway\": \"b\", \"token\": \"t\"},"));
        time.passMs(5000);

        world.machines().forEach(Machine::kill);
        RestoreSteps steps = new RestoreSteps(world);
        steps.startAndPromote(copy, backup);
        steps.resume("{}");
        // Its client drops the name that now gets 422.
        world.client().await("PUT", "/v1/checkouts/x?wait=2", ORDER.formatted(""));
        time.passMs(5000);

        assertThat(world.gateways().stream()
                        .flatMap(gateway -> gateway.operations().stream())
                        .map(OperationRecord::type))
                .filteredOn(OperationType.CAPTURE::equals)
                .hasSize(1);
    }
}
