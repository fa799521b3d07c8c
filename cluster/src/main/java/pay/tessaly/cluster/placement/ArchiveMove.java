package pay.tessaly.cluster.placement;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
    private static final Setting<ArchiveSetting> START = ArchiveSetting.named(ArchiveSetting.PREFIX + "-start");

    /** The stores that have yet to record that another archive has taken their place. */
    private static final Setting<List<Tiering.Store>> LEFT = Tiering.Store.list(ArchiveSetting.PREFIX + "-left");

    /** A setting of the last epoch that began on history which the archive had. Any other copies all, also one that release 0.5 began. */
    private static final Setting<ArchiveSetting> CONTINUED = ArchiveSetting.named(ArchiveSetting.PREFIX + "-continued");

    /** Set from the moment that payments stop waiting for a store, until a restore from it would know. Since V0_6. */
    private static final Setting<ArchiveSetting> UNSEEN =
            ArchiveSetting.named(ArchiveSetting.PREFIX + "-switch-unseen");

    /** The change once a store or a settlement feed shows that switch. */
    public static final Map<String, String> SEEN = UNSEEN.removal();

    /** The id of a cluster that was founded with an archive, until that protects it or is given up. Since V0_6. */
    private static final Setting<Long> AWAITED = Setting.number(ArchiveSetting.PREFIX + "-awaited");

    private static final int MAX_LEFT = 16;

    private ArchiveMove() {}

    /** The setting for a new cluster that is to take no work before it has an archive. */
    public static Map<String, String> awaitedBy(long clusterId) {
        return AWAITED.to(clusterId);
    }

    public static boolean isAwaited(Placement placement) {
        return AWAITED.findIn(placement).equals(Optional.of(placement.clusterId()));
    }

    /** These changes, and the end of any such wait. */
    public static Map<String, String> endingWait(Map<String, String> changes, Placement placement) {
        return isAwaited(placement) ? Setting.together(changes, AWAITED.removal()) : changes;
    }

    /** An archive that payments wait for is left by way of {@link ArchiveSetting.Stage#OPENING}, so that it stays whole. */
    public static Map<String, String> to(ArchiveSetting start, Placement placement) {
        ArchiveSetting old = ArchiveSetting.of(placement);
        boolean opensFirst = !unseenIfWaiting(placement).isEmpty();
        Map<String, String> changes = new TreeMap<>(
                Tiering.replacing(placement, opensFirst ? start.at(ArchiveSetting.Stage.OPENING) : start));
        changes.putAll(START.to(start));
        changes.putAll(unseenIfWaiting(placement));
        changes.putAll(leaving(
                Stream.concat(Stream.ofNullable(old).map(ArchiveSetting::url), leftStores(placement).stream()),
                start.url(),
                placement));
        return changes;
    }

    /** The first step towards the other kind of archive. */
    public static Map<String, String> switching(ArchiveSetting from, Placement placement) {
        return Setting.together(unseenIfWaiting(placement), ArchiveSetting.SETTING.to(from.switched()));
    }

    private static Map<String, String> unseenIfWaiting(Placement placement) {
        ArchiveSetting old = ArchiveSetting.of(placement);
        return old != null && old.stage().waits() && placement.featureLevel().atLeast(FeatureLevel.V0_6)
                ? UNSEEN.to(old)
                : Map.of();
    }

    /** Whether a restore could lose what happens now, and still pass for complete. Nothing is confirmed meanwhile. */
    public static boolean isSwitchUnseen(Placement placement) {
        return ArchiveSetting.ownIn(UNSEEN, placement) != null;
    }

    /** Whether refunds and payouts wait. One that is pending has no row in a feed, so a restore could pay it again. */
    public static boolean holdsTransfers(Placement placement) {
        ArchiveSetting now = ArchiveSetting.of(placement);
        return (now != null && now.stage().isSwitchUnrecorded()) || isSwitchUnseen(placement);
    }

    /** The change for an epoch whose store has the history already. */
    public static Map<String, String> continuing(ArchiveSetting setting) {
        return Setting.together(ArchiveSetting.SETTING.to(setting), CONTINUED.to(setting));
    }

    private static @Nullable ArchiveSetting inEpochOf(
            ArchiveSetting now, Setting<ArchiveSetting> setting, Placement placement) {
        ArchiveSetting noted = ArchiveSetting.ownIn(setting, placement);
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
        return LEFT.in(placement).stream()
                .filter(store -> store.clusterId() == placement.clusterId())
                .map(Tiering.Store::url)
                .toList();
    }

    /** The change for a store that needs no further word. */
    public static Map<String, String> doneWith(String url, Placement placement) {
        return leaving(leftStores(placement).stream(), url, placement);
    }

    private static Map<String, String> leaving(Stream<String> urls, String except, Placement placement) {
        return LEFT.to(urls.filter(url -> !StoreAddress.isSame(url, except))
                .distinct()
                .limit(MAX_LEFT)
                .map(url -> new Tiering.Store(placement.clusterId(), url))
                .toList());
    }
}
