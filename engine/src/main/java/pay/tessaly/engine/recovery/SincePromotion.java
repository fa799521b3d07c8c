package pay.tessaly.engine.recovery;

import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.Gateways;

/**
 * The least time since the lost cluster stopped, by one leader's steady clock. A search made too soon could miss that
 * cluster's last request, and the payment would be made twice. The first leader to have waited long enough saves that
 * in the settings, so that later ones need not wait again.
 */
final class SincePromotion {
    /** By when the lost cluster's last request has run, and shows even in a search that lags 30 s. */
    private static final long PROOF_AFTER_MS = 65_000;

    private static final long SAVE_EVERY_MS = 5000;
    private static final long NEVER = Long.MAX_VALUE;

    private final Reactor reactor;
    private final Gateways gateways;
    private long promotedMs = NEVER;
    private boolean isTelling;

    SincePromotion(Reactor reactor, Gateways gateways) {
        this.reactor = reactor;
        this.gateways = gateways;
    }

    /** A slower gateway's extra time doesn't count. */
    long ms() {
        return hasSeenPromotion()
                ? Math.max(
                        0,
                        reactor.loop().nowMs()
                                - promotedMs
                                - gateways.weakestProfile().extraWaitMs())
                : 0;
    }

    private boolean hasSeenPromotion() {
        Placement placement = reactor.view().placement();
        RecoveryStage stage = RecoveryStage.of(placement);
        long nowMs = reactor.loop().nowMs();
        long extraMs = gateways.weakestProfile().extraWaitMs();
        if (hasWaited(placement)) {
            promotedMs = Math.min(promotedMs, nowMs - extraMs - PROOF_AFTER_MS);
        } else if (stage == RecoveryStage.REPLAYING) {
            promotedMs = Math.min(promotedMs, nowMs);
        }
        return promotedMs != NEVER;
    }

    private static boolean hasWaited(Placement placement) {
        return RecoveryStage.of(placement).hasResumed() || RecoveryStage.hasOutwaited(placement);
    }

    /** Whether a search that starts now shows all that the lost cluster asked for. */
    boolean isOutwaited() {
        return ms() >= PROOF_AFTER_MS
                && !LaterGateways.areInDoubt(reactor.view().placement());
    }

    void tick() {
        if (!isTelling && hasSeenPromotion()) {
            isTelling = true;
            tellOnceOutwaited();
        }
    }

    /**
     * The timer runs on after this replica stops leading. A successor counts from its own start, so with frequent
     * elections the wait would never end.
     */
    private void tellOnceOutwaited() {
        Placement placement = reactor.view().placement();
        if (hasWaited(placement)) {
            return;
        }
        long leftMs = PROOF_AFTER_MS - ms();
        if (leftMs <= 0) {
            var news = DirectoryCommand.Configure.of(
                    reactor.loop().random().nextLong(), RecoveryStage.OUTWAITED, placement.clusterId());
            reactor.router().write(Shard.DIRECTORY_ID, news, _ -> {});
        }
        reactor.loop().schedule(leftMs <= 0 ? SAVE_EVERY_MS : Math.min(leftMs, SAVE_EVERY_MS), this::tellOnceOutwaited);
    }
}
