package pay.tessaly.cluster.placement;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.objects.StoreAddress;

/** The settings by which old history leaves the local disks, and is found again. Since V0_5. Their names start with the archive's, so that they are revised with it. */
public final class Tiering {
    /** How many bytes each node's data may take. Once set it is never removed, since some replica may have evicted. Since V0_7. */
    public static final Setting<Long> BUDGET = Setting.number(ArchiveSetting.PREFIX + "-disk-budget");

    /** What earlier releases had in its place: how many bytes at the end of each checkout shard's history stayed whole. */
    public static final Setting<Long> KEEP_LOCAL = Setting.number(ArchiveSetting.PREFIX + "-keep-local");

    /** The stores that may have evicted history which the present archive lacks. */
    public static final Setting<List<Store>> EARLIER_STORES = Store.list(ArchiveSetting.PREFIX + "-earlier-stores");

    /** The address of the store that has the second copy of evicted history, unless that is the archive's. Since V0_6. */
    public static final Setting<String> SPARE_STORE = Setting.text(ArchiveSetting.PREFIX + "-spare-store");

    public static final long KEEP_ALL = Long.MAX_VALUE;

    private static final Function<Placement, Long> USABLE_BUDGET = Tiering::deriveUsableBudget;

    /** One cluster's archive in one store. */
    public record Store(long clusterId, String url) {
        /** A setting that holds one store a line. */
        static Setting<List<Store>> list(String name) {
            return Setting.<List<Store>>of(
                            name,
                            text -> text.lines().map(Store::parse).toList(),
                            stores -> stores.stream().map(Store::line).collect(Collectors.joining("\n")))
                    .withDefault(List.of());
        }

        private static Store parse(String line) {
            String[] words = line.split(" ", 2);
            return new Store(Long.parseLong(words[0]), words[1]);
        }

        private String line() {
            return clusterId + " " + url;
        }
    }

    private Tiering() {}

    /** Whether a replica may lack old records. */
    public static boolean isUsed(Placement placement) {
        return BUDGET.isSetIn(placement) || KEEP_LOCAL.isSetIn(placement);
    }

    /** Like {@link #isUsed}, for settings that may be out of date. */
    public static boolean mayBeUsed(Placement placement) {
        return isUsed(placement) || ArchiveSetting.of(placement) != null;
    }

    /** For each node. Under an earlier release's setting, it is what that allowed for each of a node's replicas. */
    public static long budgetBytes(Placement placement) {
        if (BUDGET.isSetIn(placement) || !KEEP_LOCAL.isSetIn(placement)) {
            return BUDGET.findIn(placement).orElse(KEEP_ALL);
        }
        long replicas = placement.shards().stream().mapToLong(Shard::replicas).sum();
        long perNode = Math.ceilDiv(replicas, placement.members().size());
        long perReplica = KEEP_LOCAL.in(placement);
        return perReplica > KEEP_ALL / perNode ? KEEP_ALL : perReplica * perNode;
    }

    /** Whether the second copies would outlive the loss of the archive's store. Before 0.7 a cluster could evict without that. */
    public static boolean hasSecondStore(Placement placement) {
        String spare = SPARE_STORE.findIn(placement).orElse(null);
        ArchiveSetting archive = ArchiveSetting.latest(placement);
        return spare != null && archive != null && !StoreAddress.overlap(spare, archive.url());
    }

    /** The budget just now. Without a second store there is none, since the loss of the only one would take the evicted history with it. */
    public static long usableBudgetBytes(Placement placement) {
        return placement.derive(USABLE_BUDGET);
    }

    private static long deriveUsableBudget(Placement placement) {
        return hasSecondStore(placement) ? budgetBytes(placement) : KEEP_ALL;
    }

    /** Where evicted history may be. An archive that can be restored has all of it. */
    public static List<Store> stores(Placement placement) {
        Set<Store> stores = new LinkedHashSet<>();
        ArchiveSetting archive = ArchiveSetting.latest(placement);
        if (archive != null) {
            stores.add(new Store(archive.clusterId(), archive.url()));
        }
        if (archive == null || !archive.stage().protects()) {
            stores.addAll(EARLIER_STORES.in(placement));
        }
        return List.copyOf(stores);
    }

    /** The address at which the second copies are written. Null if the cluster has never had an archive of its own. */
    public static @Nullable String spareStore(Placement placement) {
        ArchiveSetting archive = ArchiveSetting.latest(placement);
        return archive == null ? null : SPARE_STORE.findIn(placement).orElse(archive.url());
    }

    /** The changes that put another archive in the place of the present one. */
    public static Map<String, String> replacing(Placement placement, ArchiveSetting next) {
        Map<String, String> change = ArchiveSetting.SETTING.to(next);
        return isUsed(placement) ? Setting.together(change, EARLIER_STORES.to(stores(placement))) : change;
    }
}
