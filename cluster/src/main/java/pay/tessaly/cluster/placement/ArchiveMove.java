package pay.tessaly.cluster.placement;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.objects.StoreAddress;

/**
 * The settings by which a cluster starts a new archive, and leaves its last. Their names start with the archive's, so that they are
 * revised with it.
 */
public final class ArchiveMove {
    /** The setting with which the newest archive's uploads begin. */
    private static final String START = ArchiveSetting.NAME + "-start";

    /** The stores that have yet to record that another archive has taken their place, one a line. */
    private static final String LEFT = ArchiveSetting.NAME + "-left";

    /** A setting of the last epoch that began on history which the archive had. Any other copies all, also one that release 0.5 began. */
    private static final String CONTINUED = ArchiveSetting.NAME + "-continued";

    /** Set from the moment that payments stop waiting for a store, until a restore from it would know. Since V0_6. */
    private static final String UNSEEN = ArchiveSetting.NAME + "-switch-unseen";

    /** The change once a store or a settlement feed shows that switch. */
    public static final Map<String, String> SEEN = Map.of(UNSEEN, "");

    /** The id of a cluster that was founded with an archive, until that protects it or is given up. Since V0_6. */
    private static final String AWAITED = ArchiveSetting.NAME + "-awaited";

    private static final int MAX_LEFT = 16;

    private ArchiveMove() {}

    /** The setting for a new cluster that is to take no work before it has an archive. */
    public static Map<String, String> awaitedBy(long clusterId) {
        return Map.of(AWAITED, Long.toString(clusterId));
    }

    public static boolean isAwaited(Placement placement) {
        String awaited = placement.settings().get(AWAITED);
        return awaited != null && awaited.equals(Long.toString(placement.clusterId()));
    }

    /** These changes, and the end of any such wait. */
    public static Map<String, String> endingWait(Map<String, String> changes, Placement placement) {
        Map<String, String> all = new TreeMap<>(changes);
        if (isAwaited(placement)) {
            all.put(AWAITED, "");
        }
        return all;
    }

    /** An archive that payments wait for is left by way of {@link ArchiveSetting.Stage#OPENING}, so that it stays whole. */
    public static Map<String, String> to(ArchiveSetting start, Placement placement) {
        ArchiveSetting old = ArchiveSetting.of(placement);
        boolean opensFirst = !unseenIfWaiting(placement).isEmpty();
        Map<String, String> changes = new TreeMap<>(
                Tiering.replacing(placement, opensFirst ? start.at(ArchiveSetting.Stage.OPENING) : start));
        changes.put(START, start.value());
        changes.putAll(unseenIfWaiting(placement));
        changes.putAll(leaving(
                Stream.concat(Stream.ofNullable(old).map(ArchiveSetting::url), leftStores(placement).stream()),
                start.url(),
                placement));
        return changes;
    }

    /** The first step towards the other kind of archive. */
    public static Map<String, String> switching(ArchiveSetting from, Placement placement) {
        Map<String, String> changes = new TreeMap<>(unseenIfWaiting(placement));
        changes.put(ArchiveSetting.NAME, from.switched().value());
        return changes;
    }

    private static Map<String, String> unseenIfWaiting(Placement placement) {
        ArchiveSetting old = ArchiveSetting.of(placement);
        return old != null && old.stage().waits() && placement.featureLevel().atLeast(FeatureLevel.V0_6)
                ? Map.of(UNSEEN, old.value())
                : Map.of();
    }

    /** Whether a restore could lose what happens now, and still pass for complete. Nothing is confirmed meanwhile. */
    public static boolean isSwitchUnseen(Placement placement) {
        return ArchiveSetting.under(UNSEEN, placement) != null;
    }

    /** Whether refunds and payouts wait. One that is pending has no row in a feed, so a restore could pay it again. */
    public static boolean holdsTransfers(Placement placement) {
        ArchiveSetting now = ArchiveSetting.of(placement);
        return (now != null && now.stage().isSwitchUnrecorded()) || isSwitchUnseen(placement);
    }

    /** The change for an epoch whose store has the history already. */
    public static Map<String, String> continuing(ArchiveSetting setting) {
        return Map.of(ArchiveSetting.NAME, setting.value(), CONTINUED, setting.value());
    }

    private static @Nullable ArchiveSetting inEpochOf(ArchiveSetting now, String name, Placement placement) {
        ArchiveSetting noted = ArchiveSetting.under(name, placement);
        return noted != null && noted.epoch() == now.epoch() ? noted : null;
    }

    /** The new archive that begins as soon as the uploads to the last have ended, if any. */
    public static @Nullable ArchiveSetting upcoming(Placement placement) {
        ArchiveSetting now = ArchiveSetting.of(placement);
        return now != null && now.stage() == ArchiveSetting.Stage.OPENING ? inEpochOf(now, START, placement) : null;
    }

    /** Whether the archive is so new that nothing which its store had before can be relied on. */
    public static boolean isCopying(Placement placement) {
        ArchiveSetting now = ArchiveSetting.of(placement);
        return now != null
                && (now.stage() == ArchiveSetting.Stage.COPYING
                        || (now.stage() == ArchiveSetting.Stage.CATCHING_UP
                                && inEpochOf(now, CONTINUED, placement) == null));
    }

    /** Their addresses, the latest first. */
    public static List<String> leftStores(Placement placement) {
        return Tiering.Store.allUnder(LEFT, placement)
                .filter(store -> store.clusterId() == placement.clusterId())
                .map(Tiering.Store::url)
                .toList();
    }

    /** The change for a store that needs no further word. */
    public static Map<String, String> doneWith(String url, Placement placement) {
        return leaving(leftStores(placement).stream(), url, placement);
    }

    private static Map<String, String> leaving(Stream<String> urls, String except, Placement placement) {
        return Map.of(
                LEFT,
                urls.filter(url -> !StoreAddress.isSame(url, except))
                        .distinct()
                        .limit(MAX_LEFT)
                        .map(url -> new Tiering.Store(placement.clusterId(), url).value())
                        .collect(Collectors.joining("\n")));
    }
}
