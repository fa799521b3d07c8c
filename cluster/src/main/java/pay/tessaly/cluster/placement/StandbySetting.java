package pay.tessaly.cluster.placement;

import java.util.OptionalLong;

/**
 * Marks a cluster that was restored from an archive, and isn't promoted. Its shards' leaders never hold a lease, so they
 * act on nothing outside the cluster, and time nothing out. Since V0_5.
 */
public final class StandbySetting {
    public static final String NAME = "standby";

    /** The value for a cluster that can never be promoted. */
    public static final String DRILL = "drill";

    /** The time of day at which a node of the old cluster last wrote to the store. Since V0_7. */
    public static final String LAST_WRITE = "standby-last-write";

    private StandbySetting() {}

    public static boolean isOn(Placement placement) {
        return placement.settings().containsKey(NAME);
    }

    /**
     * The value for a cluster that may take this sealed one's place.
     *
     * @param archivedUpToMs the time of day at which that one's archive ends
     */
    public static String succeeding(long clusterId, long archivedUpToMs) {
        return clusterId + " " + archivedUpToMs;
    }

    /** Only for a cluster that has a {@link #predecessor}. */
    public static long archivedUpToMs(Placement placement) {
        return Long.parseLong(placement.settings().getOrDefault(NAME, DRILL).split(" ", 2)[1]);
    }

    /** Only for a cluster that has a {@link #predecessor}. */
    public static long lastWriteMs(Placement placement) {
        String noted = placement.settings().get(LAST_WRITE);
        return noted == null ? archivedUpToMs(placement) : Long.parseLong(noted);
    }

    /** Empty for a drill, and for a live cluster. */
    public static OptionalLong predecessor(Placement placement) {
        String value = placement.settings().getOrDefault(NAME, DRILL);
        return value.equals(DRILL) ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(value.split(" ", 2)[0]));
    }
}
