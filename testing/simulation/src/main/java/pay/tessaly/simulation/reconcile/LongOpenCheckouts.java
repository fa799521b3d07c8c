package pay.tessaly.simulation.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Large checkouts stay open for one seller's captures, while the rows of all their others wait. It lets time pass until those
 * rows are being ticked off, so the scenarios that follow it begin around then. {@link Discrepancies} checks how the books end.
 */
public final class LongOpenCheckouts implements Scenario {
    private static final int CHECKOUTS = 25;
    private static final int OTHER_LEGS = 49;
    private static final String SLOW_SELLER = "reviewed";
    private static final Response STILL_RUNNING = new Response(409, Headers.NONE, "{}".getBytes(UTF_8));

    private final World world;
    private boolean isReviewing = true;
    private int open = CHECKOUTS;

    public LongOpenCheckouts(World world) {
        this.world = world;
        Timeline time = world.time();
        world.gateway()
                .intercept(request -> isReviewing
                                && request.target().equals("/v1/captures")
                                && new String(request.body(), UTF_8).contains(SLOW_SELLER)
                        ? STILL_RUNNING
                        : null);
        String legs = IntStream.range(0, OTHER_LEGS)
                .mapToObj(seller -> "{\"seller\": \"many-%d\", \"amount\": 100}".formatted(seller))
                .collect(Collectors.joining(", "));
        for (int number = 0; number < CHECKOUTS; number++) {
            world.gateway().control("POST", "/sim/breaks", "{\"kinds\": [\"duplicate\"]}");
            world.client().await("PUT", "/v1/checkouts/large-" + number, """
                    {"shopper": "u", "currency": "USD", "payment_method": "tok_ok",
                     "legs": [%s, {"seller": "%s", "amount": 100}]}""".formatted(legs, SLOW_SELLER));
            time.passMs(20);
        }
        time.passMs(time.between(60_000, 63_000));
        if (time.chance(0.3)) {
            time.passMs(8000);
            Violation.unless(fewRowsWait(), "the rows of open checkouts stay in memory");
        }
        time.afterMs(time.random().nextLong(world.shape().faultyMs()), this::heal);
    }

    private boolean fewRowsWait() {
        return world.client().get("/v1/reconciliation").path("in_flight").asInt() <= 1000;
    }

    @Override
    public void heal() {
        if (isReviewing) {
            isReviewing = false;
            IntStream.range(0, CHECKOUTS).forEach(this::awaitEnd);
        }
    }

    private void awaitEnd(int number) {
        world.client().insist("GET", "/v1/checkouts/large-" + number + "?wait=5", "", reply -> {
            if (reply.body().has("finished_at")) {
                open--;
            } else {
                world.time().afterMs(100, () -> awaitEnd(number));
            }
        });
    }

    @Override
    public String unfinished() {
        return open == 0 ? "" : open + " large checkouts aren't final";
    }
}
