package pay.tessaly.engine.metrics;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.engine.json.Json;

/** One reactor's histograms of where checkouts wait. Each is fed once a batch, or from a sample. */
public final class StepMeters {
    /** Each ends when its result can be shown, so the four add up to a checkout's life on its shard. */
    enum Step {
        ADMISSION,
        AUTHORIZATION,
        CAPTURE,
        OUTBOX
    }

    /** The commits of one kind of shard. */
    public static final class Commits {
        private final Times waits = new Times();
        private final Times rounds = new Times();

        public void add(long waitedMs, long tookMs) {
            waits.add(waitedMs);
            rounds.add(tookMs);
        }
    }

    private final Map<Step, Times> steps = new EnumMap<>(Step.class);
    private final Map<String, Commits> commits = new LinkedHashMap<>();
    private final Times lives = new Times();
    private final Times posts = new Times();

    public Commits commits(String shardKind) {
        return commits.computeIfAbsent(shardKind, _ -> new Commits());
    }

    public void posted(long tookMs) {
        posts.add(tookMs);
    }

    void took(Step step, long durationMs) {
        steps.computeIfAbsent(step, _ -> new Times()).add(durationMs);
    }

    void completed(long durationMs) {
        lives.add(durationMs);
    }

    void addTo(Readings readings) {
        steps.forEach(
                (step, times) -> readings.add(Metric.CHECKOUT_STEP_DURATION, List.of(Json.name(step)), times.cells));
        commits.forEach((kind, times) -> {
            readings.add(Metric.COMMIT_WAIT_DURATION, List.of(kind), times.waits.cells);
            readings.add(Metric.COMMIT_DURATION, List.of(kind), times.rounds.cells);
        });
        readings.add(Metric.CHECKOUT_DURATION, List.of(), lives.cells);
        readings.add(Metric.LEDGER_POST_DURATION, List.of(), posts.cells);
    }
}
