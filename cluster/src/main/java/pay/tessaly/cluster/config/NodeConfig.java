package pay.tessaly.cluster.config;

import java.util.List;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ClusterSettings;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.replica.LossConsent;
import pay.tessaly.cluster.store.Storage;

/**
 * How one node is set up.
 *
 * @param seeds the addresses of a few members
 * @param newestLevel the build's own, unless a simulated node plays an older one
 * @param logSegmentBytes a shard is checkpointed about every ten segments
 * @param keyHashBits how many bits of a key's hash an index keeps. Only the simulation keeps fewer than all, to make keys collide
 */
public record NodeConfig(
        Member self,
        List<String> seeds,
        LossConsent lossConsent,
        int logSegmentBytes,
        int keyHashBits,
        long heapBytes,
        ClusterSettings clusterSettings,
        FeatureLevel newestLevel) {
    public static final int LOG_SEGMENT_BYTES = 16 << 20;
    public static final int KEY_HASH_BITS = Storage.KEY_HASH_BITS;
}
