package pay.tessaly.cluster.directory;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.SilentZones;
import pay.tessaly.cluster.plan.Health;

/** The heartbeats that one leader of the directory has heard. */
final class Roster implements Health {
    /** Longer than a restart, so that one copies nothing. */
    static final long DEAD_MS = 60_000;

    private static final long MIN_SILENT_MS = 3000;
    private static final long SLACK_MS = 300;

    private record Heard(DirectoryQuery.Heartbeat heartbeat, long atMs) {}

    /** A node at another address than the one that has its name. */
    private record Claim(long firstMs, long lastMs) {}

    private final Loop loop;
    private final Supplier<Placement> placement;
    private final Map<String, Heard> heard = new HashMap<>();
    private final Map<Sighting, Claim> claims = new LinkedHashMap<>();
    private final ZoneOutages zoneOutages = new ZoneOutages();
    private Set<String> awaitedZones = Set.of();
    private List<Presence> presences = List.of();
    private boolean wasComplete;
    private boolean hasNews = true;
    private long listeningSinceMs;
    private long nowMs;

    Roster(Loop loop, Supplier<Placement> placement) {
        this.loop = loop;
        this.placement = placement;
        nowMs = loop.nowMs();
        listeningSinceMs = nowMs;
    }

    /** Fixes the moment that all answers are as of. Time in which the directory itself was away counts against nobody. */
    void refresh() {
        if (loop.nowMs() - nowMs > silentMs()) {
            listeningSinceMs = loop.nowMs();
        }
        nowMs = loop.nowMs();
        heard.values().removeIf(last -> nowMs - last.atMs > DEAD_MS);
        claims.values().removeIf(claim -> nowMs - claim.lastMs > silentMs());
        if (isComplete()) {
            Set<String> before = awaitedZones;
            awaitedZones =
                    zoneOutages.update(SilentZones.of(placement.get().members(), node -> of(node).isAlive()), nowMs);
            hasNews |= !awaitedZones.equals(before);
        }
    }

    /** Whether anything that a decision can depend on has changed since the last call. */
    boolean takeNews() {
        List<Presence> now = Stream.concat(
                        placement.get().members().stream().map(Member::name), heard.keySet().stream())
                .map(this::of)
                .toList();
        boolean changed = hasNews || wasComplete != isComplete() || !now.equals(presences);
        presences = now;
        wasComplete = isComplete();
        hasNews = false;
        return changed;
    }

    private static boolean saysTheSame(DirectoryQuery.Heartbeat one, DirectoryQuery.Heartbeat other) {
        return one.member().equals(other.member())
                && one.leaving() == other.leaving()
                && one.replicas().equals(other.replicas())
                && one.build().equals(other.build())
                && one.health().impaired() == other.health().impaired();
    }

    /** Whether every live node has had time to be heard. */
    boolean isComplete() {
        return nowMs - listeningSinceMs > silentMs();
    }

    /** Returns false if another live node has the name. A node may change its address once the old one is silent. */
    boolean hear(DirectoryQuery.Heartbeat heartbeat) {
        Member node = heartbeat.member();
        Heard last = heard.get(node.name());
        Member holder = last == null ? placement.get().member(node.name()) : last.heartbeat.member();
        long atMs = loop.nowMs();
        heartbeat.sightings().forEach(this::noteClaim);
        if (holder == null
                || holder.address().equals(node.address())
                || (isComplete() && !of(node.name()).isAlive())) {
            hasNews |= last == null || !saysTheSame(last.heartbeat, heartbeat);
            heard.put(node.name(), new Heard(heartbeat, atMs));
            return true;
        }
        Sighting claimant = new Sighting(node.name(), node.address());
        noteClaim(claimant);
        return !isNamesake(claimant);
    }

    private void noteClaim(Sighting claimant) {
        claims.merge(claimant, new Claim(loop.nowMs(), loop.nowMs()), (old, now) -> new Claim(old.firstMs, now.lastMs));
    }

    /** A heartbeat from just before a restart can arrive late, so each must be heard well after the claim began. */
    private boolean isNamesake(Sighting claimant) {
        Heard holder = heard.get(claimant.name());
        Claim claim = requireNonNull(claims.get(claimant));
        return holder != null
                && !holder.heartbeat.member().address().equals(claimant.address())
                && Math.min(holder.atMs, claim.lastMs) - claim.firstMs >= silentMs();
    }

    /** Where other live processes use this live node's name. */
    List<String> namesakesOf(String node) {
        return claims.keySet().stream()
                .filter(claimant -> claimant.name().equals(node) && isNamesake(claimant))
                .map(Sighting::address)
                .toList();
    }

    @Override
    public Presence of(String node) {
        Heard last = heard.get(node);
        if (last == null || nowMs - last.atMs > silentMs()) {
            return last == null && nowMs - listeningSinceMs > DEAD_MS ? Presence.DEAD : Presence.SILENT;
        }
        return last.heartbeat.leaving() || nowMs - last.atMs > periodMs() + SLACK_MS
                ? Presence.DOUBTFUL
                : Presence.STEADY;
    }

    @Override
    public boolean isImpaired(String node) {
        Heard last = heard.get(node);
        return last != null && last.heartbeat.health().impaired();
    }

    @Override
    public boolean isAwaited(String zone) {
        return awaitedZones.contains(zone);
    }

    @Override
    public @Nullable ReplicaStatus replica(String node, int shard) {
        Heard last = heard.get(node);
        if (last != null && of(node).isAlive()) {
            for (ReplicaStatus replica : last.heartbeat.replicas()) {
                if (replica.shard() == shard) {
                    return replica;
                }
            }
        }
        return null;
    }

    /** Within the time after which a node is dead. */
    boolean hasHeard(String node) {
        return heard.containsKey(node);
    }

    Optional<Build> buildOf(String node) {
        Heard last = heard.get(node);
        return last != null && of(node).isAlive() ? Optional.of(last.heartbeat.build()) : Optional.empty();
    }

    /** The last heartbeat of each live node, oldest first. */
    Stream<DirectoryQuery.Heartbeat> alive() {
        return heard.values().stream()
                .sorted(Comparator.comparingLong(Heard::atMs))
                .map(Heard::heartbeat)
                .filter(last -> of(last.member().name()).isAlive());
    }

    long periodMs() {
        return Heartbeats.periodMs(placement.get());
    }

    private long silentMs() {
        return silentMs(placement.get());
    }

    static long silentMs(Placement placement) {
        return Math.max(MIN_SILENT_MS, 3 * Heartbeats.periodMs(placement));
    }
}
