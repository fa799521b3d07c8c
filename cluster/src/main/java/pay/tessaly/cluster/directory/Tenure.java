package pay.tessaly.cluster.directory;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;

/**
 * Whether a node has been a member on this data folder. The directory forgets a removed node that falls silent, and would take it for a
 * newcomer when a supervisor starts it again. So only a folder that has never been a member's asks to join.
 */
final class Tenure {
    /** The saved placement can't tell for long, since a removed node goes on to save ones that lack it. */
    private static final String FILE = "was-member";

    private static final long NONE = Long.MAX_VALUE;

    private final String name;
    private final Disk disk;
    private final Executor worker;
    private long directoryVersion = NONE;
    private boolean hasBeenMember;
    private boolean isSaved;

    Tenure(String name, Disk disk, Executor worker) {
        this.name = name;
        this.disk = disk;
        this.worker = worker;
        isSaved = disk.read(FILE) != null;
        hasBeenMember = isSaved;
    }

    /**
     * A folder of 0.6.0 has no such file, so even its removal counts.
     *
     * @param saved the placement that the folder had when the node started
     */
    void resume(Placement saved) {
        hasBeenMember |= saved.isFounded()
                && (saved.featureLevel().atLeast(FeatureLevel.V0_7) ? admits(saved) : saved.member(name) != null);
    }

    void onDirectory(long version) {
        directoryVersion = Math.min(directoryVersion, version);
    }

    /** A placement from before the directory's first answer may list the name for another folder. */
    boolean mayJoin(@Nullable Placement newest) {
        hasBeenMember |= newest != null && admits(newest) && newest.version() >= directoryVersion;
        if (hasBeenMember && !isSaved) {
            isSaved = true;
            worker.execute(() -> disk.replace(FILE, new byte[0]));
        }
        return !hasBeenMember;
    }

    /** A folder that has only ever seen its name as removed came after the one that was removed. */
    private boolean admits(Placement placement) {
        Member listed = placement.member(name);
        return listed != null && listed.state() != Member.State.REMOVED;
    }
}
