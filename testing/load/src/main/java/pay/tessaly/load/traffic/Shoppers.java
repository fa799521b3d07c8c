package pay.tessaly.load.traffic;

import static pay.tessaly.load.history.RunClock.NEVER;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Response;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.plan.Capture;
import pay.tessaly.load.workload.Workload;

/** A worker's shoppers: they submit checkouts, send them twice, reuse their ids and read their status. */
final class Shoppers {
    private static final int QUICK_DUPLICATE_MS = 50;
    private static final int MIN_RESEND_MS = 1000;
    private static final int MAX_RESEND_MS = 30_000;
    private static final int MAX_READ_DELAY_MS = 10_000;

    /** The share of status reads that ignore a node's health, to catch stale answers from one that is cut off. */
    private static final double UNBALANCED_READ_SHARE = 0.05;

    private static final int ERRAND_SHIFT = 31;
    private static final int DUE_SHIFT = 33;
    private static final Errand[] ERRANDS = Errand.values();

    private enum Errand {
        DUPLICATE,
        CONFLICT,
        STATUS_READ,
        RELEASE
    }

    private final Stage stage;
    private final Client client;
    private final Checkouts checkouts;
    private final Witness witness;
    private final Shipments shipments;
    private final List<WindowMeter> meters;
    private final Workload.Client habits;
    private final SplittableRandom random;

    /** Due millisecond, errand and checkout in one long, since seconds' worth of them wait at once. */
    private final LongHeapPriorityQueue errands = new LongHeapPriorityQueue();

    Shoppers(Stage stage, Client client, Checkouts checkouts, Witness witness, List<WindowMeter> meters) {
        this.stage = stage;
        this.client = client;
        this.checkouts = checkouts;
        this.witness = witness;
        this.meters = meters;
        shipments = new Shipments(stage, client, checkouts, witness);
        habits = stage.workload().client();
        random = client.random();
    }

    /** A whole number with the given mean. */
    static int times(SplittableRandom random, double mean) {
        return mean == 0 ? 0 : (int) (mean + random.nextDouble());
    }

    void arrive(int checkout) {
        stage.progress().countOffered();
        witness.submit(checkout, new Arrival(checkout));
        if (times(random, habits.duplicateSubmit()) > 0) {
            int delayMs = random.nextBoolean()
                    ? random.nextInt(QUICK_DUPLICATE_MS)
                    : random.nextInt(MIN_RESEND_MS, MAX_RESEND_MS);
            plan(Errand.DUPLICATE, checkout, stage.plan().scheduledUs(checkout) / 1000 + delayMs);
        }
    }

    private final class Arrival implements Witness.SubmitListener {
        private final int checkout;
        private boolean timed;

        Arrival(int checkout) {
            this.checkout = checkout;
        }

        @Override
        public @Nullable String traceParent() {
            return traceParentOf(checkout);
        }

        @Override
        public void answered(Response response, boolean isLast) {
            boolean definite = Connections.isDefinite(response);
            if (!timed && (definite || isLast)) {
                timed = true;
                long scheduledUs = stage.plan().scheduledUs(checkout);
                long answeredUs = definite ? stage.nowUs() : NEVER;
                stage.progress().timeSubmit(answeredUs - scheduledUs);
                meters.forEach(meter -> meter.submit(scheduledUs, answeredUs));
            }
            if (Connections.isSaved(response)) {
                accepted(checkout);
            } else if (Connections.isRefused(response)) {
                stage.progress().countRefused();
                stage.history().refuse(checkout);
            }
        }
    }

    private @Nullable String traceParentOf(int checkout) {
        return stage.history().isTraced(checkout) ? stage.history().traces().traceParent(checkout) : null;
    }

    private void accepted(int checkout) {
        stage.progress().countAccepted();
        stage.history().accept(checkout);
        long nowMs = stage.nowUs() / 1000;
        Capture capture = stage.plan().capture(checkout);
        if (capture == Capture.SHIPPED || capture == Capture.CANCELED) {
            long afterMs = (long) (random.nextDouble() * habits.manualCapture().withinS() * 1000);
            plan(Errand.RELEASE, checkout, nowMs + afterMs);
        } else if (capture == Capture.AUTOMATIC && stage.history().isFollowed(checkout)) {
            witness.follow(checkout, traceParentOf(checkout), () -> {});
        }
        long submitMs = stage.plan().scheduledUs(checkout) / 1000;
        for (int reads = times(random, habits.statusReadsPerCheckout()); reads > 0; reads--) {
            plan(Errand.STATUS_READ, checkout, Math.max(nowMs + 1, submitMs + random.nextInt(MAX_READ_DELAY_MS)));
        }
        if (times(random, habits.conflictingReuse()) > 0) {
            plan(Errand.CONFLICT, checkout, nowMs + random.nextInt(MIN_RESEND_MS, MAX_RESEND_MS));
        }
    }

    private void plan(Errand errand, int checkout, long dueMs) {
        if (dueMs * 1000 < stage.workload().durationUs()) {
            errands.enqueue((dueMs << DUE_SHIFT) | ((long) errand.ordinal() << ERRAND_SHIFT) | checkout);
        }
    }

    boolean hasErrands() {
        return !errands.isEmpty();
    }

    /** Runs the next errand if it is due, and says whether it was. */
    boolean runErrand(long nowUs) {
        if (errands.isEmpty() || (errands.firstLong() >>> DUE_SHIFT) * 1000 > nowUs) {
            return false;
        }
        long packed = errands.dequeueLong();
        int checkout = (int) packed & Integer.MAX_VALUE;
        switch (ERRANDS[(int) (packed >>> ERRAND_SHIFT) & 3]) {
            case DUPLICATE -> witness.submit(checkout, (_, _) -> {});
            case CONFLICT -> client.write(new Conflict(checkout));
            case RELEASE -> shipments.release(checkout);
            case STATUS_READ -> readStatus(checkout, (packed >>> DUE_SHIFT) * 1000);
        }
        return true;
    }

    private void readStatus(int checkout, long scheduledUs) {
        if (random.nextDouble() < UNBALANCED_READ_SHARE) {
            int node = random.nextInt(stage.nodes().count());
            if (stage.nodes().isSkipped(node)) {
                witness.read(checkout, node, 0, _ -> {});
            }
        }
        witness.read(checkout, Client.ANY_NODE, 0, answered -> {
            long answeredUs = answered ? stage.nowUs() : NEVER;
            meters.forEach(meter -> meter.read(scheduledUs, answeredUs));
        });
    }

    /** A saved checkout's id with another amount. */
    private final class Conflict implements Client.Write {
        private final int checkout;

        Conflict(int checkout) {
            this.checkout = checkout;
        }

        @Override
        public String target() {
            return checkouts.path(checkout);
        }

        @Override
        public byte[] body() {
            return checkouts.body(checkout, 1);
        }

        @Override
        public void sending() {}

        @Override
        public void answered(Response response, boolean isLast) {
            boolean rejected = response.status() == 409
                    && new String(response.body(), StandardCharsets.UTF_8).contains("\"id_reused\"");
            if (Connections.isDefinite(response) && !Connections.isRefused(response) && !rejected) {
                checkouts
                        .sightings()
                        .broken(
                                Promise.ID_REUSE,
                                checkout,
                                "was sent with another amount and got " + Client.quote(response));
            }
        }
    }
}
