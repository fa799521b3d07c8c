package pay.tessaly.cluster.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.host.Dismissal;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;

/**
 * Finds the directory's replicas at new addresses. The directory records a node's new address, but after a power cut it
 * can't start until its own replicas have found each other. So while it doesn't answer, nodes ask their seeds and those
 * replicas where they are, and correct their own copy of the placement. The correction is never saved or passed on.
 *
 * <p>The rule is the directory's own: a name goes to a new address only once the one before has been silent for a while.
 * An address only says where to send. Whose vote counts is for each shard to decide: see {@code Claim}.
 */
final class DirectoryLocator {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryLocator.class);

    /** A replica's node speaks from an address that isn't the listed one. */
    private record Claim(String address, long firstMs, long lastMs, boolean granted, boolean hasLapsed) {
        /** The listed address answers after all, so the next tick drops this. */
        Claim lapsed() {
            return new Claim(address, firstMs, lastMs, granted, true);
        }
    }

    private final Loop loop;
    private final Member self;
    private final List<String> seeds;
    private final BiConsumer<String, Gossip> send;
    private final Map<String, Claim> claims = new TreeMap<>();
    private final Set<String> rumoured = new TreeSet<>();
    private final Map<String, Sighting> sightings = new TreeMap<>();
    private long nextSearchMs;
    private long holderFirstHeardMs;
    private long holderLastHeardMs = Long.MIN_VALUE / 2;

    DirectoryLocator(Loop loop, Member self, List<String> seeds, BiConsumer<String, Gossip> send) {
        this.loop = loop;
        this.self = self;
        this.seeds = seeds;
        this.send = send;
        nextSearchMs = loop.nowMs();
    }

    /** Returns whether {@link #correct} now gives other addresses. */
    boolean tick(Placement listed, boolean directoryAnswers) {
        long nowMs = loop.nowMs();
        if (nowMs < nextSearchMs || (directoryAnswers && claims.isEmpty())) {
            return false;
        }
        // At the pace of heartbeats, so that the directory's nodes hear no more in a larger cluster.
        nextSearchMs = nowMs + Heartbeats.periodMs(listed);
        long silentMs = Roster.silentMs(listed);
        Map<String, String> before = granted();
        note(listed, self.name(), self.address());
        claims.entrySet()
                .removeIf(each -> nowMs - each.getValue().lastMs > silentMs
                        || each.getValue().hasLapsed
                        || !isMisplaced(listed, each.getKey(), each.getValue().address));
        claims.replaceAll((name, claim) -> {
            if (claim.granted || directoryAnswers || nowMs - claim.firstMs <= silentMs) {
                return claim;
            }
            LOG.warn("the node {} is silent at its listed address, and is sought at {}", name, claim.address);
            return new Claim(claim.address, claim.firstMs, claim.lastMs, true, false);
        });
        search(listed);
        return !granted().equals(before);
    }

    private void search(Placement listed) {
        Set<String> asked = new TreeSet<>(rumoured);
        rumoured.clear();
        asked.addAll(seeds);
        asked.addAll(claimedAddresses());
        for (int replicaId = 0; replicaId < listed.shard(Shard.DIRECTORY_ID).replicas(); replicaId++) {
            asked.add(listed.address(Shard.DIRECTORY_ID, replicaId));
        }
        asked.remove(self.address());
        asked.forEach(address -> send.accept(address, new Gossip.Whereabouts(self.name(), List.of(), true)));
    }

    void receive(Placement listed, String from, Gossip.Whereabouts news) {
        Member member = listed.member(news.node());
        if (member != null) {
            if (member.address().equals(from)) {
                yieldIfReplaced(listed, news.node());
                claims.computeIfPresent(news.node(), (_, claim) -> claim.lapsed());
            } else {
                sightings.put(news.node(), new Sighting(news.node(), from));
            }
        }
        note(listed, news.node(), from);
        rumoured.addAll(news.others());
        if (news.wantsAnswer()) {
            send.accept(from, new Gossip.Whereabouts(self.name(), claimedAddresses(), false));
        }
    }

    /** A replica of the directory that was shut out sees no leader, and so sends no heartbeat that could be refused. */
    private void yieldIfReplaced(Placement listed, String heardAtListedAddress) {
        if (!heardAtListedAddress.equals(self.name())) {
            return;
        }
        long silentMs = Roster.silentMs(listed);
        holderFirstHeardMs = loop.nowMs() - holderLastHeardMs > silentMs ? loop.nowMs() : holderFirstHeardMs;
        holderLastHeardMs = loop.nowMs();
        // By then the directory would have given the name to this node, if the holder were silent to it.
        if (holderLastHeardMs - holderFirstHeardMs > 3 * silentMs) {
            throw Dismissal.ofNamesake(self.name());
        }
    }

    /** Those since the last call. The directory may not hear such a process itself. */
    List<Sighting> takeSightings() {
        List<Sighting> made = List.copyOf(sightings.values());
        sightings.clear();
        return made;
    }

    private void note(Placement listed, String node, String address) {
        Claim claim = claims.get(node);
        if (claim != null && claim.address.equals(address)) {
            claims.put(node, new Claim(address, claim.firstMs, loop.nowMs(), claim.granted, claim.hasLapsed));
        } else if (claim == null && isMisplaced(listed, node, address)) {
            claims.put(node, new Claim(address, loop.nowMs(), loop.nowMs(), false, false));
        } else if (claim != null && !claim.granted) {
            claims.remove(node);
        }
    }

    private static boolean isMisplaced(Placement listed, String node, String address) {
        int replicaId = listed.shard(Shard.DIRECTORY_ID).replicaIdOf(node);
        return replicaId != Shard.NO_REPLICA_ID
                && !listed.address(Shard.DIRECTORY_ID, replicaId).equals(address);
    }

    private List<String> claimedAddresses() {
        return claims.values().stream().map(Claim::address).toList();
    }

    private Map<String, String> granted() {
        Map<String, String> addresses = new TreeMap<>();
        claims.forEach((node, claim) -> {
            if (claim.granted) {
                addresses.put(node, claim.address);
            }
        });
        return addresses;
    }

    /** The same version, with the addresses that were found. */
    Placement correct(Placement listed) {
        Map<String, String> found = granted();
        if (found.isEmpty()) {
            return listed;
        }
        List<Member> members = new ArrayList<>(listed.members());
        members.replaceAll(member -> member.at(found.getOrDefault(member.name(), member.address())));
        return new Placement(
                listed.clusterId(), listed.version(), listed.isFounded(), members, listed.shards(), listed.settings());
    }
}
