package pay.tessaly.cluster.archive.control;

import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.placement.LastCut;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.statemachine.Reactor;

/** Takes one cut after another, for as long as this node leads the directory and the epoch lasts. */
final class Cutter {
    /** A new leader may understate the age by so much. */
    private static final long NOTED_AFTER_MS = 5000;

    private final Reactor reactor;
    private final Uplink uplink;
    private final CutPlan plan;

    /** When the last cut that was stored began, or else the first try. An earlier leader may have noted it. */
    private volatile long cutAtMs;

    private boolean hasCut;
    private boolean isCutting;
    private Cutting.@Nullable Taken last;

    Cutter(Reactor reactor, Uplink uplink, CutPlan plan) {
        this.reactor = reactor;
        this.uplink = uplink;
        this.plan = plan;
        long wallMs = reactor.loop().wallMs();
        cutAtMs = reactor.loop().nowMs()
                - Math.max(0, wallMs - LastCut.of(reactor.view().newest()).orElse(wallMs));
    }

    /** The change of the settings, if any, by which the next leader will know the age. */
    Map<String, String> noteFor(Placement placement) {
        long ageMs = ageMs(reactor.loop().nowMs());
        long atMs = reactor.loop().wallMs() - ageMs;
        OptionalLong noted = LastCut.of(placement);
        if (ageMs < NOTED_AFTER_MS) {
            return hasCut && noted.isPresent() ? LastCut.forgetting() : Map.of();
        }
        return noted.isEmpty() || (hasCut && atMs - noted.getAsLong() > NOTED_AFTER_MS)
                ? LastCut.noting(placement, atMs)
                : Map.of();
    }

    void tick() {
        if (!isCutting) {
            isCutting = true;
            long startedMs = reactor.loop().nowMs();
            new Cutting(reactor, uplink, plan, last, taken -> {
                        isCutting = false;
                        last = taken == null ? last : taken;
                        if (taken != null && taken.isWhole()) {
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
