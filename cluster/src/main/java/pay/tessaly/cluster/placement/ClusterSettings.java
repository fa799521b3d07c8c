package pay.tessaly.cluster.placement;

import java.util.Map;
import pay.tessaly.base.FeatureLevel;

/** What the founder fixes for good, and every node must then be set up to match. */
public interface ClusterSettings {
    ClusterSettings NONE = new ClusterSettings() {
        @Override
        public Map<String, String> settings() {
            return Map.of();
        }

        @Override
        public void check(Map<String, String> clusterSettings) {}
    };

    /** The first settings of a cluster that this node founds. */
    Map<String, String> settings();

    /** @throws IllegalArgumentException if this node mustn't take part in a cluster with these settings */
    void check(Map<String, String> clusterSettings);

    /** The level that the cluster mustn't rise above for now, whatever its nodes run. */
    default FeatureLevel highestLevel(Placement placement) {
        return FeatureLevel.LATEST;
    }
}
