package pay.tessaly.api.console;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.AdminActs;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Access;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Scope;
import pay.tessaly.api.UnfiledActs;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.query.Inspection;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.journal.Currencies;

/** The console, and the calls that exist for it and for operators' scripts. */
public final class ConsoleRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(ConsoleRoutes.class);
    private static final int USUAL_MINOR_DIGITS = 2;

    private ConsoleRoutes() {}

    /** @param sandbox empty unless {@code tpay up} started this node */
    public static List<Route> of(Node node, OverviewHistory overviews, List<Route> sandbox, UnfiledActs unfiled) {
        PaymentLists lists = new PaymentLists(node);
        List<Route> routes = new ArrayList<>(List.of(
                new Route("GET", "/v1/session", Access.READ, exchange -> session(exchange, node, !sandbox.isEmpty()))
                        .alsoFor(Scope.SUPPORT)
                        .that(Trait.NEEDS_NO_DIRECTORY),
                new Route("GET", "/v1/overview", Access.READ, overviews.present()::serve)
                        .that(Trait.NEEDS_NO_DIRECTORY),
                Route.searching("/v1/overview/history", overviews::serve).alsoFor(Scope.SUPPORT),
                Route.searching("/v1/stuck-checkouts", lists::stuck).alsoFor(Scope.SUPPORT),
                Route.searching("/v1/stuck-transfers", lists::stuckTransfers),
                Route.searching("/v1/recent-checkouts", lists::recent).alsoFor(Scope.SUPPORT),
                Route.searching("/v1/waiting-checkouts", WaitingCheckouts::list).alsoFor(Scope.SUPPORT),
                new Route("GET", "/v1/checkouts/{id}/refund-preview", Access.READ, RefundPreviews::serve)
                        .alsoFor(Scope.CHECKOUT, Scope.SUPPORT),
                new Route("GET", "/v1/checkouts/{id}/timeline", Access.READ, ConsoleRoutes::timeline)
                        .alsoFor(Scope.CHECKOUT, Scope.SUPPORT),
                new Route("POST", "/v1/checkouts/{id}/redrive", Access.ADMIN, exchange -> redrive(exchange, unfiled))
                        .judging("id")));
        routes.add(SettleRoute.ROUTE);
        routes.addAll(sandbox);
        routes.addAll(Assets.ROUTES);
        return routes;
    }

    private static void session(Exchange exchange, Node node, boolean sandbox) {
        Placement placement = exchange.placement();
        exchange.json(200, json -> {
            json.writeStringProperty("key", exchange.keyName())
                    .writeStringProperty("scope", exchange.key().scope().label())
                    .writeStringProperty("cluster", placement.clusterName())
                    .writeStringProperty("node", node.self().name())
                    .writeBooleanProperty("sandbox", sandbox)
                    .writeBooleanProperty("recovering", RecoveryStage.of(placement) != RecoveryStage.LIVE)
                    .writePOJOProperty("minor_digits", unusualMinorDigits());

            json.writeStringProperty("history", HexFormat.of().toHexDigits((int) placement.clusterId()));
        });
    }

    /** Browsers know how prices are usually shown, which for some currencies isn't ISO 4217's minor unit. */
    private static Map<String, Integer> unusualMinorDigits() {
        Map<String, Integer> digits = new TreeMap<>(Currencies.MINOR_DIGITS);
        digits.values().removeIf(each -> each == USUAL_MINOR_DIGITS);
        return digits;
    }

    private static void timeline(Exchange exchange) {
        inspect(exchange, new InspectionQuery.One(exchange.id(3, "id"), false), Runnable::run);
    }

    private static void redrive(Exchange exchange, UnfiledActs unfiled) {
        String id = exchange.id(3, "id");
        inspect(exchange, new InspectionQuery.One(id, true), show -> {
            LOG.atInfo().addKeyValue("checkout", id).log("the key {} re-drove a checkout", exchange.keyName());
            new AdminActs(exchange).record(unfiled, show);
        });
    }

    /** @param then gets the step that answers with the timeline */
    private static void inspect(Exchange exchange, InspectionQuery.One query, Consumer<Runnable> then) {
        exchange.read(exchange.placement().owner(ShardKinds.CHECKOUT, query.id()), new Query.Inspect(query), answer -> {
            var view = new TimelineView(exchange, Inspection.read(answer));
            List<Long> refundable = answer.remaining() == 0 ? List.of() : answer.list(Decoder::number);
            then.accept(() -> view.answer(refundable));
        });
    }
}
