package pay.tessaly.api.operations;

import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.SettingsRead;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.shard.Intake;
import pay.tessaly.engine.shard.Pause;

/** Pausing and resuming new work. */
public final class IntakeRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(IntakeRoutes.class);

    public static final List<Route> ALL = List.of(
            new Route("GET", "/v1/intake", Route.Access.READ, new SettingsRead(IntakeRoutes::show)),
            new Route("POST", "/v1/intake/{kind}/pause", Route.Access.ADMIN, exchange -> set(exchange, true)),
            new Route("POST", "/v1/intake/{kind}/resume", Route.Access.ADMIN, exchange -> set(exchange, false)));

    private IntakeRoutes() {}

    private static void set(Exchange exchange, boolean paused) {
        Intake kind = Arrays.stream(Intake.values())
                .filter(each -> Json.name(each).equals(exchange.target().segment(3)))
                .findFirst()
                .orElseThrow(() -> Problem.invalid("kind", "must be checkouts, refunds or payouts"));
        new DirectoryWrites(exchange)
                .revise(kind.pause().name(), placement -> kind.pause().to(ordered(placement, kind, paused)), () -> {
                    LOG.info("the key {} {} {}", exchange.keyName(), paused ? "paused" : "resumed", Json.name(kind));
                    if (paused) {
                        exchange.onceSpread(() -> show(exchange));
                    } else {
                        show(exchange);
                    }
                });
    }

    private static Pause ordered(Placement placement, Intake kind, boolean paused) {
        if (!paused && kind.awaitsOperator(placement)) {
            throw new Problem(409, "not_reconciled", "the cluster was restored; run `tpay open-payouts`");
        }
        if (!paused && kind.isPausedByRestore(placement)) {
            throw new Problem(
                    409,
                    "not_reconciled",
                    "the cluster was restored; run `tpay " + (kind == Intake.CHECKOUTS ? "promote`" : "recover`"));
        }
        return kind.pause().in(placement).withOperator(paused);
    }

    private static void show(Exchange exchange) {
        exchange.json(200, json -> {
            for (Intake kind : Intake.values()) {
                json.writeStringProperty(Json.name(kind), kind.isPaused(exchange.placement()) ? "paused" : "open");
            }
        });
    }
}
