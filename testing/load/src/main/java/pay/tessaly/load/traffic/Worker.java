package pay.tessaly.load.traffic;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import pay.tessaly.load.history.Latencies;
import pay.tessaly.load.plan.Plan;

/** One event loop's share of the traffic. Arrivals are sent when they are due, whatever became of earlier ones. */
final class Worker {
    private static final long TICK_US = 500;

    /** A worker that has fallen behind still reads its sockets between batches. */
    private static final int MAX_STEPS_A_TICK = 1000;

    private static final int MIN_CONNECTIONS_A_NODE = 8;
    private static final int MIN_OPEN_SWEEP_READS = 256;
    private static final int OPEN_SWEEP_READS_A_PART = 2048;

    private final Stage stage;
    private final EventLoop loop;
    private final int first;
    private final int end;
    private final CompletableFuture<Void> failure;
    private final CompletableFuture<Void> quiet = new CompletableFuture<>();
    private final List<WindowMeter> meters;
    private final Client client;
    private final Witness checkoutWitness;
    private final Witness transferWitness;
    private final Shoppers shoppers;
    private final Merchants merchants;
    private final Marketplace marketplace;
    private final Latencies lateness = new Latencies();
    private int next;

    Worker(
            Stage stage,
            int index,
            EventLoop loop,
            List<WindowMeter> meters,
            Set<Integer> sellersBeingPaid,
            CompletableFuture<Void> failure) {
        this.stage = stage;
        this.loop = loop;
        this.meters = meters;
        this.failure = failure;
        Plan plan = stage.plan();
        first = plan.firstOfWorker(index);
        end = plan.firstOfWorker(index + 1);
        next = first;
        int perNode = Math.ceilDiv(
                MIN_CONNECTIONS_A_NODE, plan.workers() * plan.part().count());
        client = new Client(
                stage, loop, new Connections(loop, stage.nodes(), perNode), plan.clientRandom(index), failure);
        Completions completions = new Completions();
        Checkouts checkouts = new Checkouts(stage.history(), stage.clock(), completions);
        checkoutWitness = new Witness(stage, client, checkouts);
        transferWitness = new Witness(stage, client, new Transfers(stage.history()));
        shoppers = new Shoppers(stage, client, checkouts, checkoutWitness, meters);
        merchants = new Merchants(stage, client, transferWitness, completions, meters, sellersBeingPaid);
        marketplace = new Marketplace(stage, client, new Connections(loop, stage.gateways(), 1));
    }

    /** Completes when all is sent and answered, and all that was followed is final or overdue. */
    CompletableFuture<Void> play() {
        loop.execute(this::tick);
        return quiet;
    }

    private void tick() {
        int steps = 0;
        try {
            long nowUs = stage.nowUs();
            while (steps < MAX_STEPS_A_TICK && step(nowUs)) {
                steps++;
            }
            if (nowUs >= stage.workload().durationUs() && next == end && !shoppers.hasErrands() && client.isIdle()) {
                quiet.complete(null);
                return;
            }
        } catch (RuntimeException e) {
            failure.completeExceptionally(e);
            return;
        }
        loop.schedule(this::tick, steps == MAX_STEPS_A_TICK ? 1 : TICK_US, TimeUnit.MICROSECONDS);
    }

    private boolean step(long nowUs) {
        boolean ranErrand = shoppers.runErrand(nowUs);
        if (next == end || stage.plan().scheduledUs(next) > nowUs) {
            return ranErrand;
        }
        lateness.add(nowUs - stage.plan().scheduledUs(next));
        shoppers.arrive(next);
        merchants.keepPace(next);
        marketplace.keepPace(next);
        next++;
        return true;
    }

    /** Reads every id that this worker ever sent. */
    CompletableFuture<Void> sweep() {
        int openReads = Math.max(
                MIN_OPEN_SWEEP_READS, OPEN_SWEEP_READS_A_PART / stage.plan().workers());
        return CompletableFuture.completedFuture(null)
                .thenComposeAsync(
                        _ -> new Sweep(
                                        stage,
                                        client,
                                        checkoutWitness,
                                        IntStream.range(first, end).iterator())
                                .start(openReads),
                        loop)
                .thenComposeAsync(
                        _ -> new Sweep(
                                        stage,
                                        client,
                                        transferWitness,
                                        merchants.transfers().iterator())
                                .start(openReads),
                        loop)
                .thenComposeAsync(_ -> marketplace.sweep(), loop);
    }

    List<WindowMeter> meters() {
        return meters;
    }

    Latencies lateness() {
        return lateness;
    }
}
