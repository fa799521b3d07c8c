package pay.tessaly.cluster.placement;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;

/**
 * Where a cluster keeps its archive, and how far it relies on it. Since V0_5.
 *
 * @param clusterId whose it is. A restored cluster has the old one's settings, and must not write to its archive
 * @param epoch rises whenever the archive is turned on. Bases and logs count only within their epoch
 * @param segmentBytes how much history one object holds. Every leader must cut it at the same places
 */
public record ArchiveSetting(long clusterId, int epoch, Stage stage, int segmentBytes, String url) {
    public static final String NAME = "archive";
    public static final int SEGMENT_BYTES = 4 << 20;

    public enum Stage {
        /** Turning it on was given up. The setting stays so that the next epoch is a new one. */
        OFF,
        /** Leaders upload, old history first, and nothing waits for them. */
        COPYING,
        /** Everything waits for the store, but what left a shard before may not be there yet. */
        CLOSING,
        /** The store has all that has ever left a shard. A restore knows that only once a stored placement says so. */
        CLOSED,
        /** A stored placement says so. */
        ON;

        public boolean waits() {
            return this == CLOSING || isComplete();
        }

        /** Whether the store has all that has ever left a shard. */
        public boolean isComplete() {
            return this == CLOSED || this == ON;
        }
    }

    /** Null unless this cluster uploads to an archive. */
    public static @Nullable ArchiveSetting of(Placement placement) {
        ArchiveSetting setting = latest(placement);
        return setting == null || setting.stage == Stage.OFF ? null : setting;
    }

    /** Like {@link #of}, even if it is off. */
    public static @Nullable ArchiveSetting latest(Placement placement) {
        String value = placement.settings().get(NAME);
        ArchiveSetting setting = value == null ? null : parse(value);
        return setting != null && setting.clusterId == placement.clusterId() ? setting : null;
    }

    private static ArchiveSetting parse(String value) {
        String[] words = value.split(" ", 5);
        try {
            return new ArchiveSetting(
                    Long.parseLong(words[0]),
                    Integer.parseInt(words[1]),
                    Stage.valueOf(words[2]),
                    Integer.parseInt(words[3]),
                    words[4]);
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            throw new MalformedException("expected an archive's cluster, epoch, stage, segment size and URL: " + value);
        }
    }

    public ArchiveSetting at(Stage next) {
        return new ArchiveSetting(clusterId, epoch, next, segmentBytes, url);
    }

    /** As {@link Placement#settings} hold it, under {@link #NAME}. */
    public String value() {
        return clusterId + " " + epoch + " " + stage + " " + segmentBytes + " " + url;
    }
}
