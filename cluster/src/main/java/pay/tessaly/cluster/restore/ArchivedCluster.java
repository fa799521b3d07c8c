package pay.tessaly.cluster.restore;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import pay.tessaly.cluster.archive.layout.Base;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.StoredCut;
import pay.tessaly.cluster.archive.layout.StoredPlacement;

/** What a store has of one cluster, in one epoch. The cluster may still be adding to it. */
public final class ArchivedCluster {
    private static final int LISTINGS_AT_ONCE = 128;

    private final BlockingStore store;
    private final Names names;
    private final Names.Epoch epoch;
    private volatile boolean needsHeads;

    private ArchivedCluster(BlockingStore store, Names names, Names.Epoch epoch) {
        this.store = store;
        this.names = names;
        this.epoch = epoch;
    }

    /** In its newest epoch. Empty if it has stored no placement yet. */
    static Optional<ArchivedCluster> find(BlockingStore store, Names names) {
        return epochsOf(store, names).filter(ArchivedCluster::hasPlacement).findFirst();
    }

    /** Those of which the store has anything by now, newest first. */
    List<ArchivedCluster> epochs() {
        return epochsOf(store, names).toList();
    }

    private static Stream<ArchivedCluster> epochsOf(BlockingStore store, Names names) {
        return Names.numbersIn(store.list(names.epochs())).reversed().stream()
                .map(names::epoch)
                .map(epoch -> new ArchivedCluster(store, names, epoch));
    }

    boolean hasPlacement() {
        return !Names.numbersIn(store.list(epoch.placements())).isEmpty();
    }

    boolean isOnElsewhere() {
        return store.find(epoch.elsewhere(), Mark::read).isPresent();
    }

    public Names names() {
        return names;
    }

    BlockingStore store() {
        return store;
    }

    Names.Epoch epoch() {
        return epoch;
    }

    /** The newest. */
    public StoredPlacement placement() {
        return last(Names.numbersIn(store.list(epoch.placements())))
                .map(version -> store.get(epoch.placement(version), StoredPlacement::read))
                .orElseThrow(() -> BlockingStore.missing(epoch.placements()));
    }

    Optional<StoredCut> newestCut() {
        return last(StoredCut.namesIn(store.list(epoch.cuts()), epoch)).map(name -> store.get(name, StoredCut::read));
    }

    /** By shard, for those that have one. */
    Map<Integer, Base.Name> newestBases(List<Integer> shards) {
        Map<Integer, Base.Name> newest = new TreeMap<>();
        for (List<Integer> some :
                shards.stream().gather(Gatherers.windowFixed(LISTINGS_AT_ONCE)).toList()) {
            var listings = some.stream()
                    .map(shard -> store.startList(epoch.bases(shard)))
                    .toList()
                    .iterator();
            some.forEach(shard -> last(Base.Name.allIn(store.join(listings.next()), shard))
                    .ifPresent(base -> newest.put(shard, base)));
        }
        return newest;
    }

    List<Long> runs() {
        return Names.numbersIn(store.list(epoch.runs()));
    }

    /** By run, the number of its last object, or -1 if it has none. */
    Map<Long, Long> logEnds(Collection<Long> runs) {
        Map<Long, CompletableFuture<Long>> searches = new TreeMap<>();
        CompletableFuture<List<String>> heads = store.startList(epoch.heads());
        runs.forEach(run -> searches.put(
                run,
                store.startList(epoch.pages(run))
                        .thenCompose(pages -> lastObjectIn(run, Names.numbersIn(pages)))
                        .thenCombine(
                                heads.thenCompose(listing -> mirrorsOf(run, listing)),
                                (last, mirrors) -> mirrors.stream()
                                        .mapToLong(LogObject::stored)
                                        .reduce(last, Math::max))));
        Map<Long, Long> ends = new TreeMap<>();
        searches.forEach((run, search) -> ends.put(run, store.join(search)));
        return ends;
    }

    /** An object that has yet to be stored, or was lost as the newest, has its copy in a head. */
    CompletableFuture<Optional<LogObject>> startFindInLog(LogObject.Name name) {
        return store.startFind(name.in(epoch), LogObject::read)
                .thenCompose(found -> found.isPresent()
                        ? CompletableFuture.completedFuture(found)
                        : store.startList(epoch.heads())
                                .thenCompose(listing -> mirrorsOf(name.run(), listing))
                                .thenApply(mirrors -> mirrors.stream()
                                        .filter(head -> head.stored() == name.number())
                                        .findFirst()));
    }

