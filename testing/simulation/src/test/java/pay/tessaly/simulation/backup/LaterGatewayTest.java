package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.engine.recovery.LaterGateways;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** The gateways have changed since the backup that is restored. */
class LaterGatewayTest {
    private static final String ORDER = """
        {"shopper": "u", "currency": "USD", "legs": [{"seller": "s", "amount": 1000}],
         "payment_methods": [%s{"gateway": "gateway-1", "token": "t"}]}""";
    private static final String AT_B = ORDER.formatted("{\"gateway\": \"b\", \"token\": \"t\"},");
    private static final String PAYOUT = "{\"currency\": \"USD\", \"amount\": 400}";

    private record Backup(Copier.Copy copy, Disk disk) {}

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withShards(1, 1));
    private final RestoreSteps steps = new RestoreSteps(world);

    LaterGatewayTest() {
        world.addSpareGateway();
        world.found();
    }

    @Test
    void theLatestBackupDoesNotResumeUntilTheGatewaysAreNamed() {
        backUp();
        assertThat(addB().text("code")).isEqualTo("backup_needed");
        assertThat(order(AT_B).status()).isEqualTo(422);
        Backup latest = backUp();
        sellAndPayAtB();

        restore(latest);
        time.passMs(100_000);
        assertThat(payOut().status()).isEqualTo(503);
        assertWaitsForB();
    }

    @Test
    void anOlderBackupLearnsOfTheGatewayFromAResentOrder() {
        restoreFromBeforeB();
        assertThat(order(AT_B).status()).isEqualTo(503);
        time.passMs(100_000);
        assertWaitsForB();
    }

    @Test
    void anOlderBackupThatIsResumedAtOnceMakesNothingTwice() {
        restoreFromBeforeB();
        time.passMs(100_000);
        once("POST", "/v1/restore/resume", "{}");
        time.passMs(1000);
        order(AT_B);
        order(ORDER.formatted(""));
        time.passMs(5000);
        payOut();
        once("PUT", "/v1/payout-runs/run", "{\"currency\": \"USD\"}");
        assertOneCaptureAndOnePayout();

        assertThat(addB().status()).isEqualTo(200);
        steps.openPayouts();
        assertThat(world.client().get("/v1/sellers/s/payouts/p").path("status").asString())
                .isEqualTo("paid");
        assertOneCaptureAndOnePayout();
    }

    @Test
    void theRestoredNodesHaveNoEmptySettingThatGossipWouldDrop() {
        restore(backUp());

        assertThat(world.machines())
                .allMatch(machine -> !machine.node().view().newest().settings().containsValue(""));
    }

    @Test
    void aPayoutThatFailedAtOneWhichIsAddedAfterTheResumeComesBack() {
        CardGateway b = world.gateways().get(1);
        Backup older = backUp();
        addB();
        backUp();
        sellAndPayAtB();
        b.control(
                "POST",
                "/sim/failures",
                "{\"operation\": \"" + b.operations().getLast().id() + "\"}");
        time.passMs(5000);
        restore(older);
        steps.resumeSales("{}");
        addB();
        steps.openPayouts();

        assertThat(payOut().text("status")).isEqualTo("returned");
    }

    @Test
    void aMistypedNameIsRefusedOnceTheGatewaysAreNamed() {
        restore(backUp());
        assertThat(order(AT_B).status()).isEqualTo(503);
        steps.nameGateways("gateway-1");
        assertThat(order(AT_B).status()).isEqualTo(422);
        steps.resume("{}");
    }

    @Test
    void aClosedAccountDoesNotBlockARestore() {
        addB();
        assertThat(setB("retired").status()).isEqualTo(200);
        assertThat(setB("closed").text("code")).isEqualTo("account_open");
        time.passMs(2000);
        Backup backup = backUp();
        assertThat(order(ORDER.formatted("")).text("status")).isEqualTo("completed");
        world.gateways().get(1).intercept(_ -> new Response(401, Headers.of(), new byte[0]));

        restore(backup);
        steps.nameKnownGateways();
        time.passMs(100_000);
        assertThat(payOut().status()).isEqualTo(503);
        assertThat(setB("closed").status()).isEqualTo(200);
        order(ORDER.formatted(""));
        steps.resume("{}");
        world.client().claimAllAreNew();

        assertThat(order(ORDER.formatted("")).text("status")).isEqualTo("completed");
        assertThat(payOut().text("status")).isEqualTo("paid");
        assertOneCaptureAndOnePayout();
    }

    @Test
    void aGatewayThatWasInUseCannotBeClosedDuringItsOutage() {
        addB();
        Backup backup = backUp();
        sellAndPayAtB();
        world.gateways().get(1).intercept(_ -> new Response(503, Headers.of(), new byte[0]));

        restore(backup);
        assertThat(setB("closed").text("code")).isEqualTo("gateway_in_use");
        assertThat(setB("retired").status()).isEqualTo(200);
        assertThat(setB("closed").text("code")).isEqualTo("gateway_in_use");
    }

    private void restoreFromBeforeB() {
        Backup older = backUp();
        addB();
        backUp();
        sellAndPayAtB();
        restore(older);
    }

    private void sellAndPayAtB() {
        assertThat(addB().status()).isEqualTo(200);
        assertThat(order(AT_B).text("gateway")).isEqualTo("b");
        time.passMs(5000);
        assertThat(payOut().text("gateway")).isEqualTo("b");
        time.passMs(5000);
    }

    private void assertWaitsForB() {
        assertThat(world.client().get("/v1/restore").path("can_resume").asBoolean())
                .isFalse();
        assertThat(once("POST", "/v1/restore/resume", "{}").text("code")).isEqualTo("gateways_unnamed");
        assertThat(order(ORDER.formatted("")).status()).isEqualTo(503);
        assertThat(once("POST", "/v1/restore/gateways", "{\"names\": [\"gateway-1\", \"b\"]}")
                        .text("code"))
                .isEqualTo("gateway_missing");

        assertThat(addB().status()).isEqualTo(200);
        assertThat(once("POST", "/v1/restore/gateways", "{\"names\": [\"b\"]}").status())
                .isEqualTo(422);
        steps.nameGateways("gateway-1", "b");
        assertThat(order(AT_B).isSuccess()).isTrue();
        steps.await("can_resume");
        steps.book();
        steps.resume("{}");

        assertThat(world.client().get("/v1/sellers/s/payouts/p").path("status").asString())
                .isEqualTo("paid");
        assertThat(order(AT_B).text("status")).isEqualTo("completed");
        assertThat(order(ORDER.formatted("")).status()).isEqualTo(409);
        assertThat(payOut().text("status")).isEqualTo("paid");
        assertOneCaptureAndOnePayout();
    }

    private void assertOneCaptureAndOnePayout() {
        time.passMs(5000);
        assertThat(world.gateways().stream()
                        .flatMap(gateway -> gateway.operations().stream())
                        .map(OperationRecord::type))
                .containsOnlyOnce(OperationType.CAPTURE, OperationType.PAYOUT);
    }

    /** It tells the cluster, as the command does. */
    private Backup backUp() {
        Copier copier = new Copier(world);
        copier.start();
        time.passUntil(() -> !copier.copies().isEmpty(), 60_000);
        Copier.Copy copy = copier.copies().getFirst();
        String note = "/v1/backup/last?taken_at_ms=%d&expects_gateways=%d"
                .formatted(
                        copy.manifest().takenAtMs(),
                        LaterGateways.areExpected(copy.manifest().placement()) ? 1 : 0);
        assertThat(world.client().await("PUT", note, "").status()).isEqualTo(200);
        time.passMs(2000);
        return new Backup(copy, copier.write(copy));
    }

    private void restore(Backup backup) {
        world.machines().forEach(Machine::kill);
        steps.startAndPromote(backup.copy, backup.disk);
    }

    private Reply addB() {
        return world.client().await("PUT", "/v1/gateways/b", CardGateway.resourceOf(1));
    }

    private Reply setB(String state) {
        return world.client().await("PUT", "/v1/gateways/b", "{\"state\": \"" + state + "\"}");
    }

    private Reply order(String body) {
        return once("PUT", "/v1/checkouts/x?wait=2", body);
    }

    private Reply payOut() {
        return once("PUT", "/v1/sellers/s/payouts/p?wait=2", PAYOUT);
    }

    private Reply once(String method, String target, String body) {
        List<Reply> replies = new ArrayList<>();
        world.client().call(method, target, body, replies::add);
        time.passUntil(() -> !replies.isEmpty(), 60_000);
        return replies.getFirst();
    }
}
