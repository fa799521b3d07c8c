package pay.tessaly.cluster.directory;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.SettingsLease;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Finds the members that may go on relying on old settings. One that lacks a change does so for as long as enough of
 * its sample lack it too, since they {@linkplain LeaseRenewal renew its lease}. So this asks every member what it has,
 * and works out whether the silent ones could.
 */
public final class SettingsReach {
    /** The members that were silent, and enough for each other, when the members last changed. They have old samples. */
    private static final Setting<Set<String>> ADRIFT = Setting.<Set<String>>of(
                    "members-adrift", text -> new TreeSet<>(List.of(text.split(" "))), names -> String.join(" ", names))
            .withDefault(Set.of());

    /** With the lease's end after it, the whole wait must fit into one attempt of a client. */
    private static final int MAX_PINGS = 4;

    private static final long PING_MS = 300;
    private static final int LOOKS_PER_PING = 6;

    private final Reactor reactor;
    private final Member self;
    private final Consumer<String> ping;
    private final List<Inquiry> inquiries = new ArrayList<>();

    SettingsReach(Reactor reactor, Member self, Consumer<String> ping) {
        this.reactor = reactor;
        this.self = self;
        this.ping = ping;
    }

    /**
     * Gives the members that may still renew a lease on settings older than this node's. Any thread may call it, and
     * the answer comes on the first reactor.
     */
    public void findLaggards(Consumer<List<String>> then) {
        inquire(false, then);
    }

    /** Like {@link #findLaggards}, but first gives every member a few pings' time to hear. For a change that no lease guards. */
    public void spread(Consumer<List<String>> then) {
        inquire(true, then);
    }

    private void inquire(boolean awaitsAll, Consumer<List<String>> then) {
        reactor.loop().execute(() -> {
            Placement newest = requireNonNull(reactor.view().settings().newest());
            Inquiry inquiry = new Inquiry(newest, awaitsAll, then);
            inquiries.add(inquiry);
            inquiry.look(0);
        });
    }

    void hear(String from, long version) {
        for (Inquiry inquiry : inquiries) {
            if (version >= inquiry.placement.version()) {
                inquiry.reached.add(from);
            }
        }
    }

    /** For the directory's leader: the next placement, with a note of those who will miss that its members differ. */
    static Placement notingAdrift(Placement now, Placement next, Predicate<String> isHeard) {
        Set<String> adrift = adrift(now);
        if (!names(now).equals(names(next))) {
            Set<String> silent = names(now);
            silent.removeIf(isHeard);
            adrift.addAll(GossipPeers.selfSufficient(now, silent));
        }
        adrift.removeIf(isHeard.or(name -> next.member(name) == null));
        if (adrift.equals(adrift(now))) {
            return next;
        }
        return next.with(next.shards(), next.configured(ADRIFT.to(adrift)).settings());
    }

    private static Set<String> adrift(Placement placement) {
        return new TreeSet<>(ADRIFT.in(placement));
    }

    private static Set<String> names(Placement placement) {
        return placement.members().stream().map(Member::name).collect(Collectors.toCollection(HashSet::new));
    }

    private final class Inquiry {
        private final Placement placement;
        private final boolean awaitsAll;
        private final Consumer<List<String>> then;
        private final Set<String> reached = new HashSet<>(Set.of(self.address()));

        Inquiry(Placement placement, boolean awaitsAll, Consumer<List<String>> then) {
            this.awaitsAll = awaitsAll;
            this.placement = placement;
            this.then = then;
        }

        /** Silent nodes that have most of a shard's replicas may be cut off, and take work until their leases end. */
        private long patienceMs(Set<String> silent) {
            boolean maySelfGovern = awaitsAll
                    && placement.shards().stream()
                            .anyMatch(shard -> 2
                                            * shard.assignments().stream()
                                                    .filter(each -> silent.contains(each.node()))
                                                    .count()
                                    > shard.replicas());
            return maySelfGovern ? SettingsLease.EXPIRED_EVERYWHERE_MS : MAX_PINGS * PING_MS;
        }

        void look(int looks) {
            List<Member> silent = placement.members().stream()
                    .filter(member -> !reached.contains(member.address()))
                    .toList();
            Set<String> names = silent.stream().map(Member::name).collect(Collectors.toSet());
            Set<String> laggards = adrift(placement);
            laggards.retainAll(names);
            laggards.addAll(GossipPeers.selfSufficient(placement, names));
            if ((awaitsAll ? names : laggards).isEmpty() || looks * PING_MS / LOOKS_PER_PING >= patienceMs(names)) {
                inquiries.remove(this);
                then.accept(List.copyOf(laggards));
                return;
            }
            if (looks % LOOKS_PER_PING == 0) {
                silent.forEach(member -> ping.accept(member.address()));
            }
            reactor.loop().schedule(PING_MS / LOOKS_PER_PING, () -> look(looks + 1));
        }
    }
}
