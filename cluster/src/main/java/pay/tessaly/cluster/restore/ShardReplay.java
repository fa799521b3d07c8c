package pay.tessaly.cluster.restore;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.archive.layout.Base;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.replica.Batch;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.cluster.store.NoHistory;
import pay.tessaly.cluster.store.OfflineHistory;
import pay.tessaly.cluster.store.ShardFiles;

/** One shard, replayed in a work folder. It goes on from where the last replay in that folder was saved. */
public final class ShardReplay<M extends StateMachine> implements AutoCloseable {
    /** How much history may have its keys in memory, or be fetched again after a failure. */
    private static final long STEP_BYTES = 64 << 20;

    /** The history that stays whole may take one of so many parts of a node's budget. Outlines and indexes need the rest. */
    private static final int BUDGET_PARTS = 2;

    private final ArchivedCluster cluster;
    private final ArchivedHistory segments;
    private final Disk disk;
    private final Shard shard;
    private final Function<ShardHistory, M> machines;
    private final OfflineHistory files;
    private final Placement placement;
    private @Nullable ShardHistory history;
    private @Nullable M machine;
    private long entry;
    private long indexedUpTo;
    private long archivedEnd;

    /** Null for a shard that has no base. */
    private LogObject.@Nullable Name nextObject;

    /** @param machines makes the shard's empty state machine */
    ShardReplay(
            ArchivedCluster cluster,
            ArchivedHistory segments,
            Disk disk,
            Shard shard,
            Placement placement,
            Function<ShardHistory, M> machines) {
        this.placement = placement;
        this.cluster = cluster;
        this.segments = segments;
        this.disk = disk;
        this.shard = shard;
        this.machines = machines;
        if (fetchedUpTo().isEmpty()) {
            disk.delete(OfflineHistory.folderOf(shard.id()));
        }
        files = new OfflineHistory(disk, shard.id(), this::readSegment);
    }

    /** For a command from before the cluster began to evict, which brings no records. */
    private byte[] readSegment(long from, long to) {
        List<Segment> found = new ArrayList<>();
        segments.read(shard.id(), from, to, found::add);
        return found.getFirst().records();
    }

    public Shard shard() {
        return shard;
    }

    public M machine() {
        return requireNonNull(machine);
    }

    public long historyEnd() {
        return requireNonNull(history).end();
    }

    /** How much of the history is the old cluster's. */
    public long archivedEnd() {
        return archivedEnd;
    }

    /** How much of the history only the stores have. */
    public long evictedEnd() {
        return files.evictedUpTo();
    }

    /** Whether the archive has nothing of it. It is then empty. */
    public boolean lacksBase() {
        return nextObject == null;
    }

    long entry() {
        return entry;
    }

    LogObject.@Nullable Name nextObject() {
        return nextObject;
    }

    /** Takes this base, unless the saved replay has passed it in the same log. */
    void start(Base.@Nullable Name base, Replay.Reach reach) {
        if (base == null) {
            open(ShardFiles.START);
        } else if (!loadSaved(base, reach)) {
            load(base);
        }
    }

    private boolean loadSaved(Base.Name newest, Replay.Reach reach) {
        Decoder in = Format.RESTORE.read(disk, file("replayed"));
        if (in == null || !in.text().equals(cluster.epoch().root())) {
            return false;
        }
        entry = in.number();
        var next = new LogObject.Name(in.number(), in.number());
        // The store may be a copy that lags the one which was read before.
        long last = reach.lastObjects().getOrDefault(next.run(), -1L);
        boolean isAhead = entry > reach.lastEntry().applyAsLong(shard.id()) || next.number() > last + 1;
        if (isAhead
                || entry < newest.entry()
                || areOutlinesTooThin(entry)
                || next.run() != newest.log().run()
                || cluster.hasHoleBefore(next, last)) {
            return false;
        }
        nextObject = next.number() < newest.log().number() ? newest.log() : next;
        open(in.number()).load(in);
        return true;
    }

    private void load(Base.Name name) {
        Base base = cluster.store().get(name.in(cluster.epoch()), Base::read);
        evictOld(base, name.entry());
        segments.read(
                shard.id(),
                /* from= */ Math.max(files.evictedUpTo(), fetchedUpTo().orElse(ShardFiles.START)),
                /* upTo= */ base.tail().from(),
                segment -> {
                    files.write(segment.from(), segment.records());
                    if (segment.from() / STEP_BYTES < segment.to() / STEP_BYTES) {
                        saveFetched(segment.to());
                    }
                });
        files.write(base.tail().from(), base.tail().records());
        entry = name.entry();
        nextObject = name.log();
        open(base.historyEnd()).load(base.image().decoder());
    }

