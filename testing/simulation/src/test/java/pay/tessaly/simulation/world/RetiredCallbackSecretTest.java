package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.secret.WebhookSecret;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

class RetiredCallbackSecretTest {
    private static final String RETIRED = CardGateway.WEBHOOK_SECRET;
    private static final String PRESENT = "whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIzNDU2Nzg5MDE=";
    private static final byte[] BODY = """
            {"operation": {"id": "op_1", "type": "capture", "reference": "foreign", "status": "succeeded", "amount": 1, "currency": "USD"}}""".getBytes(UTF_8);

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, Shape.small(time).withNodes(3, 0));

    @BeforeEach
    void found() {
        world.found();
    }

    @Test
    void staysRetiredUnderANewClusterSecret() {
        rotate(0);
        for (Machine machine : world.machines()) {
            machine.kill();
            machine.setClusterSecret("another");
        }
        world.machines().forEach(Machine::start);
        assertThat(time.passUntil(world::isReady, 30_000)).isTrue();
        assertThat(callBack("n0", RETIRED)).isEqualTo(401);

        rotate(3600);
        time.passMs(1000);
        assertThat(callBack("n0", RETIRED)).isEqualTo(401);
        assertThat(callBack("n0", PRESENT)).isEqualTo(204);
    }

    @Test
    void isSavedForItsOverlapSinceTheVariableMayChange() {
        rotate(3600);

        String[] saved =
                world.placement().orElseThrow().settings().get("webhook-secret").split(" ");
        assertThat(new Seal(Client.ADMIN_KEY).open(saved[1])).isEqualTo(RETIRED);
    }

    @Test
    void staysRetiredWhenTheRotationIsRepeatedAfterItsOverlap() {
        rotate(5);
        assertThat(callBack("n0", RETIRED)).isEqualTo(204);
        time.passMs(6000);
        rotate(3600);
        time.passMs(1000);
        assertThat(callBack("n0", RETIRED)).isEqualTo(401);
    }

    @Test
    void isNotSaidToWorkOnWhenItIsGone() {
        rotate(0);

        Reply repeated = world.client().await("PUT", "/v1/gateway/webhook-secret", rotation(3600));

        assertThat(Instant.parse(repeated.text("previous_valid_until")))
                .isBefore(Instant.ofEpochMilli(Timeline.EPOCH_MS + time.nowMs() + 5000));
    }

    @Test
    void neverWorksAtANodeThatMissedTheRotation() {
        world.machine("n2").kill();
        rotate(0);
        world.machine("n2").start();
        List<Integer> statuses = new ArrayList<>();
        long deadlineMs = time.nowMs() + 3000;
        while (time.nowMs() < deadlineMs && !statuses.contains(401)) {
            statuses.add(callBack("n2", RETIRED));
        }
        assertThat(statuses).containsOnly(503, 401);
    }

    @Test
    void stopsAtACutOffNodeOnceASecondRotationIsAnswered() {
        rotate(3600);
        time.passMs(30_000);
        Machine office = world.machines().stream()
                .filter(each -> each.leads(Shard.DIRECTORY_ID))
                .findFirst()
                .orElseThrow();
        Machine apart = world.machine(office.name().equals("n0") ? "n1" : "n0");
        var _ = world.wires().add(new Wires.Trouble(Set.copyOf(world.machines()), Set.of(apart), 1, 0, false));

        assertThat(world.client()
                        .await(() -> office, "PUT", "/v1/gateway/webhook-secret", "{\"secret\": \"whsec_AAAAAAAA\"}")
                        .status())
                .isEqualTo(200);
        assertThat(callBack(apart.name(), RETIRED)).isEqualTo(503);
    }

    @Test
    void isNotCalledRetiredWhileMostNodesMayStillTakeIt() {
        for (int added = 0; added < 3; added++) {
            world.addMachine().start();
        }
        assertThat(time.passUntil(world::isReady, 30_000)).isTrue();
        time.passMs(20_000);
        Shard directory = world.placement().orElseThrow().shard(Shard.DIRECTORY_ID);
        Machine office = world.machine(directory.node(0));
        world.machines().stream()
                .filter(machine -> machine != office && !machine.name().equals(directory.node(1)))
                .forEach(Machine::freeze);
        time.passMs(5000);

        List<Reply> replies = new ArrayList<>();
        world.client().call(office, "PUT", "/v1/gateway/webhook-secret", rotation(0), replies::add);
        time.passMs(6000);
        assertThat(replies.getFirst().status()).isEqualTo(504);
        assertThat(replies.getFirst().text("detail")).contains("may still work at", directory.node(2));
    }

    private static String rotation(int overlapS) {
        return "{\"secret\": \"" + PRESENT + "\", \"overlap_s\": " + overlapS + '}';
    }

    private void rotate(int overlapS) {
        assertThat(world.client()
                        .await("PUT", "/v1/gateway/webhook-secret", rotation(overlapS))
                        .status())
                .isEqualTo(200);
    }

    private int callBack(String node, String secret) {
        String nowS = Long.toString((Timeline.EPOCH_MS + time.nowMs()) / 1000);
        String signature = new WebhookSecret(secret).sign("w-1", nowS, BODY);
        Headers headers = Headers.of("webhook-id", "w-1", "webhook-timestamp", nowS, "webhook-signature", signature);
        List<Response> answers = new ArrayList<>();
        world.machine(node).handle(new Request("POST", "/v1/gateway/events", headers, BODY), answers::add);
        time.passUntil(() -> !answers.isEmpty(), 5000);
        return answers.getFirst().status();
    }
}
