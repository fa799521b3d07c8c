package pay.tessaly.cluster.config;

import java.util.List;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.ClusterSettings;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.replica.LossConsent;

/**
 * How one node is set up.
 *
 * @param seeds the addresses of a few members
 * @param newestLevel the build's own, unless a simulated node plays an older one
 * @param logSegmentBytes a shard is checkpointed about every ten segments
 */
public record NodeConfig(
        Member self,
        List<String> seeds,
        LossConsent lossConsent,
        int logSegmentBytes,
        ClusterSettings clusterSettings,
        FeatureLevel newestLevel) {
    public static final int LOG_SEGMENT_BYTES = 16 << 20;
}