    /** Every segment is read, but one that is in two stores needs no room. The new nodes evict the others by the usual rule. */
    private void evictOld(Base base, long baseEntry) {
        if (areOutlinesTooThin(baseEntry) || files.evictedUpTo() > base.tail().from()) {
            // It rests on the history that goes, and this run may be interrupted before that is back.
            disk.delete(file("replayed"));
            saveFetched(ShardFiles.START);
            files.deleteOutlines();
        }
        Format.RESTORE.write(disk, file("outlined"), new Encoder().number(baseEntry));
        long keptBytes = Tiering.usableBudgetBytes(placement)
                / BUDGET_PARTS
                / placement.workingShards().size();
        long wanted = Math.min(base.tail().from(), base.historyEnd() - keptBytes);
        long limit = wanted <= files.evictedUpTo()
                ? wanted
                : Math.min(wanted, base.evictedUpTo().orElseGet(() -> segments.secondCopiesEnd(shard.id())));
        if (limit <= files.evictedUpTo()) {
            return;
        }
        M asked = machines.apply(new NoHistory(base.historyEnd()));
        asked.load(base.image().decoder());
        ShardHistory.Evictable rule = asked.evictable();
        if (rule != null) {
            saveFetched(fetchedUpTo().orElse(ShardFiles.START));
            int cutBytes = requireNonNull(ArchiveSetting.latest(placement)).segmentBytes();
            segments.read(shard.id(), files.evictedUpTo(), Math.min(limit, rule.pinnedFrom()), segment -> {
                if (segment.to() <= rule.pinnedFrom()) {
                    files.evict(segment.from(), segment.records(), rule, placement.featureLevel(), cutBytes);
                }
            });
        }
    }

    /**
     * Outlines that were made for a later state lack records that this one's commands still need. Releases before 0.8 didn't note the
     * state, and evicted history that had no second copy, so theirs never do.
     */
    private boolean areOutlinesTooThin(long forEntry) {
        Decoder in = Format.RESTORE.read(disk, file("outlined"));
        return in == null ? files.evictedUpTo() > ShardFiles.START : in.number() > forEntry;
    }

    private M open(long historyEnd) {
        history = files.openAt(historyEnd);
        indexedUpTo = historyEnd;
        archivedEnd = historyEnd;
        machine = machines.apply(history);
        return machine;
    }

    /** Leaders' logs overlap, and one may skip entries that a later base has. So only the very next entry counts. */
    boolean apply(LogObject.Entry archived) {
        if (archived.item().position().index() != entry + 1) {
            return false;
        }
        CorruptException.haltOnFailure(
                "apply entry " + (entry + 1) + " of shard " + shard.id(),
                () -> Batch.replay(archived.item().batch(), machine()));
        entry++;
        archivedEnd = historyEnd();
        return true;
    }

    /** Every object before this one has been applied. */
    void reached(LogObject.Name object) {
        nextObject = object.number() > requireNonNull(nextObject).number() ? object : nextObject;
        if (historyEnd() - indexedUpTo >= STEP_BYTES) {
            save();
        }
    }

    /** For the next replay. Nothing but the archive's entries may have been applied. */
    void save() {
        if (nextObject != null) {
            saveFetched(historyEnd());
            Encoder out = new Encoder().text(cluster.epoch().root()).number(entry);
            machine()
                    .write(out.number(nextObject.run())
                            .number(nextObject.number())
                            .number(historyEnd()));
            Format.RESTORE.write(disk, file("replayed"), out);
            files.index();
            indexedUpTo = historyEnd();
        }
    }

    /**
     * How much history an earlier replay has fetched. It is empty if that was of another cluster, even a predecessor,
     * whose history differs from some position on.
     */
    private OptionalLong fetchedUpTo() {
        Decoder in = Format.RESTORE.read(disk, file("fetched"));
        return in != null && in.number() == cluster.names().clusterId()
                ? OptionalLong.of(in.number())
                : OptionalLong.empty();
    }

    private void saveFetched(long upTo) {
        files.sync();
        Format.RESTORE.write(
                disk,
                file("fetched"),
                new Encoder().number(cluster.names().clusterId()).number(upTo));
    }

    /** An earlier run may have fetched most of it, and the disk may have damaged that since. */
    public void requireIntact() {
        files.sync();
        new ShardFiles(disk, shard.id()).requireIntact(historyEnd());
    }

    /** Leaves the shard, as it is now, in the work folder in a backup's form. */
    public void finish() {
        byte[] image = machine().toBytes();
        files.sync();
        new ShardFiles(disk, shard.id()).writeImage(image, historyEnd());
    }

    private String file(String name) {
        return OfflineHistory.folderOf(shard.id()) + '/' + name;
    }

    @Override
    public void close() {
        files.close();
    }
}
