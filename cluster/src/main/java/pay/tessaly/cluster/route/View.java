package pay.tessaly.cluster.route;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.health.NodeHealth;
import pay.tessaly.cluster.placement.ArchivedSettings;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaHeaps;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.SettingsLease;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.ShortDisks;

/** What one node knows of the cluster. All its reactors share it. Leaders are hints: a wrong one only costs a retry. */
public final class View {
    public static final long NO_CLUSTER = 0;

    /** In {@code witnessed}: this node has no running replica of the shard. */
    public static final int NOT_WITNESSED = -2;

    /** A later placement shares these with the earlier ones, so that no reactor's word is lost while shards are added. */
    private record Hint(AtomicInteger witnessed, AtomicInteger guessed) {}

    private record Known(Placement placement, Placement newest, List<Hint> hints, int memberCount) {}

    private final Map<Integer, ReplicaStatus> replicas = new ConcurrentHashMap<>();
    private final Map<Integer, List<String>> awaitedNodes = new ConcurrentHashMap<>();
    private final NodeHealth health = new NodeHealth();
    private final SettingsLease settings = new SettingsLease();
    private final ArchivedSettings archivedSettings = new ArchivedSettings();
    private final ShortDisks shortDisks = new ShortDisks();
    private final ReplicaHeaps heaps = new ReplicaHeaps();
    private final Silences silences = new Silences();
    private final Contacts contacts = new Contacts();
    private volatile @Nullable Known known;
    private volatile @Nullable Cells cells;
    private volatile List<Integer> reported = List.of();

    public boolean hasPlacement() {
        return known != null;
    }

    /** The newest that this node has saved. Its replicas take their assignments only from this. */
    public Placement placement() {
        return requireNonNull(known).placement;
    }

    /**
     * The newest that this node has heard of, for routing and for settings, since a full disk saves none. Its feature
     * level is that of the saved one.
     */
    public Placement newest() {
        return requireNonNull(known).newest;
    }

    /** Worked out on first use, since only a large and busy cluster needs them. */
    Cells cells() {
        Cells last = cells;
        if (last == null || last.version != placement().version()) {
            last = new Cells(placement());
            cells = last;
        }
        return last;
    }

    /** By the saved placement, and 0 without one. */
    public int memberCount() {
        Known now = known;
        return now == null ? 0 : now.memberCount;
    }

    public long clusterId() {
        return hasPlacement() ? placement().clusterId() : NO_CLUSTER;
    }

    public void adopt(Placement placement) {
        adopt(placement, placement);
    }

    public void adopt(Placement saved, Placement newest) {
        Known old = known;
        List<Hint> hints = new ArrayList<>(old == null ? List.of() : old.hints);
        newest.shards().stream()
                .skip(hints.size())
                .forEach(shard ->
                        hints.add(new Hint(new AtomicInteger(NOT_WITNESSED), new AtomicInteger(shard.preferred()))));
        known = new Known(
                saved, newest.at(saved.level()), hints, saved.members().size());
    }

    private Hint hint(int shard) {
        return requireNonNull(known).hints.get(shard);
    }

    /** From this node's own replica: the replica that it follows, {@link Shard#NO_REPLICA_ID} or {@link #NOT_WITNESSED}. */
    public void witness(int shard, int leaderReplicaId) {
        hint(shard).witnessed.set(leaderReplicaId);
        guess(shard, leaderReplicaId);
    }

    void guess(int shard, int leaderReplicaId) {
        if (leaderReplicaId >= 0) {
            hint(shard).guessed.set(leaderReplicaId);
        }
    }

    /** From the directory: the live leader of each shard, or {@link Shard#NO_REPLICA_ID}. */
    public void report(List<Integer> leaderReplicaIds) {
        List<Integer> before = reported;
        reported = leaderReplicaIds;
        for (int shard = 0;
                shard < Math.min(leaderReplicaIds.size(), newest().shards().size());
                shard++) {
            if (shard >= before.size() || !before.get(shard).equals(leaderReplicaIds.get(shard))) {
                guess(shard, leaderReplicaIds.get(shard));
            }
        }
    }

    /** Where to send a call, or {@link Shard#NO_REPLICA_ID} while this node's own replica sees no leader. */
    int target(int shard) {
        Hint hint = hint(shard);
        int witnessed = hint.witnessed.get();
        return witnessed == NOT_WITNESSED ? hint.guessed.get() : witnessed;
    }

    boolean isWitnessed(int shard) {
        return hint(shard).witnessed.get() != NOT_WITNESSED;
    }

    int replicaIdAt(int shard, String address) {
        Placement now = newest();
        return IntStream.range(0, now.shard(shard).assignments().size())
                .filter(replicaId -> now.address(shard, replicaId).equals(address))
                .findFirst()
                .orElse(Shard.NO_REPLICA_ID);
    }

    /** The replica that this node has reason to think leads, or {@link Shard#NO_REPLICA_ID}. */
    public int liveLeader(int shard) {
        int witnessed = hint(shard).witnessed.get();
        List<Integer> replicaIds = reported;
        if (witnessed != NOT_WITNESSED) {
            return witnessed;
        }
        return shard >= replicaIds.size() ? Shard.NO_REPLICA_ID : replicaIds.get(shard);
    }

    /** Whether the directory last said that the shard has a leader, whatever this node's own replica sees. */
    public boolean isReportedLed(int shard) {
        List<Integer> replicaIds = reported;
        return shard < replicaIds.size() && replicaIds.get(shard) != Shard.NO_REPLICA_ID;
    }

    public SettingsLease settings() {
        return settings;
    }

    public ArchivedSettings archivedSettings() {
        return archivedSettings;
    }

    /** By shard, the silent nodes that alone keep this node's replica from starting. */
    public Map<Integer, List<String>> awaitedNodes() {
        return awaitedNodes;
    }

    public ShortDisks shortDisks() {
        return shortDisks;
    }

    public ReplicaHeaps heaps() {
        return heaps;
    }

    public Silences silences() {
        return silences;
    }

    public Contacts contacts() {
        return contacts;
    }

    public NodeHealth health() {
        return health;
    }

    /** This node's replicas, by shard. Each replica keeps its own entry. */
    public Map<Integer, ReplicaStatus> replicas() {
        return replicas;
    }
}
