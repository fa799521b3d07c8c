package pay.tessaly.cluster.placement;

import java.util.HashMap;
import java.util.Map;
import pay.tessaly.base.FeatureLevel;

/**
 * A cluster's feature level, as its settings hold it. It rises in two commits. The first raises what is
 * {@code required}: a node that has that turns older builds away, and its folder no longer opens in one. Only when
 * every member has it does the second raise what is {@code active}. With one commit, a node could be rolled back in the
 * moment before the news reached it, and then be sent a command that it can't read.
 *
 * @param required the oldest build that may take part
 * @param active what nodes may send, log and store
 */
public record ClusterLevel(FeatureLevel required, FeatureLevel active) {
    private static final String REQUIRED = "feature-level-required";
    private static final String ACTIVE = "feature-level";
    private static final String FOUNDED = "feature-level-founded";

    /** The level of a cluster that is founded by this build. */
    public static ClusterLevel at(FeatureLevel level) {
        return new ClusterLevel(level, level);
    }

    static ClusterLevel in(Map<String, String> settings) {
        return new ClusterLevel(level(settings, REQUIRED), level(settings, ACTIVE));
    }

    /** The level at which the cluster's history began, through every restore. Releases before 0.7 didn't record it, and give the first. */
    public static FeatureLevel foundedAt(Map<String, String> settings) {
        return level(settings, FOUNDED);
    }

    /** These settings, for a cluster that {@code init} founds at this level. */
    public static Map<String, String> founding(FeatureLevel level, Map<String, String> settings) {
        Map<String, String> all = new HashMap<>(settings);
        if (level.atLeast(FeatureLevel.V0_7)) {
            all.put(FOUNDED, Integer.toString(level.number()));
        }
        return all;
    }

    private static FeatureLevel level(Map<String, String> settings, String name) {
        return FeatureLevel.of(Long.parseLong(settings.getOrDefault(name, "1")));
    }

    /** These settings, at this level. */
    public Map<String, String> addTo(Map<String, String> settings) {
        Map<String, String> all = new HashMap<>(settings);
        all.put(REQUIRED, Integer.toString(required.number()));
        all.put(ACTIVE, Integer.toString(active.number()));
        return all;
    }

    /** The next step, given the lowest levels that any member supports and requires. */
    public ClusterLevel next(FeatureLevel allSupport, FeatureLevel allRequire) {
        return new ClusterLevel(
                allSupport.atLeast(required) ? allSupport : required, allRequire.atLeast(active) ? allRequire : active);
    }
}