    private List<Optional<LogObject>> findInLog(Stream<LogObject.Name> objects) {
        return objects.map(this::startFindInLog).toList().stream()
                .map(store::join)
                .toList();
    }

    /** The run's heads that have entries. */
    private CompletableFuture<List<LogObject>> mirrorsOf(long run, List<String> listing) {
        Optional<String> second = last(epoch.secondHeadsIn(listing).getOrDefault(run, List.of()));
        return Stream.concat(Stream.of(epoch.head(run)), second.stream())
                .map(name -> store.startFind(name, LogObject::read)
                        .exceptionallyCompose(failure -> needsHeads
                                ? CompletableFuture.failedFuture(failure)
                                : CompletableFuture.completedFuture(Optional.empty()))
                        .thenApply(head ->
                                head.stream().filter(each -> !each.entries().isEmpty())))
                .reduce(
                        CompletableFuture.completedFuture(Stream.of()),
                        (some, more) -> some.thenCombine(more, Stream::concat))
                .thenApply(Stream::toList);
    }

    private CompletableFuture<Long> lastObjectIn(long run, List<Long> pages) {
        return pages.isEmpty()
                ? CompletableFuture.completedFuture(-1L)
                : store.startList(epoch.page(run, pages.getLast()))
                        .thenCompose(listing -> last(Names.numbersIn(listing))
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> lastObjectIn(run, pages.subList(0, pages.size() - 1))));
    }

    /** The last object of each node's log, which says what that node had noted as stored. */
    Stream<LogObject> lastObjects() {
        return lastObjectsOf(runs());
    }

    private Stream<LogObject> lastObjectsOf(List<Long> runs) {
        Stream<LogObject.Name> last = logEnds(runs).entrySet().stream()
                .filter(end -> end.getValue() >= 0)
                .map(end -> new LogObject.Name(end.getKey(), end.getValue()));
        return findInLog(last).stream().flatMap(Optional::stream);
    }

    /** What each node has noted as stored, apart from its log. */
    Stream<LogObject> heads() {
        List<String> listing = store.list(epoch.heads());
        List<String> firsts = Names.numbersIn(listing).stream().map(epoch::head).toList();
        // A node that runs deletes a second head once a later head is stored.
        List<String> seconds = epoch.secondHeadsIn(listing).values().stream()
                .map(List::getLast)
                .toList();
        return Stream.concat(
                store.findAll(firsts, LogObject::read).stream()
                        .map(head -> head.orElseThrow(() -> BlockingStore.missing("in " + epoch.heads()))),
                store.findAll(seconds, LogObject::read).stream().flatMap(Optional::stream));
    }

    private List<Long> runsWithHeads() {
        return Names.numbersIn(store.list(epoch.heads()));
    }

    /** A reading that must be complete fails on a head that is missing or can't be read. Any other goes without it. */
    void needHeads(boolean isComplete) {
        needsHeads = isComplete;
        if (isComplete) {
            requireHeads();
        }
    }

    /** A head is among the newest objects, so it may be lost with those that it tells of. */
    private void requireHeads() {
        List<Long> headless = new ArrayList<>(runs());
        headless.removeAll(runsWithHeads());
        for (long run : headless) {
            if (lastObjectsOf(List.of(run)).anyMatch(LogObject::hasHead)) {
                throw BlockingStore.missing(epoch.head(run));
            }
        }
    }

    /** Whether one is missing before this object, of those that were still under way when the log's last was made. */
    boolean hasHoleBefore(LogObject.Name object, long last) {
        long sure = store.join(startFindInLog(new LogObject.Name(object.run(), last)))
                .map(LogObject::stored)
                .orElse(last);
        return findInLog(LongStream.range(sure, Math.min(last, object.number()))
                        .mapToObj(number -> new LogObject.Name(object.run(), number)))
                .contains(Optional.empty());
    }

    private static <T> Optional<T> last(List<T> items) {
        return items.isEmpty() ? Optional.empty() : Optional.of(items.getLast());
    }
}
