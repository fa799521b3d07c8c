package pay.tessaly.engine.admission;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Continuity;
import pay.tessaly.cluster.statemachine.Leader;

/** Refuses what would be wrong if a shard had lost its last commits: see {@link Continuity}. */
public final class LostCommits {
    private static final Answer PROVED = Answer.unavailable(
            "the nodes run on old copies of their data folders, which lack payments that were made; see `tpay cluster status`");

    private LostCommits() {}

    /** For what rests on this shard alone. */
    public static @Nullable Answer refusalUnlessWhole(Leader leader) {
        Continuity continuity = leader.continuity();
        return continuity.isBroken() ? PROVED : continuity.isAssured() ? null : possible(continuity.awaited());
    }

    private static Answer possible(List<String> gateways) {
        return Answer.unavailable(
                "most of this shard's nodes have restarted, and it has yet to compare their data with the settlement feed of "
                        + (gateways.isEmpty()
                                ? "each gateway"
                                : "the gateway " + String.join(" and the gateway ", gateways)));
    }

    /** Whether the gateway calls and timeouts under this id must wait. Below V0_6, only a proved loss stops them. */
    public static boolean holdUp(Leader leader, FeatureLevel level, String id) {
        return !leader.mayFinish(id)
                && (level.atLeast(FeatureLevel.V0_6) || leader.continuity().isBroken());
    }

    /** For payouts and denials, which wait at any level. */
    public static @Nullable Answer refusalIfPossible(Leader leader) {
        Answer proved = refusalIfProved(leader);
        return proved != null ? proved : refusalUnlessWhole(leader);
    }

    /** For what rests on other shards' commits too, as a balance does. */
    public static @Nullable Answer refusalIfProved(Leader leader) {
        return leader.continuity().isAnyBroken() ? PROVED : null;
    }
}
