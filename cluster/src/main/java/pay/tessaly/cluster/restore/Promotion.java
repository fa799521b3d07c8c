package pay.tessaly.cluster.restore;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Base;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;

/**
 * Makes a standby the successor of the cluster that it was restored from: see {@link Succession}. From then on a restore reads
 * the standby's archive, so that must be whole first.
 */
public final class Promotion {
    private static final int LISTINGS_AT_ONCE = 64;

    public enum Outcome {
        CLAIMED,
        /** Its first bases, or its first cut, are still being stored. */
        ARCHIVE_NOT_WHOLE,
        /** Another restore of the same archive was promoted. */
        SUPERSEDED
    }

    private final ObjectStore store;
    private final Placement placement;
    private final Names.Epoch epoch;
    private final ArchiveSetting.Stage stage;

    public Promotion(ObjectStore store, Placement placement, ArchiveSetting archive) {
        this.store = store;
        this.placement = placement;
        stage = archive.stage();
        epoch = new Names(placement.clusterId()).epoch(archive.epoch());
    }

    /** It can be repeated. */
    public CompletableFuture<Outcome> claim(long predecessor, long wallMs) {
        String name = new Names(predecessor).successor();
        return isStoredFrom(0)
                .thenCompose(isWhole -> !isWhole || !stage.protects()
                        ? CompletableFuture.completedFuture(Outcome.ARCHIVE_NOT_WHOLE)
                        : store.putIfAbsent(name, new Mark(wallMs, placement.clusterId()).toBytes())
                                .thenCompose(_ -> store.get(name))
                                .thenApply(mark -> Mark.read(new Decoder(mark.orElseThrow()))
                                                        .by()
                                                == placement.clusterId()
                                        ? Outcome.CLAIMED
                                        : Outcome.SUPERSEDED));
    }

    private CompletableFuture<Boolean> isStoredFrom(int first) {
        List<Shard> shards = placement.workingShards();
        if (first >= shards.size()) {
            return CompletableFuture.completedFuture(true);
        }
        Stream<CompletableFuture<Boolean>> listings =
                shards.stream().skip(first).limit(LISTINGS_AT_ONCE).map(shard -> isStored(shard.id()));
        return listings.reduce((one, other) -> one.thenCombine(other, Boolean::logicalAnd))
                .orElseThrow()
                .thenCompose(
                        all -> all ? isStoredFrom(first + LISTINGS_AT_ONCE) : CompletableFuture.completedFuture(false));
    }

    private CompletableFuture<Boolean> isStored(int shard) {
        return shard == Shard.DIRECTORY_ID
                ? store.list(epoch.placements())
                        .thenApply(listing -> !Names.numbersIn(listing).isEmpty())
                : store.list(epoch.bases(shard))
                        .thenApply(listing -> !Base.Name.allIn(listing, shard).isEmpty());
    }
}
