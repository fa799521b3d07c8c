package pay.tessaly.api.finance;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import pay.tessaly.api.Exchange;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.RunFigures;

/** The {@link RunFigures} of some runs, from all ledger shards. If one is silent they are left out, so that the runs can still be read. */
final class RunTallies {
    private static final long PATIENCE_MS = 2000;

    private final Map<String, RunFigures> byRun = new HashMap<>();
    private final List<Run> runs;
    private final Consumer<RunTallies> then;
    private int missing;
    private boolean isOver;

    private RunTallies(List<Run> runs, int shards, Consumer<RunTallies> then) {
        this.runs = runs;
        this.then = then;
        missing = shards;
    }

    static void read(Exchange exchange, List<Run> runs, Consumer<RunTallies> then) {
        List<Shard> shards = exchange.placement().shards(ShardKinds.LEDGER);
        RunTallies tallies = new RunTallies(runs, shards.size(), then);
        if (runs.isEmpty() || !exchange.placement().featureLevel().atLeast(FeatureLevel.V0_7)) {
            tallies.end();
            return;
        }
        var query = new Query.OfLedger(new LedgerQuery.OfRuns(runs.stream()
                .map(run -> new RunFigures.Asked(run.id(), run.terms().currency()))
                .toList()));
        exchange.reactor().loop().schedule(PATIENCE_MS, () -> exchange.run(tallies::end));
        for (Shard shard : shards) {
            exchange.reactor().router().read(shard.id(), query, 0, answer -> exchange.run(() -> tallies.take(answer)));
        }
    }

    private void take(Answer answer) {
        if (answer instanceof Answer.Ok ok) {
            List<RunFigures> figures = Reply.valueOf(ok.body()).list(RunFigures::read);
            for (int each = 0; each < runs.size(); each++) {
                byRun.merge(runs.get(each).id(), figures.get(each), RunFigures::plus);
            }
            missing--;
        }
        if (missing == 0 || !(answer instanceof Answer.Ok)) {
            end();
        }
    }

    private void end() {
        if (!isOver) {
            isOver = true;
            then.accept(this);
        }
    }

    void show(Run run, JsonBuffer json) {
        RunFigures figures = byRun.get(run.id());
        if (figures == null || missing > 0) {
            return;
        }
        RunRoutes.show("returned", figures.returned(), json);
        if (figures.knowsSellers()) {
            json.writeNumberProperty("sellers", figures.sellers())
                    .writeNumberProperty("sellers_examined", figures.examined());
        }
    }
}
