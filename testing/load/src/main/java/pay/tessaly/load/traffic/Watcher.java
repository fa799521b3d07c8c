package pay.tessaly.load.traffic;

import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import pay.tessaly.client.Owners;
import pay.tessaly.http.Response;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.RunClock;

/** Watches the cluster beside the traffic: readiness probes, unknown outcomes, and the trial balance under load. */
final class Watcher {
    private static final long PROBE_ROUND_MS = 250;
    private static final long PROBE_TIMEOUT_MS = 750;

    /** A thousand nodes are each probed once a second, and a small cluster four times. */
    private static final int MAX_PROBES_A_ROUND = 250;

    private static final long TRIAL_BALANCE_MS = 500;

    private final Stage stage;
    private final EventLoop loop;
    private final Connections connections;
    private final SplittableRandom random = new SplittableRandom(0);
    private final long[] unknownOutcomes;
    private int nextProbed;
    private volatile long unknownNow;
    private volatile long unknownPeak = -1;

    Watcher(Stage stage, EventLoop loop) {
        this.stage = stage;
        this.loop = loop;
        connections = new Connections(loop, stage.nodes(), 1);
        unknownOutcomes = new long[stage.nodes().count()];
    }

    void start() {
        loop.scheduleWithFixedDelay(this::probe, 0, PROBE_ROUND_MS, TimeUnit.MILLISECONDS);
        loop.scheduleWithFixedDelay(this::sampleUnknownOutcomes, 0, 1, TimeUnit.SECONDS);
        if (stage.workload().client().realism().toOwners()) {
            loop.scheduleWithFixedDelay(this::askForOwners, 0, 1, TimeUnit.SECONDS);
        }
        long periodMs = TRIAL_BALANCE_MS * stage.plan().part().count();
        loop.scheduleWithFixedDelay(this::checkTrialBalance, periodMs, periodMs, TimeUnit.MILLISECONDS);
    }

    long unknownNow() {
        return unknownNow;
    }

    /** The most gateway operations with an unknown outcome at once, over all nodes; -1 if no node ever said. */
    long unknownPeak() {
        return unknownPeak;
    }

    private void probe() {
        Nodes nodes = stage.nodes();
        for (int probes = Math.min(nodes.count(), MAX_PROBES_A_ROUND); probes > 0; probes--) {
            int node = nextProbed;
            nextProbed = (node + 1) % nodes.count();
            connections.get(node, "/readyz", PROBE_TIMEOUT_MS, response -> {
                if (response.status() != 200) {
                    nodes.failed(node);
                }
            });
        }
    }

    private void sampleUnknownOutcomes() {
        unknownNow = Arrays.stream(unknownOutcomes).sum();
        if (unknownPeak >= 0) {
            unknownPeak = Math.max(unknownPeak, unknownNow);
        }
        for (int index = 0; index < unknownOutcomes.length; index++) {
            int node = index;
            connections.get(node, "/v1/node", PROBE_TIMEOUT_MS, response -> {
                unknownOutcomes[node] = 0;
                ifAnswered("/v1/node", response, body -> {
                    unknownOutcomes[node] = Json.MAPPER
                            .readTree(body)
                            .required("unknown_outcomes")
                            .longValue();
                    unknownPeak = Math.max(unknownPeak, 0);
                });
            });
        }
    }

    private void askForOwners() {
        for (int index = 0; index < stage.nodes().count(); index++) {
            int node = index;
            connections.get(
                    node,
                    Owners.PATH,
                    PROBE_TIMEOUT_MS,
                    response -> ifAnswered(
                            Owners.PATH,
                            response,
                            body -> stage.nodes().owners.learn(node, Json.MAPPER.readTree(body))));
        }
    }

    private void checkTrialBalance() {
        String target = "/v1/trial-balance";
        connections.get(
                stage.nodes().pick(random, Nodes.NONE),
                target,
                Connections.SILENCE_MS,
                response -> ifAnswered(
                        target,
                        response,
                        body -> Json.trialBalance(body).forEach((currency, totals) -> {
                            if (totals.balance() != 0) {
                                String when = RunClock.show(stage.nowUs());
                                stage.history()
                                        .findings()
                                        .broken(
                                                Promise.TOTALS,
                                                "the " + currency + " trial balance at " + when + " had " + totals);
                            }
                        })));
    }

    private void ifAnswered(String target, Response response, Consumer<byte[]> reader) {
        try {
            if (response.status() == 200) {
                reader.accept(response.body());
            }
        } catch (RuntimeException e) {
            stage.history()
                    .findings()
                    .broken(Promise.PROTOCOL, target + " had a bad answer: " + Client.quote(response));
        }
    }
}
