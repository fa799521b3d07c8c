package pay.tessaly.load.traffic;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.trace.Traces;

/** Fetches the nodes' spans while the run goes on, since a node keeps only its newest. A release before 0.7 has none. */
final class SpanCollector {
    private static final long PERIOD_MS = 1000;

    /** Quick exchanges with idle nodes place their clocks. */
    private static final int LAST_ROUNDS = 20;

    private final Stage stage;
    private final EventLoop loop;
    private final Connections connections;

    /** For each node. Two requests from one position would bring its spans twice. */
    private final CompletableFuture<?>[] requests;

    SpanCollector(Stage stage, EventLoop loop) {
        this.stage = stage;
        this.loop = loop;
        connections = new Connections(loop, stage.nodes(), 1);
        requests = IntStream.range(0, stage.nodes().count())
                .mapToObj(_ -> CompletableFuture.completedFuture(null))
                .toArray(CompletableFuture<?>[]::new);
    }

    /** Calls the task, and then fetches the last spans. */
    void collectDuring(Traffic.Phase task) throws InterruptedException {
        var polls = loop.scheduleWithFixedDelay(this::askAll, 0, PERIOD_MS, TimeUnit.MILLISECONDS);
        task.run();
        polls.cancel(false);
        long endUs = stage.nowUs() + 1000 * PERIOD_MS;
        // The first round may only join requests that were already under way.
        for (int round = 0; round < 2 || (round < LAST_ROUNDS && stage.nowUs() < endUs); round++) {
            CompletableFuture.supplyAsync(this::askAll, loop).join().join();
        }
    }

    private CompletableFuture<Void> askAll() {
        for (int node = 0; node < requests.length; node++) {
            if (requests[node].isDone() && !stage.nodes().isSkipped(node)) {
                requests[node] = ask(node);
            }
        }
        return CompletableFuture.allOf(requests);
    }

    private CompletableFuture<Void> ask(int node) {
        Traces traces = stage.history().traces();
        CompletableFuture<Void> done = new CompletableFuture<>();
        String target = traces.nextTarget(node);
        long askedUs = stage.nowUs();
        connections.get(node, target, 2 * PERIOD_MS, response -> {
            long answeredUs = stage.nowUs();
            try {
                if (response.status() == 200) {
                    traces.learn(node, askedUs, Json.MAPPER.readTree(response.body()), answeredUs);
                }
            } catch (RuntimeException e) {
                stage.history()
                        .findings()
                        .broken(Promise.PROTOCOL, target + " had a bad answer: " + Client.quote(response));
            }
            done.complete(null);
        });
        return done;
    }
}
