package pay.tessaly.simulation.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * A copy of the store is taken over that lacks some orders which have their holds. Each id is then sent again, with the same card or another, while the holds'
 * callbacks arrive. Only the order with the same card may use the hold.
 */
public final class LostOrders implements Scenario {
    private static final int ORDERS = 12;

    private final World world;
    private final Timeline time;

    public LostOrders(World world) {
        this.world = world;
        time = world.time();
    }

    /** Whatever the store has yet to write is lost too. */
    public static void loseAllWithTheirUploads(World world) {
        Map<String, byte[]> stored = Map.copyOf(world.store().objects());
        world.machines().forEach(Machine::destroy);
        world.time().passMs(2000);
        world.store().objects().keySet().retainAll(stored.keySet());
        world.store().objects().putAll(stored);
        world.store().delay(1, 5);
    }

    @Override
    public void inspect() {
        List<String> holds = loseOrders();
        Set<String> repeated = new HashSet<>();
        for (int each = 0; each < ORDERS; each++) {
            boolean isRepeat = time.chance(0.5);
            if (isRepeat) {
                repeated.add("c" + each);
            }
            order(each, isRepeat ? "tok" : "tok_other");
        }
        for (String hold : holds) {
            time.afterMs(time.between(1, 400), () -> world.gateway().callBack("{\"operation\": " + hold + "}"));
        }
        time.passMs(60_000);

        List<String> captured = world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.CAPTURE)
                .map(OperationRecord::checkout)
                .toList();
        Violation.unless(
                captured.size() == repeated.size() && repeated.containsAll(captured),
                "%s were captured, but %s were repeated",
                captured,
                repeated);
        for (int each = 0; each < ORDERS; each++) {
            String status =
                    world.client().await("GET", "/v1/checkouts/c" + each, "").text("status");
            Violation.unless(
                    status.equals(repeated.contains("c" + each) ? "completed" : "compensated"),
                    "c%d is %s",
                    each,
                    status);
        }
    }

    /** Returns their holds, as the gateway shows them. */
    private List<String> loseOrders() {
        Enabling.atOnce(world);
        world.gateway().setWeather(Weather.INSTANT);
        Map<String, byte[]> copy = Map.copyOf(world.store().objects());
        Response down = new Response(503, Headers.NONE, new byte[0]);
        world.gateway().intercept(request -> request.target().equals("/v1/captures") ? down : null);
        List<String> holds = new ArrayList<>();
        world.gateway().rewriteAnswers((request, answer) -> {
            if (request.target().equals("/v1/authorizations")) {
                holds.add(new String(answer.body(), UTF_8));
            }
            return answer;
        });
        for (int each = 0; each < ORDERS; each++) {
            order(each, "tok");
        }
        time.passMs(500);
        // The refused captures may have slowed the last authorizations down.
        time.passUntil(() -> holds.size() >= ORDERS, 10_000);
        loseAllWithTheirUploads(world);
        world.store().objects().clear();
        world.store().objects().putAll(copy);
        world.gateway().intercept(_ -> null);
        world.gateway().rewriteAnswers((_, answer) -> answer);
        Violation.unless(holds.size() >= ORDERS, "only %d orders have a hold", holds.size());

        var operator = new ArchiveOperator(world);
        operator.start(operator.takeOver(() -> {}), 3);
        operator.promote();
        return holds;
    }

    private void order(int number, String token) {
        String order = """
                {"shopper": "u", "currency": "USD", "payment_method": "%s", "legs": [{"seller": "s%d", "amount": 900}]}""".formatted(token, number);
        world.client().call("PUT", "/v1/checkouts/c" + number, order, _ -> {});
    }
}
