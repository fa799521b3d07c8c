package pay.tessaly.cluster.placement;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;

/**
 * Where a cluster keeps its archive, and how far it relies on it. Since V0_5.
 *
 * @param clusterId whose it is. A restored cluster has the old one's settings, and must not write to its archive
 * @param epoch rises whenever the archive is turned on, or stops waiting. Bases and logs count only within their epoch
 * @param segmentBytes how much history one object holds. Every leader must cut it at the same places
 */
public record ArchiveSetting(long clusterId, int epoch, Stage stage, int segmentBytes, String url) {
    /** The names of all settings that concern the archive start so, and they are revised as a whole. */
    public static final String PREFIX = "archive";

    public static final Setting<ArchiveSetting> SETTING = named(PREFIX);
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
        ON,
        /** It is told to stop waiting, or is replaced. Uploads end before the gates open, so that the last epoch stays whole. */
        OPENING,
        /** The store may still pass for complete, so refunds and payouts wait. A restore could pay a pending one again. */
        OPEN,
        /** Leaders upload, nothing waits for them, and this epoch has no cut yet. */
        CATCHING_UP,
        /** Nothing waits, and a restore has all up to the last cut. */
        TRAILING;

        /** Whether the gates are shut. */
        public boolean waits() {
            return this == CLOSING || this == OPENING || isComplete();
        }

        /** Whether the store has all that has ever left a shard. */
        public boolean isComplete() {
            return this == CLOSED || this == ON;
        }

        /** Whether it is {@link #TRAILING}, or on its way there. */
        public boolean trails() {
            return compareTo(OPENING) >= 0;
        }

        /** Whether it has been told to stop waiting, and the store may not know. */
        public boolean isSwitchUnrecorded() {
            return this == OPENING || this == OPEN;
        }

        public boolean takesCuts() {
            return this == CATCHING_UP || this == TRAILING || this == CLOSING;
        }

        /** Whether it has come to rest. This epoch can then be restored. */
        public boolean protects() {
            return this == ON || this == TRAILING;
        }
    }

    /** Null unless this cluster uploads to an archive. */
    public static @Nullable ArchiveSetting of(Placement placement) {
        ArchiveSetting setting = latest(placement);
        return setting == null || setting.stage == Stage.OFF ? null : setting;
    }

    /** Like {@link #of}, even if it is off. */
    public static @Nullable ArchiveSetting latest(Placement placement) {
        return ownIn(SETTING, placement);
    }

    static Setting<ArchiveSetting> named(String name) {
        return Setting.of(name, ArchiveSetting::parse, ArchiveSetting::value);
    }

    /** Null also if it is that of the cluster which this one was restored from. */
    static @Nullable ArchiveSetting ownIn(Setting<ArchiveSetting> source, Placement placement) {
        ArchiveSetting setting = source.findIn(placement).orElse(null);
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

    /** The first step towards the other kind of archive. */
    public ArchiveSetting switched() {
        if (stage.trails()) {
            return at(Stage.CLOSING);
        }
        return stage.waits()
                ? new ArchiveSetting(clusterId, epoch + 1, Stage.OPENING, segmentBytes, url)
                : at(Stage.CATCHING_UP);
    }

    /** The text of its {@link #SETTING}. */
    public String value() {
        return clusterId + " " + epoch + " " + stage + " " + segmentBytes + " " + url;
    }
}
