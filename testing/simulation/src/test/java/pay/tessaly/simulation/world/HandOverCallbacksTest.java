package pay.tessaly.simulation.world;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.money.saga.OperationRef;

/** Captures are pending and the gateway can't be read, so only its callback can complete a checkout. */
class HandOverCallbacksTest {
    private static final int CALLBACKS = 600;

    /** Several callbacks arrive in each round of the log, so also in the last one before a hand-over, whatever the seed. */
    private static final long EVERY_MS = 8;

    private static final long ONE_WAY_MS = 30;
    private static final Response BAD_GATEWAY = new Response(502, Headers.NONE, new byte[0]);
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [%s]}""";
    private static final String LEG = """
            {"seller": "s%d", "amount": 500}""";

    private final Timeline time = new Timeline(1, null);
    private final World world = new World(time, new Shape(3, 0, 1, 1, 1, 1 << 20, 86_400_000, 0));

    private enum Change {
        NONE,
        HAND_OVER,
        CRASH
    }

    /** With two legs, the callbacks before the change are for first legs, whose siblings' come long after it. */
    @ParameterizedTest
    @CsvSource({"NONE, 1", "HAND_OVER, 1", "CRASH, 1", "CRASH, 2"})
    void everyAnsweredCallbackIsKept(Change change, int legs) {
        int checkouts = CALLBACKS / legs;
        List<Request> callbacks = leaveCapturesPending(checkouts, legs);
        Shard shard =
                world.placement().orElseThrow().shards(ShardKinds.CHECKOUT).getFirst();
        Machine leader = world.machine(shard.node(shard.preferred()));
        Machine receiver = world.machine(shard.node((shard.preferred() + 1) % 3));
        world.wires().setDistance((_, _) -> ONE_WAY_MS);
        List<Integer> statuses = new ArrayList<>();
        IntStream.range(0, CALLBACKS)
                .forEach(i -> time.afterMs(
                        EVERY_MS * i,
                        () -> receiver.handle(callbacks.get(i), answer -> statuses.add(answer.status()))));
        time.afterMs(1000, () -> {
            switch (change) {
                case NONE -> {}
                case HAND_OVER -> leader.node().leave();
                case CRASH -> leader.kill();
            }
        });
        time.passMs(EVERY_MS * CALLBACKS);
        assertThat(leader.isUp() && leader.leads(shard.id())).isEqualTo(change == Change.NONE);

        time.passMs(10_000);
        assertThat(statuses).hasSize(CALLBACKS).containsOnly(204);
        assertThat(IntStream.range(0, checkouts).mapToObj(HandOverCallbacksTest::checkout))
                .allMatch(path ->
                        world.client().get(path).path("status").asString().equals("completed"));
    }

    /** Returns the callbacks of all first legs, and then those of all second ones. Leg i is for seller i. */
    private List<Request> leaveCapturesPending(int checkouts, int legs) {
        world.found();
        world.awaitLeadersInPlace();
        world.gateway().setWeather(Weather.parse("{\"async\": 1, \"lose_callback\": 1}"));
        world.gateway().intercept(request -> request.method().equals("GET") ? BAD_GATEWAY : null);
        IntStream.range(0, checkouts).forEach(i -> {
            String order = ORDER.formatted(IntStream.range(0, legs)
                    .mapToObj(leg -> LEG.formatted(leg * checkouts + i))
                    .collect(Collectors.joining(",")));
            time.afterMs(i, () -> world.client().insist("PUT", checkout(i), order, _ -> {}));
        });
        // The first poll would end the wait for a sibling, so the callbacks must come before it.
        time.passMs(legs == 1 ? 10_000 : 600);
        Map<String, OperationRecord> captures = world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.CAPTURE)
                .collect(Collectors.toMap(each -> String.valueOf(each.seller()), each -> each));
        world.gateway().intercept(_ -> BAD_GATEWAY);
        References references = new References(world.placement().orElseThrow().clusterName());
        return IntStream.range(0, CALLBACKS)
                .mapToObj(i -> callbackOf(
                        requireNonNull(captures.get("s" + i)),
                        references.reference(
                                new OperationRef(OperationRef.Kind.CAPTURE, "c" + i % checkouts, "s" + i, 1))))
                .toList();
    }

    private Request callbackOf(OperationRecord capture, String reference) {
        return world.gateway().signedCallback("""
                {"operation": {"id": "%s", "type": "capture", "reference": "%s", "status": "succeeded",
                 "amount": 500, "currency": "USD", "parent": "%s"}}""".formatted(capture.id(), reference, capture.parent()));
    }

    private static String checkout(int number) {
        return "/v1/checkouts/c" + number;
    }
}
