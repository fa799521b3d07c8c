package pay.tessaly.load.report;

import java.util.List;
import java.util.Map;
import pay.tessaly.load.workload.Pass.Window;

/** A stretch of a run that gets figures of its own, which leave nothing out and decide no verdict. */
public record Period(String name, double fromS, double toS) {
    /** The time before a fault that its figures are set against, and that a cluster has to notice a slow node. */
    private static final double LEAD_S = 10;

    private static final double REJOIN_S = 20;

    /** The second period holds the third, so that one figure covers all that the fault cost. */
    static List<Period> aroundFault(double fromS, double toS) {
        return List.of(
                new Period("before a fault", fromS - LEAD_S, fromS),
                new Period("fault and rejoin", fromS, toS + REJOIN_S),
                new Period("rejoin", toS, toS + REJOIN_S));
    }

    public static List<Period> aroundSlowNode(double fromS, double toS) {
        return List.of(
                new Period("before slow node", fromS - LEAD_S, fromS),
                new Period("slow node, start", fromS, Math.min(toS, fromS + LEAD_S)),
                new Period("slow node, rest", fromS + LEAD_S, toS),
                new Period("after slow node", toS, toS + REJOIN_S));
    }

    /** It may come out empty. */
    Period within(double durationS) {
        return new Period(name, Math.max(0, fromS), Math.min(durationS, toS));
    }

    Window window() {
        return new Window(fromS, toS, Map.of());
    }
}
