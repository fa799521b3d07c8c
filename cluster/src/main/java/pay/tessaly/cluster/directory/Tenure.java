package pay.tessaly.cluster.directory;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.placement.Placement;

/**
 * Whether a node has been a member in this run of its process. The directory forgets a removed node that falls silent,
 * and so can't tell one that has thawed from one that was started again. Nothing here is saved.
 */
final class Tenure {
    /**
     * A member that starts and is cut off for long may have been removed since, rather than before. The router goes on
     * resending an earlier heartbeat for a few seconds after this.
     */
    private static final long MAX_UNHEARD_MS = 5000;

    private static final long NONE = Long.MAX_VALUE;

    private final String name;
    private long firstAskedMs = NONE;
    private long directoryVersion = NONE;
    private boolean hasBeenMember;

    Tenure(String name) {
        this.name = name;
    }

    void onDirectory(long version) {
        directoryVersion = Math.min(directoryVersion, version);
    }

    /** A placement from before the directory's first answer may list the node for an earlier run. */
    boolean mayJoin(@Nullable Placement newest, long nowMs) {
        firstAskedMs = Math.min(firstAskedMs, nowMs);
        hasBeenMember |= newest != null
                && newest.member(name) != null
                && (directoryVersion == NONE
                        ? nowMs - firstAskedMs > MAX_UNHEARD_MS
                        : newest.version() >= directoryVersion);
        return !hasBeenMember;
    }
}
