package pay.tessaly.cluster.restore;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.archive.layout.StoredPlacement;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.StandbySetting;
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
        List<Names> all = Names.clustersIn(store.list(""));
        List<Names> named =
                all.stream().filter(names -> names.root().equals(folder)).toList();
        List<ArchivedCluster> meant = new ArrayList<>();
        List<RestoreException> unreadable = new ArrayList<>();
        List<String> choices = new ArrayList<>();
        for (Names names : named.isEmpty() ? all : named) {
            String choice = "\n  --cluster " + names.root();
            try {
                Optional<ArchivedCluster> live = findIfLive(names, all);
                if (live.isPresent()) {
                    StoredPlacement stored = live.get().placement();
                    String name = stored.placement().clusterName();
                    choices.add(choice
                            + "  (named %s, with settings of %s)".formatted(name, Instant.ofEpochMilli(stored.atMs())));
                    if (folder == null || !named.isEmpty() || folder.equals(name)) {
                        meant.add(live.get());
                    }
                }
            } catch (RestoreException failure) {
                if (!failure.isUnreadable()) {
                    throw failure;
                }
                unreadable.add(failure);
                choices.add(choice + "  (" + failure.getMessage() + ")");
            }
        }
        // If some archive here can't be read, the operator may have the wrong secret, and the only readable one may be
        // another cluster's. So that one is restored only if it is named.
        if (meant.size() == 1 && (folder != null || unreadable.isEmpty())) {
            return meant.getFirst();
        }
        if (choices.isEmpty()) {
            throw new RestoreException(
                    named.isEmpty()
                            ? "no cluster has an archive there"
                            : folder + " was taken over, or was never live; leave --cluster out to see the others");
        }
        throw unreadable.size() == choices.size()
                ? unreadable.getFirst()
                : new RestoreException(
                        "say with --cluster which of the archives there is meant:" + String.join("", choices));
    }

    /** Each of the two facts is in the store twice, so that the loss of one object changes neither. */
    private Optional<ArchivedCluster> findIfLive(Names cluster, List<Names> all) {
        boolean isReplaced = all.stream().anyMatch(other -> !other.equals(cluster) && hasReplaced(other, cluster))
                || named(cluster.successor()).isPresent();
        return isReplaced
                ? Optional.empty()
                : ArchivedCluster.find(store, cluster).filter(this::wasLive);
    }

    /** A standby is promoted when the mark is written, and its settings say so a moment later. */
    private boolean wasLive(ArchivedCluster cluster) {
        OptionalLong predecessor =
                StandbySetting.predecessor(cluster.placement().placement());
        return predecessor.isEmpty()
                || named(new Names(predecessor.getAsLong()).successor()).equals(Optional.of(cluster.names()));
    }

    /** By the heir's own objects. A neighbour's may be under another key. */
    private boolean hasReplaced(Names heir, Names old) {
        try {
            return named(heir.predecessor()).equals(Optional.of(old))
                    && ArchivedCluster.find(store, heir)
                            .filter(found ->
                                    !StandbySetting.isOn(found.placement().placement()))
                            .isPresent();
        } catch (RestoreException failure) {
            if (!failure.isUnreadable()) {
                throw failure;
            }
            return false;
        }
    }

    private Optional<Names> named(String mark) {
        return store.find(mark, Mark::read).map(found -> new Names(found.by()));
    }

    /**
     * A store that ignores put-if-absent would let two standbys both be promoted. The old nodes tested theirs, but the
     * archive may have been copied to another.
     */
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
        // It waits even if the seal was there already. The seal's time is by another machine's clock, so it can't prove
        // that the old nodes' leases have ended.
        store.foreground().sleep(Mark.LEASE_OVER_EVERYWHERE_MS);
    }

    /**
     * The new cluster's archive refers to the old one's history, and so needn't upload it again.
     *
     * @param evictedEnds by shard, how much of the history the new nodes lack. Beyond that they upload whatever follows a gap in the
     *     archive, such as among its last uploads, so this needs no other store
     * @param historyEnds by shard, how much of the history the two share
     */
    public void open(
            ArchivedCluster old,
            ArchivedHistory segments,
            long newClusterId,
            Map<Integer, Long> evictedEnds,
            Map<Integer, Long> historyEnds) {
        Names names = new Names(newClusterId);
        store.putIfAbsent(names.predecessor(), mark(old.names().clusterId()));
        store.foreground().forEach(List.copyOf(historyEnds.entrySet()), shard -> {
            long inherited = segments.unbrokenEnd(
                    shard.getKey(), evictedEnds.getOrDefault(shard.getKey(), ShardFiles.START), shard.getValue());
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
