package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.ClusterLevel;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.store.ShardFiles;

/**
 * Founds a cluster on copies of another's shards. It gets a new id, so the two clusters' nodes turn each other away,
 * and keeps the name, which is all that the outside world knows it by.
 */
public final class Refounding {
    /** More than any cluster uses. A lost cluster went on from its copy, so its callers may hold any version below the next multiple. */
    private static final long VERSIONS_OF_A_CLUSTER = 1_000_000_000;

    /** One copy can be restored several times, so a successor skips up to this many ranges of versions, as its random id says. */
    private static final int MAX_RANGES_SKIPPED = 4096;

    private final Placement placement;

    /**
     * @param addedSettings they go over the old ones, of which only the mark of a standby is left out. An empty value removes one
     * @throws IllegalArgumentException if these members can't hold the shards
     */
    public Refounding(Placement old, long clusterId, List<Member> members, Map<String, String> addedSettings) {
        Founding founding = new Founding(
                Shard.MIN_REPLICAS,
                replicasLike(old, members),
                old.shards().stream()
                        .map(Shard::kind)
                        .distinct()
                        .filter(kind -> !kind.equals(Shard.DIRECTORY_KIND))
                        .map(kind -> new Founding.Kind(kind, old.shards(kind).size(), 0))
                        .toList());
        String obstacle = members.size() < Shard.MIN_REPLICAS
                ? "a cluster needs at least three nodes"
                : founding.obstacle(members);
        if (!obstacle.isEmpty()) {
            throw new IllegalArgumentException(obstacle);
        }
        Map<String, String> settings = new TreeMap<>(old.settings());
        settings.putAll(StandbySetting.SETTING.removal());
        settings.putAll(addedSettings);
        settings.values().removeIf(String::isEmpty);
        settings.putAll(Placement.INHERITED_NAME.to(old.clusterName()));
        old.splits().all().stream()
                .filter(split -> split.stage() == Split.Stage.NEW)
                .forEach(split -> settings.remove(split.setting()));
        Placement laidOut = founding.place(clusterId, members);
        List<Shard> shards = old.workingShards().stream()
                .map(shard -> {
                    Shard place = laidOut.shards(shard.kind()).get(shard.index());
                    return new Shard(
                            shard.id(), shard.kind(), shard.index(), place.assignments(), place.preferred(), null);
                })
                .toList();
        long range = old.version() / VERSIONS_OF_A_CLUSTER + 1 + Math.floorMod(clusterId, MAX_RANGES_SKIPPED);
        long version = range * VERSIONS_OF_A_CLUSTER;
        // Founded from the start, so that nodes with empty folders count as having lost data and can't outvote a copy.
        placement = new Placement(clusterId, version, true, members, shards, settings)
                .at(ClusterLevel.at(FeatureLevel.LATEST));
    }

    /** Whether a caller got this version from another cluster than the present one. One that was never restored follows no other. */
    public static boolean isOfAnotherCluster(long version, Placement present) {
        long range = present.version() / VERSIONS_OF_A_CLUSTER;
        return range > 0 && version / VERSIONS_OF_A_CLUSTER != range;
    }

    /** As many as before, unless there are too few nodes for five. */
    private static Founding.Replicas replicasLike(Placement old, List<Member> members) {
        boolean hasRoom = old.kinds().stream()
                .allMatch(kind ->
                        members.stream().filter(member -> member.mayHost(kind)).count()
                                >= old.shards(kind).getFirst().replicas());
        return hasRoom
                ? new Founding.Replicas(
                        old.shards().getLast().replicas(),
                        old.shard(Shard.DIRECTORY_ID).replicas())
                : new Founding.Replicas(Shard.MIN_REPLICAS, 0);
    }

    public Placement placement() {
        return placement;
    }

    /** Fills one node's empty data folder. The file that makes it a member comes last. */
    public void prepare(String node, Disk copies, Disk folder) {
        for (Shard shard : placement.shards()) {
            if (!shard.involves(node)) {
                continue;
            }
            ShardFiles replica = new ShardFiles(folder, shard.id(), shard.assignmentNumber(shard.replicaIdOf(node)));
            if (shard.id() == Shard.DIRECTORY_ID) {
                replica.write(Pieces.of(Directory.imageOf(placement)), ShardFiles.START, _ -> new byte[0]);
            } else {
                new ShardFiles(copies, shard.id()).copyTo(replica);
            }
        }
        Membership.save(folder, node, placement);
    }
}
