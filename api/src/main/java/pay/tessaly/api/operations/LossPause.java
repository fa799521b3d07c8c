package pay.tessaly.api.operations;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.directory.SettingsReach;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.LossConsent;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.shard.Intake;
import pay.tessaly.engine.shard.Pause;

/** Pauses all intake, as an operator would, for the shards that are about to go on after a loss. It runs on reactor 0. */
public final class LossPause {
    private static final Logger LOG = LoggerFactory.getLogger(LossPause.class);
    private static final long STEP_MS = 100;

    private final Reactor reactor;
    private final SettingsReach reach;
    private final LossConsent consent;

    public LossPause(Reactor reactor, SettingsReach reach, LossConsent consent) {
        this.reactor = reactor;
        this.reach = reach;
        this.consent = consent;
    }

    public void start() {
        consent.pauseBy(() -> reactor.loop().execute(this::step));
    }

    private void step() {
        Placement placement = reactor.view().newest();
        for (Intake kind : Intake.values()) {
            Pause now = kind.pause().in(placement);
            if (!now.byOperator()) {
                var pause = DirectoryCommand.Configure.of(
                        reactor.loop().random().nextLong(), kind.pause(), now.withOperator(true));
                reactor.router()
                        .write(Shard.DIRECTORY_ID, pause, _ -> reactor.loop().schedule(STEP_MS, this::step));
                return;
            }
        }
        reach.spread(_ -> {
            LOG.warn("all intake is paused, since a loss of data was accepted; reconcile, and then run `tpay resume`");
            consent.onPaused(reactor.loop().nowMs());
        });
    }
}
