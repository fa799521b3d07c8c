package pay.tessaly.api.backup;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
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
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.recovery.RecoveryStage;

/**
 * Promotes a cluster that was restored from an archive. A snapshot of the store looks just like the store of a cluster that was lost when it
 * was taken. So the cluster goes live only on the operator's word that the archive ends where the old one did, and with proof about the {@link OldNodes}.
 */
record StandbyPromotion(ArchiveControl archive, OldNodes oldNodes, UnarchivedPayments unarchived) {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyPromotion.class);
    private static final long STORE_LIMIT_MS = 5000;

    /** One that went into a recovery without proof about the old nodes can be given it now. */
    void promote(Exchange exchange, Fields body, Runnable then) {
        boolean isFenced = OldNodes.isProofIn(body);
        if (StandbySetting.isOn(exchange.placement())) {
            promoteStandby(exchange, body, isFenced, then);
        } else if (isFenced && OldNodes.areUnfenced(exchange.placement())) {
            oldNodes.check(
                    exchange,
                    body,
                    () -> new DirectoryWrites(exchange).remove(OldNodes.UNFENCED, () -> exchange.onceSpread(then)));
        } else if (body.flag("recover") && RecoveryStage.of(exchange.placement()) == RecoveryStage.LIVE) {
            throw new Problem(
                    409,
                    "restore_finished",
                    "this cluster is live, so no recovery can begin; pause payouts, and see what `tpay reconcile` finds");
        } else {
            oldNodes.check(exchange, body, then);
        }
    }

    private void promoteStandby(Exchange exchange, Fields body, boolean isFenced, Runnable then) {
        Placement placement = exchange.placement();
        long predecessor = StandbySetting.predecessor(placement)
                .orElseThrow(() -> new Problem(
                        409,
                        "drill",
                        "this cluster is a drill, and the original may have gone on; restore again with --take-over"));
        boolean isKnownToLack = !RecoveryStage.of(placement).hasResumed();
        boolean saysItIsWhole = body.has("recover") && !body.flag("recover");
        String end = "the archive's last write was at " + Json.time(StandbySetting.lastWriteMs(placement));
        if (isKnownToLack && saysItIsWhole) {
            throw body.invalid(
                    "recover", "can't be false, since this archive is known to lack its cluster's last payments");
        }
        if (body.flag("without_feeds") && !body.has("recover")) {
            throw body.invalid("without_feeds", "needs recover");
        }
        if (saysItIsWhole && !isFenced) {
            throw OldNodes.unfenced();
        }
        Runnable succeed = () -> claim(exchange, predecessor, () -> endStandby(exchange, then));
        // From the claim on, a restore reads this cluster's archive, so that must already say that payments are
        // missing.
        Runnable recover = () -> beginRecovery(exchange, isFenced, succeed);
        oldNodes.check(exchange, body, () -> {
            if (isKnownToLack || body.flag("recover")) {
                recover.run();
            } else if (body.flag("without_feeds")) {
                succeed.run();
            } else {
                unarchived.find(exchange, isFenced, end, lacksPayments -> {
                    if (lacksPayments == saysItIsWhole) {
                        throw lacksPayments ? contradiction(end) : question(end);
                    }
                    (lacksPayments ? recover : succeed).run();
                });
            }
        });
    }

    private static Problem question(String end) {
        return new Problem(
                409,
                "end_unconfirmed",
                end
                        + ". Was the old cluster lost or taken over then? If so, run `tpay promote --no-recover`. If it may have gone on, as"
                        + " when this store is a copy or a snapshot, run `tpay promote --recover`. Run either "
                        + OldNodes.HOW_TO_FENCE);
    }

    private static Problem contradiction(String end) {
        return new Problem(
                409,
                "payments_missing",
                end + ", and a gateway's feed shows a payment that it lacks; run `tpay promote --recover`");
    }

    private static void beginRecovery(Exchange exchange, boolean isFenced, Runnable then) {
        LOG.warn("the archive may lack payments that its cluster made, so this one recovers them first");
        new DirectoryWrites(exchange)
                .revise(
                        "",
                        standby -> {
                            Map<String, String> changes = new TreeMap<>(recoveryOf(standby));
                            if (StandbySetting.isOn(standby)) {
                                changes.putAll(OldNodes.UNFENCED.to(!isFenced));
                            }
                            return changes;
                        },
                        then);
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
        new DirectoryWrites(exchange).remove(StandbySetting.SETTING, () -> {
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
