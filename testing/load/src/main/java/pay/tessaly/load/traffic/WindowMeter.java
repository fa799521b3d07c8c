package pay.tessaly.load.traffic;

import pay.tessaly.load.history.Latencies;
import pay.tessaly.load.workload.Pass.Window;

/** What the clients measured of the requests first scheduled in one window. Each worker has its own. */
public final class WindowMeter {
    private final Window window;
    private final Latencies submits = new Latencies();
    private final Latencies reads = new Latencies();
    private long payoutGroups;
    private long payoutGroupsAccepted;

    public WindowMeter(Window window) {
        this.window = window;
    }

    void submit(long scheduledUs, long answeredUs) {
        if (window.covers(scheduledUs)) {
            submits.add(answeredUs - scheduledUs);
        }
    }

    void read(long scheduledUs, long answeredUs) {
        if (window.covers(scheduledUs)) {
            reads.add(answeredUs - scheduledUs);
        }
    }

    void payoutGroup(long scheduledUs, boolean accepted) {
        if (window.covers(scheduledUs)) {
            payoutGroups++;
            payoutGroupsAccepted += accepted ? 1 : 0;
        }
    }

    void addAll(WindowMeter other) {
        submits.addAll(other.submits);
        reads.addAll(other.reads);
        payoutGroups += other.payoutGroups;
        payoutGroupsAccepted += other.payoutGroupsAccepted;
    }

    public Window window() {
        return window;
    }

    public Latencies submits() {
        return submits;
    }

    public Latencies reads() {
        return reads;
    }

    /** NaN if no group was sent. */
    public double payoutGroupsAcceptedShare() {
        return (double) payoutGroupsAccepted / payoutGroups;
    }
}
