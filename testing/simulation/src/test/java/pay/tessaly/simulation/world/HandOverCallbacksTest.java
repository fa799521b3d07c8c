package pay.tessaly.simulation.world;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** Captures are pending and the gateway can't be read, so only its callback can complete a checkout. */
class HandOverCallbacksTest {
    private static final int CHECKOUTS = 600;

    /** Several callbacks arrive in each round of the log, so also in the last one before a hand-over, whatever the seed. */
    private static final long EVERY_MS = 8;

    private static final long ONE_WAY_MS = 30;
    private static final Response BAD_GATEWAY = new Response(502, Headers.NONE, new byte[0]);
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s%d", "amount": 500}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, new Shape(3, 0, 1, 1, 1, 1 << 20, 86_400_000, 0));

    @Test
    void aLeaderThatStaysKeepsEveryAnsweredCallback() {
        assertThat(answeredButOpen(false)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "hand-over-loses-answered-callback", withExceptions = AssertionError.class)
    void aPlannedHandOverKeepsEveryAnsweredCallback() {
        assertThat(answeredButOpen(true)).isEmpty();
    }

    private List<String> answeredButOpen(boolean handsOver) {
        List<Request> callbacks = leaveCapturesPending();
        Shard shard =
                world.placement().orElseThrow().shards(ShardKinds.CHECKOUT).getFirst();
        Machine leader = world.machine(shard.node(shard.preferred()));
        world.wires().setDistance((_, _) -> ONE_WAY_MS);
        List<String> answered = new ArrayList<>();
        IntStream.range(0, CHECKOUTS)
                .forEach(i -> time.afterMs(
                        EVERY_MS * i,
                        () -> leader.handle(callbacks.get(i), answer -> {
                            if (answer.status() == 204) {
                                answered.add(checkout(i));
                            }
                        })));
        if (handsOver) {
            time.afterMs(1000, () -> leader.node().leave());
        }
        time.passMs(EVERY_MS * CHECKOUTS);
        if (answered.isEmpty() || leader.leads(shard.id()) == handsOver) {
            throw new IllegalStateException("the callbacks didn't meet the leaders that were planned: " + world);
        }
        time.passMs(10_000);
        return answered.stream()
                .filter(path ->
                        !world.client().get(path).path("status").asString().equals("completed"))
                .toList();
    }

    /** Returns each checkout's callback. */
    private List<Request> leaveCapturesPending() {
        world.found();
        time.passUntil(world::areLeadersInPlace, 30_000);
        world.gateway().setWeather(Weather.parse("{\"async\": 1, \"lose_callback\": 1}"));
        world.gateway().intercept(request -> request.method().equals("GET") ? BAD_GATEWAY : null);
        IntStream.range(0, CHECKOUTS)
                .forEach(i ->
                        time.afterMs(i, () -> world.client().insist("PUT", checkout(i), ORDER.formatted(i), _ -> {})));
        time.passMs(10_000);
        Map<String, OperationRecord> captures = world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.CAPTURE)
                .collect(Collectors.toMap(each -> String.valueOf(each.seller()), each -> each));
        world.gateway().intercept(_ -> BAD_GATEWAY);
        return IntStream.range(0, CHECKOUTS)
                .mapToObj(i -> callbackOf(requireNonNull(captures.get("s" + i)), i))
                .toList();
    }

    private Request callbackOf(OperationRecord capture, int number) {
        String reference = world.client()
                .get(checkout(number) + "/timeline")
                .path("operations")
                .valueStream()
                .filter(each -> each.path("kind").asString().equals("capture"))
                .findFirst()
                .orElseThrow()
                .path("reference")
                .asString();
        return world.gateway().signedCallback("""
                {"operation": {"id": "%s", "type": "capture", "reference": "%s", "status": "succeeded",
                 "amount": 500, "currency": "USD", "parent": "%s"}}""".formatted(capture.id(), reference, capture.parent()));
    }

    private static String checkout(int number) {
        return "/v1/checkouts/c" + number;
    }
}
