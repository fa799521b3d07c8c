package pay.tessaly.simulation.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.TreeSet;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.fault.Probe;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Captures failed late under release 0.6, with no row and no callback. After the upgrade, whatever faults come with it, just those must be
 * booked as failed by the time that the status covers late failures. One read of an operation in five gets a proxy's error.
 */
public final class OldFailures implements Scenario {
    private static final int SALES = 20;

    private final World world;
    private final Timeline time;
    private final Set<String> failed = new TreeSet<>();

    public OldFailures(World world) {
        this.world = world;
        time = world.time();
        world.gateway().setWeather(Weather.INSTANT);
        for (int sale = 0; sale < SALES; sale++) {
            world.client().await("PUT", "/v1/checkouts/old-" + sale + "?wait=9", Probe.CHECKOUT);
        }
        world.gateway().operations().stream()
                .filter(each -> each.type() == OperationType.CAPTURE && time.chance(0.5))
                .map(OperationRecord::id)
                .forEach(failed::add);
        time.count("captures that failed with no row", failed.size());
        world.gateway().rewriteAnswers(this::showFailure);
    }

    private Response showFailure(Request request, Response answer) {
        String id = request.target().replace("/v1/operations/", "");
        if (!failed.contains(id)) {
            return answer;
        }
        return time.chance(0.2)
                ? new Response(502, answer.headers(), new byte[0])
                : new Response(
                        answer.status(),
                        answer.headers(),
                        answer.bodyText().replace("succeeded", "declined").getBytes(UTF_8));
    }

    @Override
    public void inspect() {
        long untilMs = time.nowMs() + 60_000;
        while (!world.client()
                .get("/v1/reconciliation")
                .path("covers_late_failures")
                .asBoolean()) {
            Violation.unless(time.nowMs() < untilMs, "the old operations were never read to their end");
            time.passMs(500);
        }
        var booked = world.client().get("/v1/late-facts?limit=1000").findValuesAsString("gateway_operation");
        Violation.unless(
                booked.size() == failed.size() && booked.containsAll(failed),
                "%s failed, but %s are booked",
                failed,
                booked);
    }
}
