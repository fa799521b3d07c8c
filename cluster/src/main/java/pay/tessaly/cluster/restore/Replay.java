package pay.tessaly.cluster.restore;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.statemachine.StateMachine;

/** Replays an archived cluster's shards, each from its newest base, through the log of the node that wrote that. */
public final class Replay<M extends StateMachine> implements AutoCloseable {
    /** How many log objects are fetched at once, and held in memory. */
    private static final int WINDOW = 192;

    private final ArchivedCluster cluster;
    private final Placement placement;
    private final Foreground foreground;
    private final List<ShardReplay<M>> shards = new ArrayList<>();

    /** @param machines makes a shard's empty state machine */
    public Replay(
            ArchivedCluster cluster, Placement placement, Disk work, BiFunction<Shard, ShardHistory, M> machines) {
        this.cluster = cluster;
        this.placement = placement;
        foreground = cluster.store().foreground();
        for (Shard shard : placement.workingShards()) {
            if (shard.id() != Shard.DIRECTORY_ID) {
                shards.add(new ShardReplay<>(cluster, work, shard, history -> machines.apply(shard, history)));
            }
        }
    }

    /** In the order of their ids. */
    public List<ShardReplay<M>> shards() {
        return shards;
    }

    public ShardReplay<M> shard(int id) {
        return shards.get(id - 1);
    }

    /**
     * Brings every shard at least as far as the archive went when this was called, and saves that in the work folder.
     *
     * @throws RestoreException if an object that is needed for that is missing or damaged
     */
    public void load() {
        Map<Integer, Long> reliedOn = new HashMap<>();
        cluster.lastObjects().forEach(last -> {
            if (last.placement() > placement.version()) {
                throw BlockingStore.missing(cluster.epoch().placement(last.placement()));
            }
            last.counted()
                    .forEach(each -> reliedOn.merge(each.shard(), each.entry().index(), Math::max));
        });
        foreground.forEach(shards, ShardReplay::load);
        catchUp(shards, foreground::forEach, _ -> {});
        foreground.forEach(shards, ShardReplay::save);
        shards.forEach(replay ->
                requireWhole(replay, reliedOn.getOrDefault(replay.shard().id(), 0L)));
    }

    private void requireWhole(ShardReplay<M> replay, long reliedOn) {
        int id = replay.shard().id();
        LogObject.Name next = replay.nextObject();
        if (next == null && (reliedOn > 0 || !placement.splits().isAt(id, Split.Stage.FILLING))) {
            throw BlockingStore.missing("in " + cluster.epoch().bases(id));
        }
        if (next != null && replay.entry() < reliedOn) {
            throw RestoreException.incomplete(
                    "shard %d can be replayed to entry %d, but its cluster had stored %d: the object %s, or a later one in %s, is missing from the archive"
                            .formatted(
                                    id,
                                    replay.entry(),
                                    reliedOn,
                                    next.in(cluster.epoch()),
                                    cluster.epoch().bases(id)));
        }
    }

    /**
     * Applies what a running cluster has added to these shards' logs meanwhile, one shard at a time.
     *
     * @param afterEntry is called after each entry
     */
    public void catchUp(List<ShardReplay<M>> some, Consumer<ShardReplay<M>> afterEntry) {
        catchUp(some, List::forEach, afterEntry);
    }

    private interface Threads<T> {
        void forEach(List<T> items, Consumer<T> action);
    }

    private void catchUp(
            List<ShardReplay<M>> some, Threads<ShardReplay<M>> threads, Consumer<ShardReplay<M>> afterEntry) {
        Map<Long, List<ShardReplay<M>>> byRun = new LinkedHashMap<>();
        for (ShardReplay<M> replay : some) {
            LogObject.Name next = replay.nextObject();
            if (next != null) {
                byRun.computeIfAbsent(next.run(), _ -> new ArrayList<>()).add(replay);
            }
        }
        byRun.forEach((run, readers) -> {
            long last = cluster.lastObjectOf(run);
            long number = readers.stream()
                    .mapToLong(replay -> requireNonNull(replay.nextObject()).number())
                    .min()
                    .orElseThrow();
            for (boolean isUnbroken = true; isUnbroken && number <= last; ) {
                long wanted = Math.min(WINDOW, last + 1 - number);
                List<LogObject> objects = fetch(run, number, wanted);
                isUnbroken = objects.size() == wanted;
                number += objects.size();
                var next = new LogObject.Name(run, number);
                threads.forEach(readers, replay -> {
                    apply(objects, replay, afterEntry);
                    replay.reached(next);
                });
            }
        });
    }

    private void apply(List<LogObject> objects, ShardReplay<M> replay, Consumer<ShardReplay<M>> afterEntry) {
        for (LogObject object : objects) {
            for (LogObject.Entry entry : object.entries()) {
                if (entry.shard() == replay.shard().id() && replay.apply(entry)) {
                    afterEntry.accept(replay);
                }
            }
        }
    }

    /** As far as the first that is missing. */
    private List<LogObject> fetch(long run, long first, long count) {
        List<String> names = LongStream.range(first, first + count)
                .mapToObj(number -> new LogObject.Name(run, number).in(cluster.epoch()))
                .toList();
        return cluster.store().findAll(names, LogObject::read).stream()
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
    }

    @Override
    public void close() {
        shards.forEach(ShardReplay::close);
    }
}
