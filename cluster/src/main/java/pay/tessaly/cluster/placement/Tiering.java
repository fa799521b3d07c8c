package pay.tessaly.cluster.placement;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.objects.StoreAddress;

/** The settings by which old history leaves the local disks, and is found again. Since V0_5. Their names start with the archive's, so that they are revised with it. */
public final class Tiering {
    /** How many bytes at the end of each history stay whole. Once set it is never removed, since some replica may have evicted. */
    public static final String KEEP_LOCAL = ArchiveSetting.NAME + "-keep-local";

    /** The stores that may have evicted history which the present archive lacks, one a line. */
    public static final String EARLIER_STORES = ArchiveSetting.NAME + "-earlier-stores";

    /** The address of the store that has the second copy of evicted history, unless that is the archive's. Since V0_6. */
    public static final String SPARE_STORE = ArchiveSetting.NAME + "-spare-store";

    public static final long KEEP_ALL = Long.MAX_VALUE;

    private static final Function<Placement, Boolean> HAS_SECOND_STORE = Tiering::hasSecondStore;

    /** One cluster's archive in one store. */
    public record Store(long clusterId, String url) {
        static Stream<Store> allUnder(String setting, Placement placement) {
            return placement
                    .settings()
                    .getOrDefault(setting, "")
                    .lines()
                    .map(line -> line.split(" ", 2))
                    .map(words -> new Store(Long.parseLong(words[0]), words[1]));
        }

        public String value() {
            return clusterId + " " + url;
        }
    }

    private Tiering() {}

    /** Whether a replica may lack old records. */
    public static boolean isUsed(Placement placement) {
        return !placement.settings().getOrDefault(KEEP_LOCAL, "").isEmpty();
    }

    /** Like {@link #isUsed}, for settings that may be out of date. */
    public static boolean mayBeUsed(Placement placement) {
        return isUsed(placement) || ArchiveSetting.of(placement) != null;
    }

    public static long keepLocalBytes(Placement placement) {
        return isUsed(placement) ? Long.parseLong(placement.settings().getOrDefault(KEEP_LOCAL, "")) : KEEP_ALL;
    }

    /** Whether the second copies would outlive the loss of the archive's store. Before 0.7 a cluster could evict without that. */
    public static boolean hasSecondStore(Placement placement) {
        String spare = placement.settings().get(SPARE_STORE);
        ArchiveSetting archive = ArchiveSetting.latest(placement);
        return spare != null && archive != null && !StoreAddress.overlap(spare, archive.url());
    }

    /** What a replica must keep just now. Without a second store that is all, since the loss of the only one would take the evicted checkouts with it. */
    public static long mustKeepBytes(Placement placement) {
        return placement.derive(HAS_SECOND_STORE) ? keepLocalBytes(placement) : KEEP_ALL;
    }

    /** Where evicted history may be. An archive that can be restored has all of it. */
    public static List<Store> stores(Placement placement) {
        Set<Store> stores = new LinkedHashSet<>();
        ArchiveSetting archive = ArchiveSetting.latest(placement);
        if (archive != null) {
            stores.add(new Store(archive.clusterId(), archive.url()));
        }
        if (archive == null || !archive.stage().protects()) {
            Store.allUnder(EARLIER_STORES, placement).forEach(stores::add);
        }
        return List.copyOf(stores);
    }

    /** Where the second copies are written. Null if the cluster has never had an archive of its own. */
    public static @Nullable Store spareStore(Placement placement) {
        ArchiveSetting archive = ArchiveSetting.latest(placement);
        return archive == null
                ? null
                : new Store(archive.clusterId(), placement.settings().getOrDefault(SPARE_STORE, archive.url()));
    }

    /** The changes that put another archive in the place of the present one. */
    public static Map<String, String> replacing(Placement placement, ArchiveSetting next) {
        if (!isUsed(placement)) {
            return Map.of(ArchiveSetting.NAME, next.value());
        }
        return Map.of(
                ArchiveSetting.NAME,
                next.value(),
                EARLIER_STORES,
                stores(placement).stream().map(Store::value).collect(Collectors.joining("\n")));
    }
}
