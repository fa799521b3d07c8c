package pay.tessaly.cluster.restore;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.archive.layout.StoredPlacement;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.store.ShardFiles;

/**
 * Which cluster in a store is the live one, and how another takes its place. A take-over seals the old cluster, and opens an
 * archive for a new one that names it as its predecessor. That may be repeated, so several can stand by for one place. The first
 * to be promoted writes itself into the old archive as the successor, and the others can then never be.
 */
public final class Succession {
    private final BlockingStore store;

    public Succession(BlockingStore store) {
        this.store = store;
    }

    /** @param folder the folder or name of the cluster that is meant, if the operator gave one */
    public ArchivedCluster liveCluster(@Nullable String folder) {
        List<ArchivedCluster> live = Names.clustersIn(store.list("")).stream()
                .filter(this::isLive)
                .flatMap(names -> ArchivedCluster.find(store, names).stream())
                .toList();
        List<ArchivedCluster> meant = live.stream()
                .filter(cluster -> folder == null
                        || folder.equals(cluster.names().root())
                        || folder.equals(cluster.placement().placement().clusterName()))
                .toList();
        if (meant.size() == 1) {
            return meant.getFirst();
        }
        throw new RestoreException(
                live.isEmpty()
                        ? "no cluster has an archive there"
                        : "say with --cluster which of the archives there is meant:"
                                + live.stream().map(Succession::describe).collect(Collectors.joining()));
    }

    private static String describe(ArchivedCluster cluster) {
        StoredPlacement stored = cluster.placement();
        return "\n  --cluster %s  (named %s, with settings of %s)"
                .formatted(
                        cluster.names().root(), stored.placement().clusterName(), Instant.ofEpochMilli(stored.atMs()));
    }

    /** It goes by listings where it can, since other clusters in the store may have other keys. */
    private boolean isLive(Names cluster) {
        List<String> marks = store.list(cluster.root()).stream()
                .map(name -> cluster.root() + '/' + name)
                .toList();
        if (marks.contains(cluster.successor())) {
            return false;
        }
        return !marks.contains(cluster.predecessor())
                || named(cluster.predecessor())
                        .flatMap(predecessor -> named(predecessor.successor()))
                        .equals(Optional.of(cluster));
    }

    private Optional<Names> named(String mark) {
        return store.find(mark, Mark::read).map(found -> new Names(found.by()));
    }

    /** The nodes have tested their store, but this may be a copy in another. */
    public void requireConditionalWrites(ArchivedCluster old) {
        Mark opened = mark(old.names().clusterId());
        store.putIfAbsent(old.names().opened(), opened);
        if (store.putIfAbsent(old.names().opened(), opened)) {
            throw new RestoreException(ObjectStore.IGNORES_CONDITIONS);
        }
    }

    /** Returns once the old cluster can confirm nothing more, and start no write to the gateway. */
    public void fence(ArchivedCluster old, long newClusterId) {
        store.putIfAbsent(old.names().sealed(), mark(newClusterId));
        // Also if it was sealed already: no clock but this one can say how long ago that was.
        store.foreground().sleep(Mark.LEASE_OVER_EVERYWHERE_MS);
    }

    /**
     * The new cluster's archive refers to the old one's history, and so needn't upload it again.
     *
     * @param historyEnds by shard, how much of the history the two share
     */
    public void open(ArchivedCluster old, long newClusterId, Map<Integer, Long> historyEnds) {
        Names names = new Names(newClusterId);
        store.putIfAbsent(names.predecessor(), mark(old.names().clusterId()));
        store.foreground().forEach(List.copyOf(historyEnds.entrySet()), shard -> {
            long inherited = old.segmentsEnd(shard.getKey(), shard.getValue());
            if (inherited > ShardFiles.START) {
                store.putIfAbsent(
                        new Segment.Name(shard.getKey(), ShardFiles.START, inherited).in(names),
                        new Segment(ShardFiles.START, new byte[0]));
            }
        });
        store.putIfAbsent(names.opened(), mark(newClusterId));
    }

    private Mark mark(long clusterId) {
        return new Mark(store.foreground().wallMs(), clusterId);
    }
}
