package pay.tessaly.cluster.archive.control;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.archive.layout.StoredCut;
import pay.tessaly.cluster.archive.upload.Bookmark;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * One try at a {@link StoredCut}. It asks every leader for a {@link Bookmark}, and then again in the {@link CutPlan}'s order. Those
 * are ordinary reads, so they are in that order whatever the clocks say, and hold no payment up. A shard that changes its leader
 * or its ids between its two bookmarks spoils the try.
 */
final class Cutting {
    /** Far less than the {@link Sweeper} keeps a base that no stored cut names. */
    private static final long LIMIT_MS = 30_000;

    private final Reactor reactor;
    private final Uplink uplink;
    private final Placement placement;
    private final Encodable query;
    private final Iterator<List<Shard>> groups;
    private final long atMs;
    private final Consumer<Boolean> then;
    private final Map<Integer, Bookmark> firsts = new HashMap<>();
    private final Map<Integer, StoredCut.Span> spans = new TreeMap<>();
    private int unanswered;
    private boolean over;

    /** @param then is told whether a cut was stored */
    Cutting(Reactor reactor, Uplink uplink, CutPlan plan, Consumer<Boolean> then) {
        this.reactor = reactor;
        this.uplink = uplink;
        this.then = then;
        placement = reactor.view().newest();
        query = plan.query().apply(placement);
        groups = plan.order().apply(placement).iterator();
        atMs = reactor.loop().wallMs();
    }

    void start() {
        reactor.loop().schedule(LIMIT_MS, () -> finish(false));
        ask(placement.workingShards().stream()
                .filter(shard -> shard.id() != Shard.DIRECTORY_ID)
                .toList());
    }

    private void ask(List<Shard> shards) {
        unanswered = shards.size();
        shards.forEach(shard ->
                reactor.router().read(shard.id(), query, Uplink.BEHIND_MS, answer -> take(shard.id(), answer)));
    }

    private void take(int shard, Answer answer) {
        if (over || !(answer instanceof Answer.Ok ok) || !note(shard, Bookmark.read(ok.body()))) {
            finish(false);
        } else if (--unanswered == 0) {
            goOn();
        }
    }

    private boolean note(int shard, Bookmark bookmark) {
        Bookmark first = firsts.putIfAbsent(shard, bookmark);
        if (first == null) {
            return bookmark.epoch() == uplink.setting().epoch();
        }
        spans.put(shard, new StoredCut.Span(first.base(), first.entry(), bookmark.entry()));
        return first.leadsTo(bookmark);
    }

    private void goOn() {
        if (groups.hasNext()) {
            ask(groups.next());
        } else {
            var cut = new StoredCut(atMs, placement, List.copyOf(spans.values()));
            uplink.calls(reactor.loop(), () -> !over)
                    .put(cut.nameIn(uplink.epoch()), cut.toBytes(), () -> finish(true));
        }
    }

    private void finish(boolean isStored) {
        if (!over) {
            over = true;
            then.accept(isStored);
        }
    }
}
