package pay.tessaly.cluster.archive.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Fanout;
import pay.tessaly.cluster.archive.layout.Base;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.StoredCut;
import pay.tessaly.cluster.archive.upload.ShardUploader;
import pay.tessaly.cluster.archive.upload.StoreCalls;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ArchiveSetting;

/**
 * Deletes the bases, logs and placements that no restore needs. History stays. It goes by what its last sweep saw, and
 * by no time of day, so a wrong clock deletes nothing:
 *
 * <ul>
 *   <li>A base or placement goes if the last sweep saw a newer one. So a drill has a pause's time to fetch it.
 *   <li>So does a cut, and a base stays while a cut that is left may need it.
 *   <li>A log object goes, after the bases, if the last sweep saw it and no base that is left comes before it. A base that
 *       is still on its way may name it, but one that takes half a pause doesn't count.
 *   <li>A head stays while its epoch lasts, since its node may still be running. But a restore reads them all, so one that is spoiled
 *       is written again, empty, once no shard's newest base is of its run. That run's second heads go then too.
 *   <li>Nothing more goes in a sweep once a listing lacks what must be there.
 * </ul>
 *
 * Like every call of the uplink, it stops at the seal. Two nodes may sweep at once.
 */
final class Sweeper {
    static final long PAUSE_MS = 2 * ShardUploader.BASE_EVERY_MS;

    /** In each run, which keeps up with it on a bucket too. */
    private static final int DELETES_AT_ONCE = 2;

    private final Loop loop;
    private final Uplink uplink;
    private final StoreCalls calls;
    private final Names.Epoch epoch;
    private final boolean isOver;

    /** By folder, the newest name that the last sweep saw. */
    private final Map<String, String> newestSeen = new HashMap<>();

    /** By run, the number after the last object that the last sweep saw. */
    private final Map<Long, Long> seenUpTo = new HashMap<>();

    /** By run, the first object that a base needs. */
    private final Map<Long, Long> neededFrom = new HashMap<>();

    /** The oldest and the newest cut that are left. */
    private final List<StoredCut> cuts = new ArrayList<>();

    /** The runs that have a shard's newest base. */
    private final Set<Long> leading = new HashSet<>();

    private long dueMs = Long.MIN_VALUE;
    private boolean isInDoubt;

    /** @param isOver whether a later epoch is on, so that nothing of this one is needed */
    Sweeper(Loop loop, Uplink uplink, Names.Epoch epoch, boolean isOver) {
        this.loop = loop;
        this.uplink = uplink;
        this.epoch = epoch;
        this.isOver = isOver;
        calls = uplink.calls(loop, () -> true);
    }

    /** @param shards how many working ones the directory's leader knows of */
    void tick(int shards) {
        if (loop.nowMs() < dueMs) {
            return;
        }
        dueMs = Long.MAX_VALUE;
        neededFrom.clear();
        leading.clear();
        boolean isFirst = seenUpTo.isEmpty();
        cuts.clear();
        isInDoubt = false;
        sweepCuts(() -> Fanout.inTurn(
                IntStream.range(1, shards).iterator(),
                this::sweepBases,
                () -> sweepPlacements(() -> sweepLogs(isFirst ? this::pause : () -> sweepHeads(this::pause)))));
    }

    private void pause() {
        dueMs = loop.nowMs() + PAUSE_MS;
    }

    private void sweepCuts(Runnable then) {
        calls.list(epoch.cuts(), listing -> {
            List<String> names = StoredCut.namesIn(listing, epoch);
            int superseded = uplink.setting().stage() == ArchiveSetting.Stage.ON
                    ? names.size()
                    : countSuperseded(epoch.cuts(), names, uplink.setting().stage() == ArchiveSetting.Stage.TRAILING);
            List<String> ends =
                    superseded == names.size() ? List.of() : List.of(names.get(superseded), names.getLast());
            Fanout.inTurn(
                    names.subList(0, superseded).iterator(),
                    this::delete,
                    () -> Fanout.inTurn(ends.iterator(), this::readCut, then));
        });
    }

    /** If it is gone, another node is sweeping, and this one leaves the rest to it. */
    private void readCut(String name, Runnable then) {
        calls.get(
                name,
                found -> found.ifPresentOrElse(
                        bytes -> {
                            cuts.add(StoredCut.read(new Decoder(bytes)));
                            then.run();
                        },
                        this::pause));
    }

