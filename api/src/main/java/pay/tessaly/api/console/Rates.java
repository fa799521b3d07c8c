package pay.tessaly.api.console;

import java.util.ArrayDeque;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.gather.Topic;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.metrics.NodeMeters;
import pay.tessaly.engine.metrics.Readings;

/**
 * Every node's gauges, and its counters as rates. Each node works out its own rates, against what it read when it was
 * last asked: a sum of counters would jump whenever a node restarted or failed to answer.
 */
final class Rates implements Topic<Readings> {
    /** Rates are counts for this long, so that a slow one doesn't round to nothing. */
    static final long PERIOD_MS = 1_000_000;

    /** An earlier reading is of no use for longer than this. */
    static final long MAX_WINDOW_MS = 15_000;

    private static final long WINDOW_MS = 4000;
    private static final long MIN_WINDOW_MS = 500;

    private record Sample(long atMs, Readings readings) {}

    /** Refusals are worded for this node's clients, and are read at any other. */
    private final String node;

    private final Reactor reactor;
    private final NodeMeters meters;

    /** At most one for each {@link #MIN_WINDOW_MS}. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    Rates(String node, Reactor reactor, NodeMeters meters) {
        this.node = node;
        this.reactor = reactor;
        this.meters = meters;
    }

    @Override
    public String name() {
        return "rates";
    }

    @Override
    public List<Part<Readings>> parts(Decoder question) {
        return List.of(then -> meters.read(
                reactor,
                readings -> then.accept(rates(readings)
                        .reword(Metric.REFUSALS, "this node", "the node " + node)
                        .keepKnownAt(reactor.view().placement().featureLevel()))));
    }

    private Readings rates(Readings readings) {
        Sample now = new Sample(reactor.loop().nowMs(), readings);
        samples.removeIf(sample -> now.atMs - sample.atMs > MAX_WINDOW_MS);
        Sample base = now;
        for (Sample sample : samples) {
            if (now.atMs - sample.atMs >= (base.atMs == now.atMs ? MIN_WINDOW_MS : WINDOW_MS)) {
                base = sample;
            }
        }
        if (samples.isEmpty() || now.atMs - samples.getLast().atMs >= MIN_WINDOW_MS) {
            samples.add(now);
        }
        return readings.growthSince(base.readings, (double) PERIOD_MS / Math.max(1, now.atMs - base.atMs));
    }

    @Override
    public Readings nothing() {
        return new Readings();
    }

    @Override
    public Readings merge(Readings sum, Readings other, Decoder question) {
        return sum.add(other);
    }

    @Override
    public Readings read(Decoder answer) {
        return Readings.read(answer);
    }
}
