package pay.tessaly.api.finance;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fanout;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Route;
import pay.tessaly.api.Valid;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Progress;
import pay.tessaly.money.finance.Terms;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.statement.LedgerQuery;

/** What a payout run would pay, and whom one didn't. */
public final class RunReports {
    public static final List<Route> ROUTES = List.of(
            new Route("GET", "/v1/payout-run-preview", Route.Access.READ, RunReports::preview),
            new Route("GET", "/v1/payout-runs/{id}/unpaid", Route.Access.READ, UnpaidSellers::list));

    private RunReports() {}

    private static void preview(Exchange exchange) {
        Terms terms = new Terms(Valid.currency("currency", exchange.target().parameter("currency")), minimum(exchange));

        List<Progress> steps = new ArrayList<>();
        Fanout.forEach(
                exchange.placement().shards(ShardKinds.LEDGER),
                (shard, done) -> previewFrom(new LedgerQuery.RunPreview(0, terms), exchange, shard, steps, done),
                () -> exchange.json(200, json -> {
                    Progress sum = Progress.sum(steps);
                    RunRoutes.show(terms, json);
                    RunRoutes.show("due", sum.of(Progress.Fate.PENDING), json);
                    RunRoutes.show("held", sum.of(Progress.Fate.HELD), json);
                }));
    }

    private static long minimum(Exchange exchange) {
        String text = exchange.target().parameter("minimum");
        if (text != null && (!text.matches("[0-9]{1,18}") || Long.parseLong(text) > Split.MAX_AMOUNT)) {
            throw Problem.invalid("minimum", "must be a whole number from 0 to " + Split.MAX_AMOUNT);
        }
        return text == null ? 0 : Long.parseLong(text);
    }

    private static void previewFrom(
            LedgerQuery.RunPreview query, Exchange exchange, Shard shard, List<Progress> steps, Runnable done) {
        Ledgers.ask(exchange, shard, query, answer -> {
            Progress step = Progress.read(answer);
            steps.add(step);
            if (step.examined() < step.accounts()) {
                previewFrom(new LedgerQuery.RunPreview(step.examined(), query.terms()), exchange, shard, steps, done);
            } else {
                done.run();
            }
        });
    }
}
