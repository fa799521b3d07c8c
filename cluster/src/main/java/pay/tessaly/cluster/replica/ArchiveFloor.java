package pay.tessaly.cluster.replica;

import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Base;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.StoredPlacement;
import pay.tessaly.cluster.archive.upload.Archiver;
import pay.tessaly.cluster.archive.upload.StoreCalls;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.store.LogPosition;

/**
 * Finds out for the {@link RestartRule} where a shard's log ends in the archive. Only committed entries are uploaded, and the
 * store doesn't go back with the disks. So if no replica's log gets that far, they are all old.
 *
 * <p>Old disks have old settings too. If the store has a later epoch than those name, only the directory can start, by comparing its log
 * with that epoch's. Every other shard waits until the settings have caught up.
 */
final class ArchiveFloor {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveFloor.class);

    /** Even a store that an operator has given up gets this long to answer. */
    private static final long PATIENCE_MS = 10_000;

    private final Archiver archiver;
    private final Loop loop;
    private final int shard;
    private final ForcedStart orders;
    private final BooleanSupplier isWanted;
    private @Nullable Uplink asked;
    private long askedMs;
    private @Nullable LogPosition end;

    ArchiveFloor(Archiver archiver, Loop loop, int shard, ForcedStart orders, BooleanSupplier isWanted) {
        this.orders = orders;
        this.archiver = archiver;
        this.loop = loop;
        this.shard = shard;
        this.isWanted = isWanted;
        // This opens the store, whose first check then runs while the peers are asked, and doesn't delay the start.
        var _ = archiver.uplink(loop);
    }

    /** Whether the cluster has an archive that can be restored. */
    boolean applies() {
        Uplink uplink = archiver.uplink(loop);
        return uplink != null
                && (uplink.setting().stage().isComplete()
                        || uplink.setting().stage().protects());
    }

    /** Whether a log that reaches its end has all that was confirmed. */
    boolean hasAllConfirmed() {
        Uplink uplink = archiver.uplink(loop);
        return uplink != null && uplink.setting().stage().isComplete() && !orders.givesUpArchive();
    }

    /** Null until the store has answered. The first call asks it. */
    @Nullable
    LogPosition end() {
        Uplink uplink = archiver.uplink(loop);
        if (uplink == null || !applies() || archiver.isNewChild(shard, loop.nowMs())) {
            return LogPosition.EMPTY;
        }
        if (uplink != asked) {
            asked = uplink;
            askedMs = loop.nowMs();
            end = null;
            searchEpochs(uplink);
        }
        // An operator may let a replica start without the store's answer. Under a synchronous archive only the
        // directory does, since any other shard could confirm nothing until the store is back.
        boolean givesUp = orders.givesUpArchive()
                && (shard == Shard.DIRECTORY_ID || uplink.setting().stage().trails())
                && loop.nowMs() - askedMs > PATIENCE_MS;
        return end == null && givesUp ? LogPosition.EMPTY : end;
    }

    private void searchEpochs(Uplink uplink) {
        StoreCalls calls = uplink.calls(loop, () -> isWanted.getAsBoolean() && uplink == asked);
        calls.list(uplink.names().epochs(), listing -> {
            List<Names.Epoch> later =
                    uplink.names().epochsAfter(uplink.setting().epoch(), listing);
            if (shard == Shard.DIRECTORY_ID) {
                searchPlacements(
                        calls,
                        Stream.concat(later.stream(), Stream.of(uplink.epoch())).iterator(),
                        LogPosition.EMPTY);
            } else if (later.isEmpty()) {
                new Search(calls, uplink.epoch()).start();
            } else {
                LOG.warn(
                        "shard {} waits, since the archive at {} was switched or replaced after this node last heard of it; if every folder is an old copy, restore the archive",
                        shard,
                        uplink.setting().url());
            }
        });
    }

    /** A store that the cluster has left has the later epoch without its place in the log. */
    private void searchPlacements(StoreCalls calls, Iterator<Names.Epoch> epochs, LogPosition found) {
        if (!epochs.hasNext()) {
            end = found;
            return;
        }
        Names.Epoch epoch = epochs.next();
        var search = new Search(calls, epoch);
        search.lastIn(
                epoch.placements(),
                version -> search.read(
                        epoch.placement(version),
                        in -> searchPlacements(
                                calls,
                                epochs,
                                found.max(StoredPlacement.read(in).applied()))),
                () -> searchPlacements(calls, epochs, found));
    }

    private final class Search {
        private final StoreCalls calls;
        private final Names.Epoch epoch;

        Search(StoreCalls calls, Names.Epoch epoch) {
            this.calls = calls;
            this.epoch = epoch;
        }

        void start() {
            calls.list(epoch.bases(shard), listing -> {
                List<Base.Name> bases = Base.Name.allIn(listing, shard);
                if (bases.isEmpty()) {
                    end = LogPosition.EMPTY;
                } else {
                    Base.Name newest = bases.getLast();
                    calls.list(epoch.pages(newest.log().run()), pages -> searchPages(newest, Names.numbersIn(pages)));
                }
            });
        }

        /** A folder's last page may be made, and have no object yet. */
        private void searchPages(Base.Name base, List<Long> pages) {
            if (pages.isEmpty()) {
                finish(base, LogPosition.EMPTY);
                return;
            }
            long run = base.log().run();
            lastIn(
                    epoch.page(run, pages.getLast()),
                    last -> read(
                            new LogObject.Name(run, last).in(epoch), in -> takeLast(base, last, LogObject.read(in))),
                    () -> searchPages(base, pages.subList(0, pages.size() - 1)));
        }

        /**
         * The last object says how far each shard was stored when it was made. Objects that were still being uploaded
         * then may go further, so they are read too.
         */
        private void takeLast(Base.Name base, long number, LogObject last) {
            LogPosition counted = last.counted().stream()
                    .filter(each -> each.shard() == shard)
                    .map(LogObject.Counted::entry)
                    .reduce(furthestIn(last, LogPosition.EMPTY), LogPosition::max);
            readOn(base, new LogObject.Name(base.log().run(), last.stored()), number, counted);
        }

        private void readOn(Base.Name base, LogObject.Name name, long last, LogPosition found) {
            if (name.number() >= last) {
                finish(base, found);
                return;
            }
            calls.get(name.in(epoch), object -> {
                LogPosition further = object.map(bytes -> furthestIn(LogObject.read(new Decoder(bytes)), found))
                        .orElse(found);
                readOn(base, name.next(), last, further);
            });
        }

        private LogPosition furthestIn(LogObject object, LogPosition least) {
            return object.entries().stream()
                    .filter(entry -> entry.shard() == shard)
                    .map(entry -> entry.item().position())
                    .reduce(least, LogPosition::max);
        }

        /** A base is large, so it is fetched only if the log has nothing later. */
        private void finish(Base.Name base, LogPosition inLog) {
            if (inLog.index() >= base.entry()) {
                end = inLog;
            } else {
                read(base.in(epoch), in -> end = Base.read(in).applied());
            }
        }

        private void lastIn(String folder, LongConsumer then, Runnable ifNone) {
            calls.list(folder, listing -> {
                List<Long> numbers = Names.numbersIn(listing);
                if (numbers.isEmpty()) {
                    ifNone.run();
                } else {
                    then.accept(numbers.getLast());
                }
            });
        }

        /** If it was deleted since it was listed, the next call starts again. */
        private void read(String name, Consumer<Decoder> then) {
            calls.get(name, found -> found.map(Decoder::new).ifPresentOrElse(then, () -> asked = null));
        }
    }
}
