package pay.tessaly.cluster.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.MalformedException;

/**
 * A placement's splits, as its settings hold them. Children follow the founding shards in the order of their ids, and
 * leave {@link Split.Stage#NEW} in that order, so a list of the working shards only ever grows at its end.
 */
public final class Splits {
    private static final SettingFamily<Long> COUNTS = SettingFamily.ofNumbers("shard-count/");
    private static final Split[] NONE = {};

    private final Map<Integer, Split> byChild = new TreeMap<>();
    private final Split[][] byParent;
    private final HashSlice[] slices;
    private final Map<String, List<Shard>> roots = new HashMap<>();
    private final int workingCount;

    Splits(List<Shard> shards, NavigableMap<String, String> settings) {
        byParent = new Split[shards.size()][];
        slices = new HashSlice[shards.size()];
        int working = 0;
        for (Shard shard : shards) {
            String value = settings.get(Split.PREFIX + shard.id());
            byParent[shard.id()] = NONE;
            if (value == null) {
                slices[shard.id()] = HashSlice.WHOLE;
                roots.computeIfAbsent(shard.kind(), _ -> new ArrayList<>()).add(shard);
            } else {
                add(parse(shard.id(), value));
            }
            working += isNew(shard.id()) ? 0 : 1;
        }
        workingCount = working;
    }

    /** A setting's value is the parent's id, which is below the child's, and the stage. */
    private Split parse(int child, String value) {
        String[] words = value.split(" ", -1);
        try {
            int parent = Objects.checkIndex(Integer.parseInt(words[0]), child);
            return new Split(child, parent, slices[parent].given(), Split.Stage.valueOf(words[1]));
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            throw new MalformedException("expected the parent and stage of shard " + child + ", found " + value);
        }
    }

    private void add(Split split) {
        int child = split.child();
        int parent = split.parent();
        byChild.put(child, split);
        slices[child] = split.slice();
        slices[parent] = slices[parent].kept();
        List<Split> siblings = new ArrayList<>(List.of(byParent[parent]));
        siblings.add(split);
        byParent[parent] = siblings.toArray(NONE);
    }

    /** The setting in which an operator fixes how many shards a kind is split into. Without it, that suits the nodes. */
    public static Setting<Long> countSetting(String kind) {
        return COUNTS.at(kind);
    }

    public static OptionalInt fixedCount(Placement placement, String kind) {
        return countSetting(kind).findIn(placement).stream()
                .mapToInt(Math::toIntExact)
                .findAny();
    }

    /** In the order of the children's ids. */
    public Collection<Split> all() {
        return Collections.unmodifiableCollection(byChild.values());
    }

    /** The split that made this shard, or null for one that the cluster was founded with. */
    public @Nullable Split thatMade(int shard) {
        return byChild.get(shard);
    }

    /** The founding shard that this one is, or comes from. */
    public int rootOf(int shard) {
        Split origin = thatMade(shard);
        return origin == null ? shard : rootOf(origin.parent());
    }

    public boolean isNew(int shard) {
        return isAt(shard, Split.Stage.NEW);
    }

    public boolean isAt(int shard, Split.Stage stage) {
        Split split = byChild.get(shard);
        return split != null && split.stage() == stage;
    }

    /** The shards with lower ids than this are past {@link Split.Stage#NEW}. It never falls. */
    public int workingCount() {
        return workingCount;
    }

    /** What is left to a shard once the splits under way are over. */
    public HashSlice sliceOf(int shard) {
        return slices[shard];
    }

    /** The shards of a kind that the cluster was founded with. */
    public List<Shard> roots(String kind) {
        return roots.getOrDefault(kind, List.of());
    }

    /** The furthest descendant that an id's splits lead to, as far as those have reached a stage. */
    int descend(int shard, String id, Split.Stage reached) {
        if (byParent[shard].length == 0) {
            return shard;
        }
        long hash = HashSlice.hash(id);
        int owner = shard;
        for (int next = 0; next < byParent[owner].length; ) {
            Split split = byParent[owner][next++];
            if (split.slice().contains(hash) && split.stage().compareTo(reached) >= 0) {
                owner = split.child();
                next = 0;
            }
        }
        return owner;
    }
}
