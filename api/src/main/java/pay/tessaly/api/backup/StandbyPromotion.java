package pay.tessaly.api.backup;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.restore.Promotion;

/** Promotes a cluster that was restored from an archive. It has lost nothing, so it is live at once. */
record StandbyPromotion(Function<String, ObjectStore> archives) {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyPromotion.class);
    private static final long STORE_LIMIT_MS = 5000;

    void promote(Exchange exchange, Runnable then) {
        Placement placement = exchange.placement();
        long predecessor = StandbySetting.predecessor(placement)
                .orElseThrow(() -> new Problem(
                        409,
                        "drill",
                        "this cluster is a drill, and the original may have gone on; restore again with --take-over"));
        ArchiveSetting archive = requireNonNull(ArchiveSetting.of(placement));
        Loop loop = exchange.reactor().loop();
        var claim = new Promotion(archives.apply(archive.url()), placement, archive).claim(predecessor, loop.wallMs());
        ObjectStore.then(
                claim,
                loop,
                outcome -> exchange.run(() -> onClaim(exchange, outcome, then)),
                failure -> refuse(exchange, String.valueOf(failure.getMessage())));
        loop.schedule(STORE_LIMIT_MS, () -> {
            if (!claim.isDone()) {
                refuse(exchange, "it doesn't answer");
            }
        });
    }

    private static void refuse(Exchange exchange, String why) {
        exchange.run(() -> {
            throw Problem.unavailable("a promotion needs the archive's store: " + why);
        });
    }

    private static void onClaim(Exchange exchange, Promotion.Outcome outcome, Runnable then) {
        switch (outcome) {
            case CLAIMED ->
                exchange.configure(StandbySetting.NAME, "", () -> {
                    LOG.info("the key {} promoted this cluster", exchange.keyName());
                    exchange.onceSpread(then);
                });
            case ARCHIVE_NOT_WHOLE -> throw Problem.unavailable("the cluster has yet to store each of its shards");
            case SUPERSEDED ->
                throw new Problem(
                        409, "superseded", "another restore of the same archive was promoted; stop these nodes");
        }
    }
}
