package pay.tessaly.engine.admission;

/** Once a node refuses much, it paces what it takes so that its own loops' turns stay short. */
public final class Intake {
    private static final double TURN_MS = 10;
    private static final double GAIN = 0.15;

    @FunctionalInterface
    public interface Turns {
        double slowestMs(long nowMs);
    }

    private final Turns turns;
    private final DecayingRate taken = new DecayingRate(3000);
    private final DecayingRate refused = new DecayingRate(1000);
    private boolean isPacing;
    private double tokens;
    private long updatedMs;

    Intake(Turns turns, long nowMs) {
        this.turns = turns;
        updatedMs = nowMs;
    }

    synchronized boolean admits(long nowMs) {
        advance(nowMs);
        return !isPacing || tokens >= 1;
    }

    synchronized void taken() {
        taken.add(1);
        tokens = Math.max(0, tokens - 1);
    }

    synchronized void refused() {
        refused.add(1);
    }

    private void advance(long nowMs) {
        long elapsedMs = nowMs - updatedMs;
        if (elapsedMs <= 0) {
            return;
        }
        updatedMs = nowMs;
        taken.pass(elapsedMs);
        refused.pass(elapsedMs);
        double perS = Math.max(10, taken.perS());
        double share = Math.min(1, refused.perS() / perS);
        if (share < 0.05) {
            isPacing = false;
            return;
        }
        double turn = turns.slowestMs(nowMs);
        double pressure = turn * share / TURN_MS;
        double g = 1 + GAIN * (1 / pressure - 1);
        if (isPacing) {
            tokens += g * perS * elapsedMs / 1000;
            isPacing = tokens < perS * PendingWrites.STALL_MS / 1000;
        } else if (pressure > 1) {
            isPacing = true;
            tokens = 0;
        }
    }
}
