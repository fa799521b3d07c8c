package pay.tessaly.cluster.placement;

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
    private static final Setting<FeatureLevel> REQUIRED = level("feature-level-required");
    private static final Setting<FeatureLevel> ACTIVE = level("feature-level");
    private static final Setting<FeatureLevel> FOUNDED = level("feature-level-founded");

    /** The level of a cluster that is founded by this build. */
    public static ClusterLevel at(FeatureLevel level) {
        return new ClusterLevel(level, level);
    }

    static ClusterLevel in(Map<String, String> settings) {
        return new ClusterLevel(REQUIRED.in(settings), ACTIVE.in(settings));
    }

    /** The level at which the cluster's history began, through every restore. Releases before 0.7 didn't record it, and give the first. */
    public static FeatureLevel foundedAt(Placement placement) {
        return FOUNDED.in(placement);
    }

    /** These settings, for a cluster that {@code init} founds at this level. */
    public static Map<String, String> founding(FeatureLevel level, Map<String, String> settings) {
        return level.atLeast(FeatureLevel.V0_7) ? Setting.together(settings, FOUNDED.to(level)) : settings;
    }

    private static Setting<FeatureLevel> level(String name) {
        return Setting.of(
                        name, text -> FeatureLevel.of(Long.parseLong(text)), level -> Integer.toString(level.number()))
                .withDefault(FeatureLevel.of(1));
    }

    /** These settings, at this level. */
    public Map<String, String> addTo(Map<String, String> settings) {
        return Setting.together(settings, REQUIRED.to(required), ACTIVE.to(active));
    }

    /** The next step, given the lowest levels that any member supports and requires. */
    public ClusterLevel next(FeatureLevel allSupport, FeatureLevel allRequire) {
        return new ClusterLevel(
                allSupport.atLeast(required) ? allSupport : required, allRequire.atLeast(active) ? allRequire : active);
    }
}
