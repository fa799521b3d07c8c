package pay.tessaly.cluster.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.LeaderZones;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.placement.Splits;

/**
 * Gives shards children as nodes join. A child is laid out on the emptiest nodes, so as a rule it needs no move. Shards
 * are doubled a generation at a time, which keeps them equally busy.
 */
public final class SplitPlanner {
    /** There are no merges, so a node that only replaces another must split nothing. */
    private static final double GROWTH_TO_SPLIT = 1.5;

    private static final int NODES_FOR_EACH_SPLIT = 2;

    /**
     * A kind whose state machine can hand half of its ids to a child.
     *
     * @param maxChosen the most shards that it is split into unless an operator asks for more
     */
    public record Kind(String name, int maxChosen) {}

    private final Placement placement;
    private final Splits splits;
    private final Health health;
    private final List<Shard> shards;
    private final Map<String, String> settings;

    private SplitPlanner(Placement placement, Health health) {
        this.placement = placement;
        this.health = health;
        splits = placement.splits();
        shards = new ArrayList<>(placement.shards());
        settings = new TreeMap<>(placement.settings());
    }

    /** The same version, with the next step of each split that is the directory's to take. */
    public static Placement plan(Placement placement, Health health, List<Kind> kinds) {
        SplitPlanner planner = new SplitPlanner(placement, health);
        planner.startFilling();
        kinds.forEach(planner::addChildren);
        return planner.settings.equals(placement.settings())
                ? placement
                : placement.with(planner.shards, planner.settings);
    }

    /** From here on an empty replica counts as damaged, so each must have caught up once. */
    private void startFilling() {
        Moves moves = new Moves(health);
        for (Shard child : shards.subList(splits.workingCount(), shards.size())) {
            if (!IntStream.range(0, child.assignments().size()).allMatch(each -> moves.isCurrent(child, each))) {
                return;
            }
            save(requireNonNull(splits.thatMade(child.id())).at(Split.Stage.FILLING));
        }
    }

    private void addChildren(Kind kind) {
        List<Shard> own =
                shards.stream().filter(each -> each.kind().equals(kind.name)).toList();
        List<Member> able = placement.members().stream()
                .filter(node -> node.mayHost(kind.name) && health.of(node.name()) == Health.Presence.STEADY)
                .toList();
        Set<Integer> busy = new HashSet<>();
        splits.all().stream()
                .filter(split -> split.stage() != Split.Stage.OWNING)
                .forEach(split -> busy.addAll(List.of(split.parent(), split.child())));
        int room = Math.min(wanted(kind, able) - own.size(), able.size() / NODES_FOR_EACH_SPLIT - busy.size() / 2);
        if (room <= 0) {
            return;
        }
        int shallowest = own.stream().mapToInt(this::depth).min().orElseThrow();
        List<Member> well =
                able.stream().filter(node -> !health.isImpaired(node.name())).toList();
        Hosts hosts = Hosts.of(
                shards, kind.name, well.size() >= own.getFirst().replicas() ? well : able, LeaderZones.of(placement));
        List<Shard> parents = own.stream()
                .filter(each -> depth(each) == shallowest && !busy.contains(each.id()))
                .filter(each -> each.assignments().size() <= able.size())
                .sorted(Comparator.comparingInt(Shard::id))
                .limit(room)
                .toList();
        for (int each = 0; each < parents.size(); each++) {
            Shard parent = parents.get(each);
            int id = shards.size();
            shards.add(Layout.shard(
                    id, kind.name, own.size() + each, parent.assignments().size(), hosts));
            save(new Split(id, parent.id(), splits.sliceOf(parent.id()).given(), Split.Stage.NEW));
        }
    }

    private int depth(Shard shard) {
        return splits.sliceOf(shard.id()).depth();
    }

    private int wanted(Kind kind, List<Member> able) {
        int count = splits.roots(kind.name).size();
        int suited = able.isEmpty() ? 0 : Layout.suitedCount(able);
        while (count > 0 && count * GROWTH_TO_SPLIT <= suited && 2 * count <= kind.maxChosen) {
            count *= 2;
        }
        return Splits.fixedCount(placement, kind.name).orElse(count);
    }

    private void save(Split split) {
        settings.put(split.setting(), split.value());
    }
}
