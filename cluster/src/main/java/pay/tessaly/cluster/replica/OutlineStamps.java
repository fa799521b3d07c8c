package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.store.OutlineCopy;

/** Stamps the outlines that a node of an earlier release sends. Its log has only grown since it thinned them, so its end will do. */
final class OutlineStamps {
    private OutlineStamps() {}

    /** @param then given null if the peer stops answering */
    static Consumer<@Nullable List<OutlineCopy>> ensured(
            RemoteReplica peer, Consumer<@Nullable List<OutlineCopy>> then) {
        return copies -> {
            if (copies == null || copies.stream().allMatch(OutlineCopy::isStamped)) {
                then.accept(copies);
                return;
            }
            peer.lineage(theirs -> then.accept(
                    theirs == null
                            ? null
                            : copies.stream()
                                    .map(copy -> copy.stamped(theirs.end()))
                                    .toList()));
        };
    }
}
