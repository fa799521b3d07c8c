package pay.tessaly.engine.metrics;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import pay.tessaly.engine.metrics.StepMeters.Step;
import pay.tessaly.money.checkout.Checkout;

/** Times the steps of a sample of one leader's automatic checkouts, for as long as they head for completion. */
public final class StepSampler {
    private static final int ONE_IN = 16;

    private record Running(Step step, long sinceMs, long admittedMs) {}

    private final StepMeters meters;
    private final LongSupplier clockMs;
    private final Map<String, Running> running = new HashMap<>();

    public StepSampler(StepMeters meters, LongSupplier clockMs) {
        this.meters = meters;
        this.clockMs = clockMs;
    }

    /** A string keeps its hash, so the other checkouts cost one comparison. */
    private static boolean isSampled(String id) {
        return id.hashCode() % ONE_IN == 0;
    }

    public void admitted(String id) {
        if (isSampled(id)) {
            running.put(id, new Running(Step.ADMISSION, clockMs.getAsLong(), clockMs.getAsLong()));
        }
    }

    public void changed(Checkout checkout) {
        if (isSampled(checkout.key())) {
            boolean waits = checkout.order().manualCapture() || checkout.isIdle();
            reached(checkout.key(), waits ? Checkout.Phase.HELD : checkout.phase());
        }
    }

    void reached(String id, Checkout.Phase phase) {
        Running before = running.remove(id);
        if (before == null) {
            return;
        }
        switch (phase) {
            case AUTHORIZING -> running.put(id, advance(before, Step.AUTHORIZATION));
            case CAPTURING -> running.put(id, advance(before, Step.CAPTURE));
            case POSTING -> running.put(id, advance(before, Step.OUTBOX));
            case COMPLETED -> {
                meters.took(before.step, clockMs.getAsLong() - before.sinceMs);
                meters.completed(clockMs.getAsLong() - before.admittedMs);
            }
            case HELD, RELEASING, UNDOING, COMPENSATED -> {}
        }
    }

    private Running advance(Running before, Step next) {
        if (before.step == next) {
            return before;
        }
        long nowMs = clockMs.getAsLong();
        meters.took(before.step, nowMs - before.sinceMs);
        return new Running(next, nowMs, before.admittedMs);
    }
}
