package pay.tessaly.load.traffic;

import pay.tessaly.load.history.History;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.plan.Plan;
import pay.tessaly.load.workload.Workload;

/** What all workers of a run share. */
record Stage(History history, RunClock clock, Nodes nodes, Nodes gateways, Progress progress) {
    Plan plan() {
        return history.plan();
    }

    Workload workload() {
        return plan().workload();
    }

    long nowUs() {
        return clock.nowUs();
    }

    /** Even the last arrival is overdue, so trying again can't change the verdict. */
    boolean isPastHope() {
        return nowUs() > workload().pass().dueUs(workload().durationUs());
    }
}
