package pay.tessaly.server;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.cluster.Node;
import pay.tessaly.server.access.CallbackSecrets;
import pay.tessaly.server.access.KeyRoutes;
import pay.tessaly.server.api.BalanceRoutes;
import pay.tessaly.server.api.CallbackRoute;
import pay.tessaly.server.api.ClusterRoutes;
import pay.tessaly.server.api.IntakeRoutes;
import pay.tessaly.server.api.JournalExport;
import pay.tessaly.server.api.NodeRoutes;
import pay.tessaly.server.api.PaymentRoutes;
import pay.tessaly.server.api.Route;
import pay.tessaly.server.backup.BackupRoutes;
import pay.tessaly.server.backup.ResentTransfers;
import pay.tessaly.server.backup.RestoreRoutes;
import pay.tessaly.server.console.ConsoleRoutes;
import pay.tessaly.server.events.EventFeed;
import pay.tessaly.server.events.WebhookRoutes;
import pay.tessaly.server.finance.AdjustmentRoutes;
import pay.tessaly.server.finance.HoldRoutes;
import pay.tessaly.server.finance.RunRoutes;
import pay.tessaly.server.finance.StatementRoutes;
import pay.tessaly.server.finance.TaxRoutes;
import pay.tessaly.server.metrics.NodeMeters;
import pay.tessaly.server.openapi.OpenApi;
import pay.tessaly.server.reconcile.BreakRoutes;
import pay.tessaly.server.reconcile.LateFactRoute;
import pay.tessaly.server.reconcile.StatusRoute;
import pay.tessaly.server.verify.VerifyRoute;

/** Every call of the API. A request is matched against them in order, so payments and callbacks come first. */
final class Routes {
    private Routes() {}

    static List<Route> of(
            ServerConfig config, Node node, NodeMeters meters, ResentTransfers resent, List<Route> sandbox) {
        List<Route> routes = new ArrayList<>(PaymentRoutes.all(resent));
        CallbackSecrets callbackSecrets = new CallbackSecrets(config.webhookSecret(), config.seal());
        routes.add(new CallbackRoute(callbackSecrets).route());
        routes.add(callbackSecrets.route());
        routes.addAll(KeyRoutes.ALL);
        routes.addAll(IntakeRoutes.ALL);
        routes.addAll(BackupRoutes.ALL);
        routes.addAll(RestoreRoutes.ALL);
        routes.addAll(BalanceRoutes.ALL);
        routes.addAll(StatementRoutes.ALL);
        routes.addAll(RunRoutes.ALL);
        routes.addAll(HoldRoutes.ALL);
        routes.addAll(TaxRoutes.ALL);
        routes.addAll(AdjustmentRoutes.ALL);
        routes.add(VerifyRoute.ROUTE);
        routes.add(JournalExport.route());
        routes.addAll(new NodeRoutes(node, meters).routes());
        routes.addAll(new ClusterRoutes(node).routes());
        routes.addAll(ConsoleRoutes.of(node, meters, sandbox));
        routes.addAll(List.of(StatusRoute.ROUTE, LateFactRoute.ROUTE, EventFeed.ROUTE));
        routes.addAll(BreakRoutes.ALL);
        routes.addAll(new WebhookRoutes(config.seal()).routes());
        routes.add(OpenApi.route(routes));
        return routes.stream().map(OpenApi::strict).toList();
    }
}
