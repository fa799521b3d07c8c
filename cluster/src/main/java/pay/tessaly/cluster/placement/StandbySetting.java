package pay.tessaly.cluster.placement;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Marks a cluster that was restored from an archive, and isn't promoted. Its shards' leaders never hold a lease, so they
 * act on nothing outside the cluster, and time nothing out. Since V0_5.
 */
public final class StandbySetting {
    /**
     * The sealed cluster whose place this one may take.
     *
     * @param archivedUpToMs the time of day at which its archive ends
     */
    public record Predecessor(long clusterId, long archivedUpToMs) {}

    private static final String NO_PREDECESSOR = "drill";

    /** A drill has no predecessor, and can never be promoted. */
    public static final Setting<Optional<Predecessor>> SETTING =
            Setting.of("standby", StandbySetting::parse, StandbySetting::text).withDefault(Optional.empty());

    public static final Map<String, String> DRILL = SETTING.to(Optional.empty());

    /** The time of day at which a node of the old cluster last wrote to the store. Since V0_7. */
    private static final Setting<Long> LAST_WRITE = Setting.number("standby-last-write");

    private StandbySetting() {}

    public static boolean isOn(Placement placement) {
        return SETTING.isSetIn(placement);
    }

    public static boolean isDrill(Map<String, String> settings) {
        return SETTING.isSetIn(settings) && SETTING.in(settings).isEmpty();
    }

    public static Map<String, String> succeeding(Predecessor predecessor, long lastWriteMs) {
        return Setting.together(SETTING.to(Optional.of(predecessor)), LAST_WRITE.to(lastWriteMs));
    }

    /** Only for a cluster that has a {@link #predecessor}. */
    public static long archivedUpToMs(Placement placement) {
        return SETTING.in(placement).orElseThrow().archivedUpToMs();
    }

    /** Only for a cluster that has a {@link #predecessor}. */
    public static long lastWriteMs(Placement placement) {
        return LAST_WRITE.findIn(placement).orElseGet(() -> archivedUpToMs(placement));
    }

    /** Empty for a drill, and for a live cluster. */
    public static OptionalLong predecessor(Placement placement) {
        return SETTING.in(placement).stream().mapToLong(Predecessor::clusterId).findAny();
    }

    private static Optional<Predecessor> parse(String text) {
        String[] words = text.split(" ", 2);
        return text.equals(NO_PREDECESSOR)
                ? Optional.empty()
                : Optional.of(new Predecessor(Long.parseLong(words[0]), Long.parseLong(words[1])));
    }

    private static String text(Optional<Predecessor> predecessor) {
        return predecessor.map(old -> old.clusterId + " " + old.archivedUpToMs).orElse(NO_PREDECESSOR);
    }
}
