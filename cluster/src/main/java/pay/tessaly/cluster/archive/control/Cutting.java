package pay.tessaly.cluster.archive.control;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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
 *
 * <p>If a shard is silent, the last cut is extended instead. That shard keeps its place there, as does one whose leader has changed
 * since, and so must the groups before theirs.
 */
final class Cutting {
    /** Far less than the {@link Sweeper} keeps a base that no stored cut names. */
    private static final long LIMIT_MS = 30_000;

    /**
     * @param firsts by shard, the bookmarks that its spans start from
     * @param isWhole false if it only extends an earlier one
     * @param askedMs by shard, a time up to which it has all
     */
    record Taken(StoredCut cut, Map<Integer, Bookmark> firsts, boolean isWhole, Map<Integer, Long> askedMs) {}

    private final Reactor reactor;
    private final Uplink uplink;
    private final Placement placement;
    private final CutPlan.Query query;
    private final ArrayDeque<List<Shard>> groups;
    private final @Nullable Taken last;

    private final Consumer<@Nullable Taken> then;
    private final Map<Integer, Bookmark> firsts = new HashMap<>();
    private final Map<Integer, StoredCut.Span> spans = new TreeMap<>();
    private final Map<Integer, Long> askedMs = new HashMap<>();
    private long atMs;
    private boolean isWhole = true;
    private int unanswered;
    private boolean over;

    /** @param then is given the cut, or null if none was stored */
    Cutting(Reactor reactor, Uplink uplink, CutPlan plan, @Nullable Taken last, Consumer<@Nullable Taken> then) {
        this.last = last;
        this.reactor = reactor;
        this.uplink = uplink;
        this.then = then;
        placement = reactor.view().newest();
        query = plan.query();
        groups = new ArrayDeque<>(plan.order().apply(placement));
        atMs = reactor.loop().wallMs();
    }

    void start() {
        reactor.loop().schedule(LIMIT_MS, () -> finish(null));
        List<Shard> all = placement.workingShards().stream()
                .filter(shard -> shard.id() != Shard.DIRECTORY_ID)
                .toList();
        ask(all, this::noteFirst, () -> {
            if (firsts.size() == all.size()) {
                goOn();
            } else if (last != null
                    && List.copyOf(last.cut.placement().splits().all())
                            .equals(List.copyOf(placement.splits().all()))) {
                extend(last);
            } else {
                finish(null);
            }
        });
    }

    private void ask(List<Shard> shards, BiConsumer<Integer, @Nullable Bookmark> note, Runnable next) {
        unanswered = shards.size();
        if (shards.isEmpty()) {
            next.run();
        }
        shards.forEach(shard -> reactor.router().read(shard.id(), queryTo(shard), Uplink.BEHIND_MS, answer -> {
            note.accept(shard.id(), answer instanceof Answer.Ok ok ? Bookmark.read(ok.body()) : null);
            if (--unanswered == 0 && !over) {
                next.run();
            }
        }));
    }

    private Encodable queryTo(Shard shard) {
        Long cutMs = last == null ? null : last.askedMs.get(shard.id());
        return query.of(placement, cutMs == null ? 0 : reactor.loop().nowMs() - cutMs);
    }

    private void noteFirst(int shard, @Nullable Bookmark bookmark) {
        if (bookmark != null && bookmark.epoch() == uplink.setting().epoch()) {
            firsts.put(shard, bookmark);
        }
    }

    private void noteSecond(int shard, @Nullable Bookmark bookmark) {
        Bookmark first = requireNonNull(firsts.get(shard));
        if (bookmark != null && first.leadsTo(bookmark)) {
            spans.put(shard, new StoredCut.Span(first.base(), first.entry(), bookmark.entry()));
        } else {
            finish(null);
        }
    }

    private void extend(Taken earlier) {
        Predicate<Shard> goesOn = shard -> firsts.containsKey(shard.id())
                && requireNonNull(earlier.firsts.get(shard.id())).leadsTo(firsts.get(shard.id()));
        List<List<Shard>> all = List.copyOf(groups);
        groups.clear();
        for (List<Shard> group : all) {
            if (!group.stream().allMatch(goesOn)) {
                groups.clear();
            }
            groups.add(group.stream().filter(goesOn).toList());
        }
        isWhole = false;
        atMs = earlier.cut.atMs();
        firsts.putAll(earlier.firsts);
        askedMs.putAll(earlier.askedMs);
        earlier.cut.spans().forEach(span -> spans.put(span.base().shard(), span));
        goOn();
    }

    private void goOn() {
        if (!groups.isEmpty()) {
            groups.element()
                    .forEach(shard -> askedMs.put(shard.id(), reactor.loop().nowMs()));
            ask(groups.remove(), this::noteSecond, this::goOn);
        } else {
            var cut = new StoredCut(atMs, placement, List.copyOf(spans.values()));
            uplink.calls(reactor.loop(), () -> !over)
                    .put(
                            cut.nameIn(uplink.epoch()),
                            cut.toBytes(),
                            () -> finish(new Taken(cut, firsts, isWhole, askedMs)));
        }
    }

    private void finish(@Nullable Taken taken) {
        if (!over) {
            over = true;
            then.accept(taken);
        }
    }
}
