package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ClusterLevel;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;

/**
 * The nodes that wait for {@code init}. They agree on the one with the lowest address as the founder and enlist only
 * with it, so that two calls of {@code init} at different nodes can't found two clusters.
 */
final class Lobby {
    private static final long FORGET_MS = 5000;

    private record Enlisted(Member member, FeatureLevel supports, long heardMs) {}

    private final Loop loop;
    private final Member self;
    private final FeatureLevel supports;
    private final BiConsumer<String, Gossip> send;
    private final Map<String, Enlisted> enlisted = new TreeMap<>();
    private String founder;
    private long founderHeardMs;
    private volatile String obstacle = "waiting for the other nodes";

    Lobby(Loop loop, Member self, FeatureLevel supports, BiConsumer<String, Gossip> send) {
        this.loop = loop;
        this.self = self;
        this.supports = supports;
        this.send = send;
        founder = self.address();
    }

    void tick() {
        if (loop.nowMs() - founderHeardMs > FORGET_MS) {
            founder = self.address();
        }
        enlisted.values().removeIf(each -> loop.nowMs() - each.heardMs > FORGET_MS);
        send.accept(founder, new Gossip.Enlist(self, supports));
    }

    /** Another node without a placement is alive at this address. */
    void meet(String address) {
        if (address.compareTo(founder) <= 0) {
            founder = address;
            founderHeardMs = loop.nowMs();
        }
    }

    void greet(String address) {
        meet(address);
        send.accept(address, new Gossip.Waiting(founder, ""));
    }

    void onWaiting(String from, Gossip.Waiting waiting) {
        meet(from);
        // A node that was only heard of is asked first, or a dead one's name could go round for ever.
        if (waiting.founder().compareTo(founder) < 0) {
            send.accept(waiting.founder(), new Gossip.Hello(0));
        }
        obstacle = waiting.obstacle().isEmpty() ? obstacle : waiting.obstacle();
    }

    void onEnlist(String from, Gossip.Enlist enlist) {
        enlisted.put(enlist.member().address(), new Enlisted(enlist.member(), enlist.supports(), loop.nowMs()));
        greet(from);
    }

    void ask(Founding founding) {
        send.accept(founder, new Gossip.Found(founding));
    }

    @Nullable
    Placement onFound(String from, Founding founding) {
        List<Member> members = enlisted.values().stream().map(Enlisted::member).toList();
        String found = founder.equals(self.address())
                ? olderNode().orElseGet(() -> founding.obstacle(members))
                : "the nodes are still finding each other";
        send.accept(from, new Gossip.Waiting(founder, found));
        if (!found.isEmpty()) {
            return null;
        }
        Placement first = founding.place(loop.random().nextLong(1L << 47, 1L << 51), members);
        return first.with(first.shards(), ClusterLevel.founding(supports, first.settings()));
    }

    /** The cluster is founded at this build's level, and would turn that node away and then wait for it. */
    private Optional<String> olderNode() {
        return enlisted.values().stream()
                .filter(each -> !each.supports.atLeast(supports))
                .findFirst()
                .map(each -> "%s runs an older release than %s; upgrade it first"
                        .formatted(each.member.name(), self.name()));
    }

    String obstacle() {
        return obstacle;
    }
}
