package pay.tessaly.node;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.api.Route;
import pay.tessaly.api.UnfiledActs;
import pay.tessaly.api.access.ApprovalRoutes;
import pay.tessaly.api.access.CallbackSecrets;
import pay.tessaly.api.access.KeyRoutes;
import pay.tessaly.api.backup.BackupRoutes;
import pay.tessaly.api.backup.LostHolds;
import pay.tessaly.api.backup.PayoutOpening;
import pay.tessaly.api.backup.RestoreRoutes;
import pay.tessaly.api.console.ConsoleRoutes;
import pay.tessaly.api.console.OverviewHistory;
import pay.tessaly.api.events.EventFeed;
import pay.tessaly.api.events.WebhookRoutes;
import pay.tessaly.api.finance.AccountSearch;
import pay.tessaly.api.finance.AdjustmentRoutes;
import pay.tessaly.api.finance.AuditFeed;
import pay.tessaly.api.finance.BalanceRoutes;
import pay.tessaly.api.finance.DebtRoutes;
import pay.tessaly.api.finance.DestinationRoutes;
import pay.tessaly.api.finance.HoldRoutes;
import pay.tessaly.api.finance.JournalExport;
import pay.tessaly.api.finance.PendingRoutes;
import pay.tessaly.api.finance.RunReports;
import pay.tessaly.api.finance.RunRoutes;
import pay.tessaly.api.finance.SettingsRoutes;
import pay.tessaly.api.finance.StatementRoutes;
import pay.tessaly.api.finance.TaxRoutes;
import pay.tessaly.api.finance.VerifyRoute;
import pay.tessaly.api.gateways.GatewayRoutes;
import pay.tessaly.api.openapi.OpenApi;
import pay.tessaly.api.operations.ClusterRoutes;
import pay.tessaly.api.operations.IntakeRoutes;
import pay.tessaly.api.operations.NodeRoutes;
import pay.tessaly.api.payments.AttemptRoute;
import pay.tessaly.api.payments.CallbackRoute;
import pay.tessaly.api.payments.EraRoutes;
import pay.tessaly.api.payments.FullRefundCall;
import pay.tessaly.api.payments.LedCheckoutsRoute;
import pay.tessaly.api.payments.LegRoutes;
import pay.tessaly.api.payments.PaymentRoutes;
import pay.tessaly.api.payments.ResentPayments;
import pay.tessaly.api.payments.SearchRoutes;
import pay.tessaly.api.reconcile.AllocationRoutes;
import pay.tessaly.api.reconcile.BreakRoutes;
import pay.tessaly.api.reconcile.FeedRowsRoute;
import pay.tessaly.api.reconcile.LateFactRoute;
import pay.tessaly.api.reconcile.ShareRoutes;
import pay.tessaly.api.reconcile.StatusRoute;
import pay.tessaly.cluster.Node;
import pay.tessaly.engine.metrics.NodeMeters;

/** Every call of the API. A request is matched against them in order, so payments and callbacks come first. */
final class Routes {
    private Routes() {}

    static List<Route> of(
            ServerConfig config,
            Node node,
            NodeMeters meters,
            NodeGateways gateways,
            OverviewHistory overviews,
            List<Route> sandbox) {
        UnfiledActs unfiled = new UnfiledActs(node);
        ResentPayments resent = new ResentPayments(gateways::on);
        List<Route> routes = new ArrayList<>(PaymentRoutes.all(resent));
        routes.addAll(LegRoutes.ALL);
        routes.add(AttemptRoute.ROUTE);
        CallbackSecrets callbackSecrets = new CallbackSecrets(config.webhookSecret(), config.seal());
        routes.add(new CallbackRoute(callbackSecrets, config.connector(), gateways::on).route());
        routes.add(callbackSecrets.route());
        routes.addAll(FullRefundCall.routes(resent));
        routes.addAll(SearchRoutes.ALL);
        routes.addAll(KeyRoutes.ALL);
        routes.add(AuditFeed.ROUTE);
        routes.add(LedCheckoutsRoute.ROUTE);
        routes.addAll(new GatewayRoutes(gateways.links(), gateways::on).routes());
        routes.addAll(IntakeRoutes.ALL);
        routes.addAll(BackupRoutes.all(unfiled));
        routes.addAll(RestoreRoutes.all(node.archive(), gateways.links(), unfiled));
        routes.addAll(new LostHolds(gateways.links(), gateways::on).routes());
        routes.addAll(new PayoutOpening(gateways.links(), gateways::on).routes());
        routes.addAll(EraRoutes.ALL);
        routes.addAll(BalanceRoutes.ALL);
        routes.addAll(StatementRoutes.ALL);
        routes.addAll(PendingRoutes.ALL);
        routes.addAll(AccountSearch.ROUTES);
        routes.addAll(RunReports.ROUTES);
        routes.addAll(RunRoutes.ALL);
        routes.addAll(HoldRoutes.ALL);
        routes.addAll(DestinationRoutes.ALL);
        routes.addAll(TaxRoutes.ALL);
        routes.addAll(AdjustmentRoutes.ALL);
        routes.addAll(SettingsRoutes.ALL);
        routes.addAll(DebtRoutes.ALL);
        routes.add(VerifyRoute.ROUTE);
        routes.add(JournalExport.route());
        routes.addAll(new NodeRoutes(node, meters).routes());
        routes.addAll(new ClusterRoutes(node, gateways.links(), unfiled).routes());
        routes.addAll(ConsoleRoutes.of(node, overviews, sandbox, unfiled));
        routes.add(new FeedRowsRoute(gateways.links()).route());
        routes.addAll(List.of(StatusRoute.ROUTE, LateFactRoute.ROUTE, EventFeed.ROUTE));
        routes.addAll(BreakRoutes.ALL);
        routes.addAll(AllocationRoutes.ALL);
        routes.addAll(ShareRoutes.ALL);
        routes.addAll(new WebhookRoutes(config.seal()).routes());
        routes.addAll(ApprovalRoutes.of(routes));
        routes.add(OpenApi.route(routes));
        return routes.stream().map(OpenApi::strict).toList();
    }
}
