package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaHeaps;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Keeps {@link ReplicaHeaps} up to date on the nodes that share a shard with this one, since any of them may lead it. Below V0_8 a leader
 * knows only its own heap.
 */
final class HeapNews {
    /** It changes only with a placement or a restart, so this only makes up for lost news. */
    private static final long REPEAT_MS = 30_000;

    private final Reactor reactor;
    private final Member self;
    private final long heapBytes;
    private final BiConsumer<String, Encodable> send;
    private Map<String, Long> own = Map.of();
    private List<Member> peers = List.of();
    private long repeatAtMs = Long.MIN_VALUE;

    HeapNews(Reactor reactor, Member self, long heapBytes, BiConsumer<String, Encodable> send) {
        this.reactor = reactor;
        this.self = self;
        this.heapBytes = heapBytes;
        this.send = send;
    }

    void follow(Placement placement) {
        Map<String, Long> divided = ReplicaHeaps.divide(heapBytes, self, placement);
        repeatAtMs = divided.equals(own) ? repeatAtMs : Long.MIN_VALUE;
        own = divided;
        peers = placement.sharingAShardWith(self.name());
        reactor.view().heaps().keepMembersOf(placement);
        reactor.view().heaps().note(self.name(), own);
    }

    /** It goes on asking those that it hasn't heard. */
    void tick() {
        if (!reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_8)) {
            return;
        }
        boolean isDue = reactor.loop().nowMs() >= repeatAtMs;
        repeatAtMs = isDue ? reactor.loop().nowMs() + REPEAT_MS : repeatAtMs;
        for (Member peer : peers) {
            boolean isUnheard = !reactor.view().heaps().hasHeard(peer.name());
            if (isDue || isUnheard) {
                send.accept(peer.address(), new Gossip.Heap(self.name(), own, isUnheard));
            }
        }
    }

    void hear(String from, Gossip.Heap news) {
        if (!news.node().equals(self.name())) {
            reactor.view().heaps().note(news.node(), news.byKind());
        }
        if (news.wantsAnswer() && !own.isEmpty()) {
            send.accept(from, new Gossip.Heap(self.name(), own, false));
        }
    }
}
