package pay.tessaly.cluster.placement;

import java.util.Map;
import java.util.OptionalLong;

/** When a trailing archive's last cut was taken. It is a setting only while that is long ago, since the store may be down and leaders change. */
public final class LastCut {
    private static final String NAME = ArchiveSetting.NAME + "-last-cut";

    private LastCut() {}

    /** A time of day. */
    public static OptionalLong of(Placement placement) {
        String value = placement.settings().getOrDefault(NAME, "");
        String epoch = epochOf(placement);
        return value.startsWith(epoch)
                ? OptionalLong.of(Long.parseLong(value.substring(epoch.length())))
                : OptionalLong.empty();
    }

    public static Map<String, String> noting(Placement placement, long atMs) {
        return Map.of(NAME, epochOf(placement) + atMs);
    }

    public static Map<String, String> forgetting() {
        return Map.of(NAME, "");
    }

    private static String epochOf(Placement placement) {
        ArchiveSetting archive = ArchiveSetting.latest(placement);
        return placement.clusterId() + " " + (archive == null ? 0 : archive.epoch()) + " ";
    }
}
