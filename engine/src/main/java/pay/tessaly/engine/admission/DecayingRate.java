package pay.tessaly.engine.admission;

/** Events a second, as an exponentially weighted average. */
final class DecayingRate {
    private final double windowMs;
    private double count;

    DecayingRate(double windowMs) {
        this.windowMs = windowMs;
    }

    void pass(long elapsedMs) {
        count *= Math.exp(-elapsedMs / windowMs);
    }

    /** It never falls below zero. */
    void add(double events) {
        count = Math.max(0, count + events);
    }

    void set(double perS) {
        count = perS * windowMs / 1000;
    }

    /** About how many there were in the last window. */
    double count() {
        return count;
    }

    double perS() {
        return count * 1000 / windowMs;
    }
}
