package pay.tessaly.cluster.restore;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.archive.layout.Base;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.StoredCut;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.statemachine.StateMachine;

/** Replays an archived cluster's shards, each from its newest base, through the log of the node that wrote that. */
public final class Replay<M extends StateMachine> implements AutoCloseable {
    /** How many log objects are fetched at once, over all nodes' logs. */
    private static final int WINDOW = 192;

    /**
     * How far a reading goes.
     *
     * @param lastObjects by run
     * @param lastEntry by shard
     */
    public record Reach(Map<Long, Long> lastObjects, IntToLongFunction lastEntry) {
        boolean isReachedBy(ShardReplay<?> replay) {
            return replay.entry() >= lastEntry.applyAsLong(replay.shard().id());
        }
    }

    /**
     * What {@link #load} reads.
     *
     * @param bases by shard
     * @param reliedOn by shard, an entry that was stored
     */
    public record Start(Map<Integer, Base.Name> bases, Reach reach, IntToLongFunction reliedOn) {}

    private final ArchivedCluster cluster;
    private final Placement placement;
    private final Foreground foreground;
    private final List<ShardReplay<M>> shards = new ArrayList<>();

    /** @param machines makes a shard's empty state machine */
    public Replay(
            ArchivedCluster cluster,
            ArchivedHistory segments,
            Placement placement,
            Disk work,
            BiFunction<Shard, ShardHistory, M> machines) {
        this.cluster = cluster;
        this.placement = placement;
        foreground = cluster.store().foreground();
        for (Shard shard : placement.workingShards()) {
            if (shard.id() != Shard.DIRECTORY_ID) {
                shards.add(new ShardReplay<>(
                        cluster, segments, work, shard, placement, history -> machines.apply(shard, history)));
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
     * As far as the archive goes just now. It fetches nothing large, so a running cluster changes little meanwhile.
     *
     * @param isComplete whether it must have all that was confirmed
     * @param mayBeRunning if so, the log may name a placement that was stored after this replay's
     */
    public Start newestStart(boolean isComplete, boolean mayBeRunning) {
        cluster.needHeads(isComplete);
        Map<Integer, Long> reliedOn = new HashMap<>();
        Stream.concat(isComplete ? cluster.heads() : Stream.empty(), cluster.lastObjects())
                .forEach(last -> {
                    if (last.placement() > placement.version() && !(mayBeRunning && isStoredByNow(last.placement()))) {
                        throw BlockingStore.missing(cluster.epoch().placement(last.placement()));
                    }
                    last.counted()
                            .forEach(each ->
                                    reliedOn.merge(each.shard(), each.entry().index(), Math::max));
                });
        Map<Integer, Base.Name> bases = cluster.newestBases(
                shards.stream().map(replay -> replay.shard().id()).toList());
        Reach reach = present(bases.values());
        for (Base.Name base : bases.values()) {
            if (reach.lastObjects.getOrDefault(base.log().run(), -1L)
                    < base.log().number()) {
                throw BlockingStore.missing(base.log().in(cluster.epoch()));
            }
        }
        return new Start(bases, reach, shard -> reliedOn.getOrDefault(shard, 0L));
    }

    private boolean isStoredByNow(long version) {
        return version <= cluster.placement().placement().version();
    }

    /** A shard's later entries are in its new leader's log, so a reading from these bases would find out at its end that it lacks them. */
    public void requireSameLeaders(Start start) {
        cluster.newestBases(List.copyOf(start.bases.keySet())).forEach((shard, base) -> {
            if (base.log().run() != requireNonNull(start.bases.get(shard)).log().run()) {
                throw RestoreException.unsteady("a shard's leader changed during each reading; try again");
            }
        });
    }

    /** As far as the cut's first entries. */
    public Start startOf(StoredCut cut) {
        Map<Integer, Base.Name> bases = new TreeMap<>();
        cut.spans().forEach(span -> bases.put(span.base().shard(), span.base()));
        IntToLongFunction from = shard -> cut.spanOf(shard).from();
        return new Start(bases, new Reach(present(bases.values()).lastObjects, from), from);
    }

    /**
     * Brings every shard that far, and saves it in the work folder.
     *
     * @throws RestoreException if an object that is needed for that is missing or damaged
     */
    public void load(Start start) {
        foreground.forEach(
                shards, replay -> replay.start(start.bases.get(replay.shard().id()), start.reach));
        catchUp(shards, start.reach, foreground::forEach, _ -> {});
        foreground.forEach(shards, ShardReplay::save);
        requireWhole(start.reliedOn);
    }

    /** @param reliedOn by shard, the entry that it must have come to */
    public void requireWhole(IntToLongFunction reliedOn) {
        shards.forEach(replay ->
                requireWhole(replay, reliedOn.applyAsLong(replay.shard().id())));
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

    /** As far as these bases' logs go just now. */
    public Reach present(Collection<Base.Name> bases) {
        return new Reach(
                cluster.logEnds(
                        bases.stream().map(base -> base.log().run()).distinct().toList()),
                _ -> Long.MAX_VALUE);
    }

    /**
     * Applies more of these shards' logs, one shard at a time.
     *
     * @param afterEntry is called after each entry
     */
    public void catchUp(List<ShardReplay<M>> some, Reach reach, Consumer<ShardReplay<M>> afterEntry) {
        catchUp(some, reach, List::forEach, afterEntry);
    }

    private interface Threads<T> {
        void forEach(List<T> items, Consumer<T> action);
    }

    private Map<Long, List<ShardReplay<M>>> byRun(List<ShardReplay<M>> some) {
        Map<Long, List<ShardReplay<M>>> byRun = new LinkedHashMap<>();
        for (ShardReplay<M> replay : some) {
            LogObject.Name next = replay.nextObject();
            if (next != null) {
                byRun.computeIfAbsent(next.run(), _ -> new ArrayList<>()).add(replay);
            }
        }
        return byRun;
    }

    /** The nodes write their logs side by side, so they are read side by side. */
    private void catchUp(
            List<ShardReplay<M>> some,
            Reach reach,
            Threads<ShardReplay<M>> threads,
            Consumer<ShardReplay<M>> afterEntry) {
        Map<Long, List<ShardReplay<M>>> byRun = byRun(some);
        Map<LogReader, List<ShardReplay<M>>> logs = new LinkedHashMap<>();
        byRun.forEach((run, readers) -> {
            LogObject.Name first = readers.stream()
                    .map(replay -> requireNonNull(replay.nextObject()))
                    .min(Comparator.comparingLong(LogObject.Name::number))
                    .orElseThrow();
            long last = reach.lastObjects.getOrDefault(run, -1L);
            logs.put(new LogReader(cluster, first, last, Math.ceilDiv(WINDOW, byRun.size())), readers);
        });
        while (!logs.isEmpty()) {
            logs.forEach((log, readers) -> {
                LogObject.Name first = log.next();
                List<LogObject> objects = log.take();
                threads.forEach(readers, replay -> apply(objects, first, replay, reach, afterEntry));
            });
            logs.entrySet()
                    .removeIf(log ->
                            log.getKey().isAtEnd() || log.getValue().stream().allMatch(reach::isReachedBy));
        }
    }

    private void apply(
            List<LogObject> objects,
            LogObject.Name first,
            ShardReplay<M> replay,
            Reach reach,
            Consumer<ShardReplay<M>> afterEntry) {
        if (reach.isReachedBy(replay)) {
            return;
        }
        LogObject.Name next = first;
        for (LogObject object : objects) {
            for (LogObject.Entry entry : object.entries()) {
                if (entry.shard() == replay.shard().id() && !reach.isReachedBy(replay) && replay.apply(entry)) {
                    afterEntry.accept(replay);
                }
            }
            if (reach.isReachedBy(replay)) {
                // The next reading needs the rest of this object.
                break;
            }
            next = next.next();
        }
        replay.reached(next);
    }

    @Override
    public void close() {
        shards.forEach(ShardReplay::close);
    }
}
