package pay.tessaly.api.operations;

import java.util.Set;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Times;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.health.TimeWitnesses;
import pay.tessaly.engine.json.Json;

/** An operator's word on the time of day, which lets the cluster follow a large step of its machines' clocks. */
record TimeRoute(ClusterClock clock) {
    Route route() {
        return new Route("PUT", "/v1/cluster/time", Route.Access.ADMIN, this::confirm).that(Trait.SERVES_IN_STANDBY);
    }

    private void confirm(Exchange exchange) {
        Fields body = exchange.body(Set.of("now"));
        long nowMs = Times.startMs("now", body.text("now"));
        if (Math.abs(nowMs - clock.systemMs()) > TimeWitnesses.TOLERANCE_MS) {
            throw new Problem(
                    422,
                    "clock_differs",
                    "now must be within %d s of this machine's clock, which says %s. If that is wrong, repair its time service"
                            .formatted(TimeWitnesses.TOLERANCE_MS / 1000, Json.time(clock.systemMs())));
        }
        new DirectoryWrites(exchange).configure(TimeWitnesses.SETTING, nowMs, () -> {
            clock.witnesses().hearOperator(nowMs);
            exchange.json(200, json -> json.writeStringProperty("now", Json.time(nowMs)));
        });
    }
}
