package pay.tessaly.cluster.placement;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.MalformedException;

/** The cluster's members and shards at one version. Immutable. */
public final class Placement implements Encodable {
    /** Set in a restored cluster, which has a new id and its old name. */
    public static final Setting<String> INHERITED_NAME = Setting.text("cluster-name");

    private final long clusterId;
    private final String clusterName;
    private final long version;
    private final boolean founded;
    private final Map<String, Member> members = new LinkedHashMap<>();
    private final List<Shard> shards;
    private final NavigableMap<String, String> settings;
    private final Map<Function<Placement, ?>, Object> derived = new ConcurrentHashMap<>();
    private final Map<String, List<Shard>> byKind;
    private final ClusterLevel level;
    private final Splits splits;

    /**
     * @param founded whether every shard has had a leader. Before that no client is served, so an empty replica has lost nothing
     * @param shards in the order of their ids, from 0
     */
    public Placement(
            long clusterId,
            long version,
            boolean founded,
            Collection<Member> members,
            List<Shard> shards,
            Map<String, String> settings) {
        this.settings = Collections.unmodifiableNavigableMap(new TreeMap<>(settings));
        this.clusterId = clusterId;
        clusterName = INHERITED_NAME.findIn(settings).orElse(Long.toString(clusterId, Character.MAX_RADIX));
        level = ClusterLevel.in(settings);
        this.version = version;
        this.founded = founded;
        members.stream()
                .sorted(Comparator.comparing(Member::name))
                .forEach(member -> this.members.put(member.name(), member));
        this.shards = List.copyOf(shards);
        splits = new Splits(shards, this.settings);
        byKind =
                workingShards().stream().collect(Collectors.groupingBy(Shard::kind, TreeMap::new, Collectors.toList()));
    }

    /** The next version, with these members and shards. */
    public Placement next(boolean nowFounded, Collection<Member> nextMembers, List<Shard> nextShards) {
        return new Placement(clusterId, version + 1, nowFounded, nextMembers, nextShards, settings);
    }

    /** The next version, with a setting changed. An empty value removes it. */
    public Placement configured(String name, String value) {
        return configured(Map.of(name, value));
    }

    public Placement configured(Map<String, String> changes) {
        Map<String, String> changed = new TreeMap<>(settings);
        changes.forEach((name, value) -> changed.compute(name, (_, _) -> value.isEmpty() ? null : value));
        return new Placement(clusterId, version + 1, founded, members.values(), shards, changed);
    }

    /** What this reader makes of it, which is kept. Any thread may ask, and a reader may use another. */
    @SuppressWarnings("unchecked")
    public <T> T derive(Function<Placement, T> reader) {
        Object known = derived.get(reader);
        if (known != null) {
            return (T) known;
        }
        // Inside computeIfAbsent, a reader that uses another would throw whenever the two share a bucket.
        T made = reader.apply(this);
        return (T) requireNonNullElse(derived.putIfAbsent(reader, made), made);
    }

    /** The settings whose names start so. A restore by release 0.5 left empty ones at some nodes, which count as none. */
    public Map<String, String> settingsUnder(String prefix) {
        Map<String, String> found = settings.subMap(prefix, prefix + Character.MAX_VALUE);
        if (found.containsValue("") && featureLevel().atLeast(FeatureLevel.V0_6)) {
            found = new TreeMap<>(found);
            found.values().removeIf(String::isEmpty);
        }
        return found;
    }

    /** The same version, with other shards and settings. */
    public Placement with(List<Shard> otherShards, Map<String, String> otherSettings) {
        return new Placement(clusterId, version, founded, members.values(), otherShards, otherSettings);
    }

    /** The same version, at another feature level. */
    public Placement at(ClusterLevel other) {
        return other.equals(level)
                ? this
                : new Placement(clusterId, version, founded, members.values(), shards, other.addTo(settings));
    }

    public ClusterLevel level() {
        return level;
    }

    /** Every node runs a build that has this level, and always will. */
    public FeatureLevel featureLevel() {
        return level.active();
    }

    /** A few small values that every node needs, such as keys. They reach all nodes within about a second. Read one through its {@link Setting}. */
    public NavigableMap<String, String> settings() {
        return settings;
    }

    public long clusterId() {
        return clusterId;
    }

    /** What people and the gateway know the cluster by. */
    public String clusterName() {
        return clusterName;
    }

    public long version() {
        return version;
    }

    public boolean isFounded() {
        return founded;
    }

    public Collection<Member> members() {
        return Collections.unmodifiableCollection(members.values());
    }

    public @Nullable Member member(String name) {
        return members.get(name);
    }

    public List<Shard> shards() {
        return shards;
    }

    /** All but the {@link Split.Stage#NEW} ones. */
    public List<Shard> workingShards() {
        return shards.subList(0, splits.workingCount());
    }

    public Splits splits() {
        return splits;
    }

    /** The working shards of a kind, in the order of their indexes. */
    public List<Shard> shards(String kind) {
        return byKind.getOrDefault(kind, List.of());
    }

    public Set<String> kinds() {
        return Collections.unmodifiableSet(byKind.keySet());
    }

    public Shard shard(int id) {
        return shards.get(id);
    }

    /** The shard of this kind that owns an id, or that knows which of its children has just taken it over. */
    public Shard owner(String kind, String id) {
        return descend(kind, id, Split.Stage.OWNING);
    }

    /** The child that is taking an id over, or else its {@link #owner}. */
    public Shard nextOwner(String kind, String id) {
        return descend(kind, id, Split.Stage.FILLING);
    }

    private Shard descend(String kind, String id, Split.Stage reached) {
        List<Shard> roots = splits.roots(kind);
        return shards.get(
                splits.descend(roots.get(HashRange.of(id, roots.size())).id(), id, reached));
    }

    public String address(int shard, int replicaId) {
        return requireNonNull(
                        members.get(shard(shard).assignments().get(replicaId).node()))
                .address();
    }

    /** The other members that have a replica of a shard which this node has or is getting. */
    public List<Member> sharingAShardWith(String node) {
        return shards.stream()
                .filter(shard -> shard.involves(node))
                .flatMap(shard -> IntStream.range(0, shard.replicas()).mapToObj(shard::node))
                .distinct()
                .filter(other -> !other.equals(node))
                .flatMap(other -> Stream.ofNullable(member(other)))
                .toList();
    }

    @Override
    public void write(Encoder out) {
        out.number(clusterId)
                .number(version)
                .flag(founded)
                .list(members.values(), Member::write)
                .list(shards, Shard::write);
        writeSettings(settings, out);
    }

    static void writeSettings(Map<String, String> settings, Encoder out) {
        out.list(settings.entrySet(), (setting, to) -> to.text(setting.getKey()).text(setting.getValue()));
    }

    public static Placement read(Decoder in) {
        return new Placement(
                in.number(), in.number(), in.flag(), in.list(Member::read), readShards(in), readSettings(in));
    }

    private static List<Shard> readShards(Decoder in) {
        List<Shard> shards = in.list(Shard::read);
        for (int id = 0; id < shards.size(); id++) {
            if (shards.get(id).id() != id) {
                throw new MalformedException(
                        "expected shard " + id + ", found " + shards.get(id).id());
            }
        }
        return shards;
    }

    static Map<String, String> readSettings(Decoder in) {
        return in.list(from -> Map.entry(from.text(), from.text())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (_, last) -> last));
    }
}
