package pay.tessaly.cluster.archive.control;

import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.statemachine.Reactor;

/** Takes one cut after another, for as long as this node leads the directory and the epoch lasts. */
final class Cutter {
    private final Reactor reactor;
    private final Uplink uplink;
    private final CutPlan plan;

    /** When the last cut that was stored began, or else the first try. */
    private volatile long cutAtMs;

    private boolean hasCut;
    private boolean isCutting;

    Cutter(Reactor reactor, Uplink uplink, CutPlan plan) {
        this.reactor = reactor;
        this.uplink = uplink;
        this.plan = plan;
        cutAtMs = reactor.loop().nowMs();
    }

    void tick() {
        if (!isCutting) {
            isCutting = true;
            long startedMs = reactor.loop().nowMs();
            new Cutting(reactor, uplink, plan, isStored -> {
                        isCutting = false;
                        if (isStored) {
                            hasCut = true;
                            cutAtMs = startedMs;
                        }
                    })
                    .start();
        }
    }

    boolean isFor(Uplink other) {
        return uplink == other;
    }

    boolean hasCut() {
        return hasCut;
    }

    /** On any reactor. */
    long ageMs(long nowMs) {
        return Math.max(0, nowMs - cutAtMs);
    }
}
