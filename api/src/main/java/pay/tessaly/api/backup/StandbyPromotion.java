package pay.tessaly.api.backup;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.cluster.archive.control.ArchiveControl;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.restore.Promotion;
import pay.tessaly.engine.recovery.RecoveryStage;

/** Promotes a cluster that was restored from an archive. One that has lost nothing is live at once. */
record StandbyPromotion(ArchiveControl archive, UnarchivedPayments unarchived) {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyPromotion.class);
    private static final long STORE_LIMIT_MS = 5000;

    void promote(Exchange exchange, Fields body, Runnable then) {
        Placement placement = exchange.placement();
        long predecessor = StandbySetting.predecessor(placement)
                .orElseThrow(() -> new Problem(
                        409,
                        "drill",
                        "this cluster is a drill, and the original may have gone on; restore again with --take-over"));
        boolean isRecovering = !RecoveryStage.of(placement).hasResumed();
        Runnable succeed = () -> claim(exchange, predecessor, () -> endStandby(exchange, then));
        // From the claim on, a restore reads this cluster's archive, so that must already say that payments are
        // missing.
        Consumer<Boolean> decided = recovers -> {
            if (recovers) {
                beginRecovery(exchange, succeed);
            } else {
                succeed.run();
            }
        };
        if (isRecovering && body.has("recover") && !body.flag("recover")) {
            throw body.invalid(
                    "recover", "can't be false, since this archive is known to lack its cluster's last payments");
        } else if (isRecovering || body.has("recover")) {
            decided.accept(isRecovering || body.flag("recover"));
        } else if (placement.settings().containsKey(StandbySetting.FROM_COPY)) {
            throw new Problem(
                    409,
                    "may_be_copy",
                    placement.settings().get(StandbySetting.FROM_COPY)
                            + ". The old nodes may have gone on past its seal; run `tpay promote --recover`,"
                            + " or `--no-recover` if it has all that they ever wrote, and they have stopped for good");
        } else {
            unarchived.find(exchange, decided);
        }
    }

    private static void beginRecovery(Exchange exchange, Runnable then) {
        LOG.warn("the archive may lack payments that its cluster made, so this one recovers them first");
        new DirectoryWrites(exchange).revise("", StandbyPromotion::recoveryOf, then);
    }

    private static Map<String, String> recoveryOf(Placement standby) {
        if (!StandbySetting.isOn(standby) || !RecoveryStage.of(standby).hasResumed()) {
            return Map.of();
        }
        Map<String, String> changes = RestoredSettings.forRecovery(standby, StandbySetting.archivedUpToMs(standby));
        RecoveryStage.carriedOver(standby, standby.clusterId()).keySet().forEach(name -> changes.put(name, ""));
        return changes;
    }

    private static void endStandby(Exchange exchange, Runnable then) {
        exchange.configure(StandbySetting.NAME, "", () -> {
            LOG.info("the key {} promoted this cluster", exchange.keyName());
            exchange.onceSpread(then);
        });
    }

    private void claim(Exchange exchange, long predecessor, Runnable then) {
        Loop loop = exchange.reactor().loop();
        Uplink uplink = requireNonNull(archive.uplink(loop));
        exchange.noteEffect();
        AtomicBoolean isOpen = new AtomicBoolean(true);
        new Promotion(uplink, uplink.calls(loop, isOpen::get), exchange.placement())
                .claim(predecessor, loop.wallMs(), (outcome, stored) -> {
                    isOpen.set(false);
                    exchange.run(() -> onClaim(outcome, stored, then));
                });
        loop.schedule(STORE_LIMIT_MS, () -> {
            if (isOpen.getAndSet(false)) {
                String problem = uplink.problem(loop.nowMs());
                refuse(exchange, problem.isEmpty() ? "it is slow, or fails" : problem);
            }
        });
    }

    private static void refuse(Exchange exchange, String why) {
        exchange.run(() -> {
            throw Problem.unavailable("a promotion needs the archive's store: " + why);
        });
    }

    private static void onClaim(Promotion.Outcome outcome, int stored, Runnable then) {
        switch (outcome) {
            case CLAIMED -> then.run();
            case ARCHIVE_NOT_WHOLE ->
                throw Problem.unavailable("the cluster has yet to store each of its shards (at step " + stored + ')');
            case SUPERSEDED ->
                throw new Problem(
                        409, "superseded", "another restore of the same archive was promoted; stop these nodes");
        }
    }
}