    private void sweepBases(int shard, Runnable then) {
        calls.list(epoch.bases(shard), listing -> {
            List<Base.Name> bases = Base.Name.allIn(listing, shard);
            List<String> names = bases.stream().map(base -> base.in(epoch)).toList();
            if (!isOver && !bases.isEmpty()) {
                leading.add(bases.getLast().log().run());
            }
            int superseded = cuts.stream()
                    .mapToInt(cut -> shard > cut.spans().size()
                            ? 0
                            : Math.max(0, bases.indexOf(cut.spanOf(shard).base())))
                    .reduce(countSuperseded(epoch.bases(shard), names, true), Math::min);
            bases.stream()
                    .skip(superseded)
                    .forEach(base ->
                            neededFrom.merge(base.log().run(), base.log().number(), Math::min));
            Fanout.inTurn(names.subList(0, superseded).iterator(), this::delete, then);
        });
    }

    private void sweepPlacements(Runnable then) {
        calls.list(epoch.placements(), listing -> {
            List<String> names =
                    Names.numbersIn(listing).stream().map(epoch::placement).toList();
            Fanout.inTurn(
                    names.subList(0, countSuperseded(epoch.placements(), names, true))
                            .iterator(),
                    this::delete,
                    then);
        });
    }

    /** @param names those in the folder, oldest first */
    private int countSuperseded(String folder, List<String> names, boolean mustHaveOne) {
        String newest = names.isEmpty() ? "" : names.getLast();
        if (!isOver
                && ((mustHaveOne && names.isEmpty()) || newest.compareTo(newestSeen.getOrDefault(folder, "")) < 0)) {
            isInDoubt = true;
            return 0;
        }
        int seen = names.isEmpty() ? -1 : names.indexOf(newestSeen.put(folder, names.getLast()));
        return isOver ? seen + 1 : Math.max(0, seen);
    }

    private void delete(String name, Runnable then) {
        if (isInDoubt) {
            loop.execute(then);
        } else {
            calls.delete(name, then);
        }
    }

    private void sweepLogs(Runnable then) {
        calls.list(epoch.runs(), listing -> Fanout.forEach(Names.numbersIn(listing), this::sweepRun, then));
    }

    private void sweepRun(long run, Runnable then) {
        long keptFrom = Math.min(seenUpTo.getOrDefault(run, 0L), neededFrom.getOrDefault(run, Long.MAX_VALUE));
        Runnable last = isOver && keptFrom > 0 ? () -> delete(epoch.head(run), then) : then;
        calls.list(epoch.pages(run), listing -> {
            List<Long> pages = Names.numbersIn(listing);
            Fanout.inTurn(
                    pages.stream()
                            .filter(page -> page * LogObject.PAGE_OBJECTS < keptFrom || page.equals(pages.getLast()))
                            .iterator(),
                    (page, next) -> sweepPage(run, page, keptFrom, next),
                    last);
        });
    }

    private void sweepPage(long run, long page, long keptFrom, Runnable then) {
        calls.list(epoch.page(run, page), listing -> {
            List<Long> numbers = Names.numbersIn(listing);
            numbers.forEach(number -> seenUpTo.merge(run, number + 1, Math::max));
            Iterator<String> old = numbers.stream()
                    .filter(number -> number < keptFrom)
                    .map(number -> new LogObject.Name(run, number).in(epoch))
                    .iterator();
            Fanout.forEach(
                    IntStream.range(0, DELETES_AT_ONCE).boxed().toList(),
                    (_, done) -> Fanout.inTurn(old, this::delete, done),
                    () -> {
                        if ((page + 1) * LogObject.PAGE_OBJECTS <= keptFrom) {
                            calls.drop(epoch.page(run, page));
                        }
                        then.run();
                    });
        });
    }

    private void sweepHeads(Runnable then) {
        calls.list(epoch.heads(), listing -> {
            Set<Long> others = new TreeSet<>(Names.numbersIn(listing));

            others.removeIf(run -> isOver || isInDoubt || leading.contains(run));
            Fanout.inTurn(
                    epoch.secondHeadsIn(listing).entrySet().iterator(),
                    (run, next) -> sweepSecondHeads(run.getValue(), leading.contains(run.getKey()), next),
                    () -> Fanout.inTurn(others.iterator(), this::mendHead, then));
        });
    }

    private void sweepSecondHeads(List<String> names, boolean leads, Runnable then) {
        calls.getIfIntact(names.getLast(), newest -> {
            int kept = leads && newest.isPresent() ? 1 : 0;
            Fanout.inTurn(names.subList(0, names.size() - kept).iterator(), this::delete, then);
        });
    }

    private void mendHead(long run, Runnable then) {
        calls.getIfIntact(epoch.head(run), found -> {
            if (found.isPresent()) {
                then.run();
            } else {
                calls.put(epoch.head(run), new LogObject(0, 0, 0, List.of(), List.of(), true).toBytes(), then);
            }
        });
    }
}
