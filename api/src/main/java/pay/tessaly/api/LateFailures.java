package pay.tessaly.api;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.saga.Step;

/** Which of a checkout's captures and refunds failed after succeeding. Their own status never shows that. */
public record LateFailures(Set<String> operations) {

    public static void read(Exchange exchange, String checkout, Stream<Step> steps, Consumer<LateFailures> then) {
        List<String> made =
                steps.filter(Step::hasSucceeded).map(Step::operation).toList();
        if (made.isEmpty()) {
            then.accept(new LateFailures(Set.of()));
            return;
        }
        exchange.read(
                exchange.placement().owner(ShardKinds.CHECKOUT, checkout),
                new Query.Inspect(new InspectionQuery.FailedLate(checkout, made)),
                answer -> then.accept(new LateFailures(Set.copyOf(answer.list(Decoder::text)))));
    }

    public boolean has(Step step) {
        return step.hasSucceeded() && operations.contains(step.operation());
    }

    public void mark(Step step, JsonBuffer json) {
        if (has(step)) {
            json.writeBooleanProperty("failed_late", true);
        }
    }
}
