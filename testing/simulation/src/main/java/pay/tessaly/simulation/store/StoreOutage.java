package pay.tessaly.simulation.store;

import java.util.List;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * The store dies, slows to a crawl or fills up under a healthy cluster. New work must get 429 within 3 s, and the
 * operator is told. The run's other scenarios see to it that all is final after the heal.
 */
public final class StoreOutage implements Scenario {
    private static final long REFUSED_AFTER_MS = 3000;

    private enum Kind {
        DEAD,
        SLOW,
        FULL
    }

    private final World world;
    private final Timeline time;
    private final MemoryStore store;
    private final Kind kind;
    private Runnable end = () -> {};
    private int probes;
    private boolean isOver;

    /** The archive must be on. */
    public StoreOutage(World world) {
        this.world = world;
        time = world.time();
        store = world.store();
        kind = time.any(List.of(Kind.values()));
        time.count("outages of the store: " + kind, 1);
        if (time.chance(0.5)) {
            // Calls that are still being repeated when the lease ends.
            Response busy = new Response(503, Headers.NONE, new byte[0]);
            world.gateway()
                    .intercept(request -> world.isFaulty() && request.method().equals("POST") ? busy : null);
        }
        time.afterMs(time.between(100, 5000), this::begin);
    }

    private void begin() {
        end = switch (kind) {
            case DEAD -> store.cutOff(_ -> true);
            case FULL -> store.refuseWrites(_ -> true);
            case SLOW -> {
                store.delay(5000, 9000);
                yield () -> store.delay(1, 5);
            }
        };
        long beganMs = time.nowMs();
        world.gateway().onStart((caller, request) -> {
            boolean hasNoLease = kind == Kind.DEAD && world.isFaulty() && time.nowMs() > beganMs + Mark.LEASE_MS + 50;
            if (hasNoLease && request.method().equals("POST")) {
                time.fail(caller + " wrote to the gateway without a lease from the store", null);
            }
        });
        time.afterMs(REFUSED_AFTER_MS, () -> time.repeat(300, world::isFaulty, this::probe));
        time.afterMs(REFUSED_AFTER_MS + 500, this::look);
    }

    private void probe() {
        world.client().call("PUT", "/v1/checkouts/refused-" + ++probes, GateStories.order("tok"), reply -> {
            Violation.unless(
                    reply.status() == 429 && reply.text("detail").contains("archive"),
                    "with a store that is %s, an order got %s",
                    kind,
                    reply);
            time.count("orders refused for the store", 1);
        });
    }

    private void look() {
        world.client()
                .call(
                        "GET",
                        Enabling.PATH,
                        "",
                        reply -> Violation.unless(
                                reply.number("lag_ms") > 2000
                                        && !reply.body().path("problems").isEmpty(),
                                "the status hides an outage of the store: %s",
                                reply));
    }

    /** The last order that must be refused has arrived by then. */
    @Override
    public void heal() {
        time.afterMs(4000, () -> {
            end.run();
            isOver = true;
        });
    }

    @Override
    public String unfinished() {
        return isOver && world.isReady() ? "" : "the store is still down, or a node isn't ready";
    }

    @Override
    public void inspect() {
        time.passMs(3000);
        JsonNode status = world.client().get(Enabling.PATH);
        Violation.unless(
                status.path("lag_ms").asLong() < 2000 && status.path("problems").isEmpty(),
                "the archive hasn't recovered: %s",
                status);
    }
}
