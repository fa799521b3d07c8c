package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.function.BiConsumer;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.ShortDisks;
import pay.tessaly.cluster.statemachine.Reactor;

/** Keeps every node's {@link ShortDisks} up to date. The end of a shortage is told too, since work is refused until it is known. */
final class DiskNews {
    private final Reactor reactor;
    private final String self;
    private final BiConsumer<String, Encodable> send;
    private boolean wasShort;
    private List<Integer> shortShards = List.of();

    DiskNews(Reactor reactor, String self, BiConsumer<String, Encodable> send) {
        this.reactor = reactor;
        this.self = self;
        this.send = send;
    }

    /** Tells the nodes that share a shard with this one, since any of them may lead it, as may this one. */
    void announceOwn(boolean isShort) {
        hear(new Gossip.ShortOfDisk(self, isShort));
        if (isShort || wasShort) {
            reactor.view()
                    .newest()
                    .sharingAShardWith(self)
                    .forEach(peer -> send.accept(peer.address(), new Gossip.ShortOfDisk(self, isShort)));
        }
        wasShort = isShort;
    }

    /** Tells every member, since any node may lead a shard whose work ends in one of these. */
    void announceShards() {
        List<Integer> now = reactor.view().shortDisks().takeAnnounced();
        announce(shortShards.stream().filter(shard -> !now.contains(shard)).toList(), false);
        announce(now, true);
        shortShards = now;
    }

    private void announce(List<Integer> shards, boolean areShort) {
        if (!shards.isEmpty()) {
            reactor.view()
                    .newest()
                    .members()
                    .forEach(member -> send.accept(member.address(), new Gossip.ShortShards(shards, areShort)));
        }
    }

    void hear(Gossip.ShortOfDisk news) {
        reactor.view()
                .shortDisks()
                .note(news.node(), news.isShort(), reactor.loop().nowMs());
    }

    void hear(Gossip.ShortShards news) {
        news.shards()
                .forEach(shard -> reactor.view()
                        .shortDisks()
                        .noteShard(shard, news.areShort(), reactor.loop().nowMs()));
    }
}
