package pay.tessaly.cluster.restore;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.archive.layout.Ancestry;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.store.ShardFiles;

/** The segments of an archived cluster's history, whoever wrote them. The spare store is read only for what the archive lacks. */
public final class ArchivedHistory {
    /** Of each shard that is being fetched. */
    private static final long BYTES_AHEAD = 16 << 20;

    private static final int MAX_SEGMENTS_AHEAD = 64;

    /** A restore can do without the answer, and the spare store may be lost. */
    private static final long SPARE_PATIENCE_MS = 5000;

    /** A folder that may have a shard's segments. */
    private record Place(BlockingStore store, String folder, Ancestry.Owner owner, boolean mayInherit) {
        CompletableFuture<Optional<Segment>> startFind(Segment.Name name) {
            return store.startFind(name.under(folder), Segment::read)
                    .thenApply(found -> found.filter(segment -> !segment.isInherited()));
        }

        /** Only a reading tells the first segment from an object that stands for a predecessor's. */
        boolean hasRecordsOf(Segment.Name name) {
            return !mayInherit
                    || name.from() > ShardFiles.START
                    || store.join(startFind(name).exceptionally(_ -> Optional.empty()))
                            .isPresent();
        }
    }

    private record Listed(Segment.Name name, Place place) {}

    private final BlockingStore archive;
    private final @Nullable BlockingStore spare;
    private final Names names;
    private final Ancestry ancestry;
    private volatile boolean isSpareSilent;

    public ArchivedHistory(ArchivedCluster cluster, Function<String, ObjectStore> stores) {
        Placement placement = cluster.placement().placement();
        archive = cluster.store();
        names = cluster.names();
        ancestry = Ancestry.of(placement);
        spare = Tiering.SPARE_STORE
                .findIn(placement)
                .map(url -> new BlockingStore(stores.apply(url), archive.foreground()))
                .orElse(null);
    }

    /** Gives the segments that cover a stretch of a shard's history, in order. The first may start earlier. */
    void read(int shard, long from, long upTo, Consumer<Segment> sink) {
        List<Place> places = Stream.concat(inArchive(shard), inSpare(shard)).toList();
        List<Listed> segments = cover(places, shard, from, upTo);
        if (endOf(segments, from) < upTo) {
            throw new RestoreException("the object in " + names.history(shard) + " that holds byte "
                    + endOf(segments, from) + " of the shard's history is missing from the archive");
        }
        ArrayDeque<CompletableFuture<Optional<Segment>>> ahead = new ArrayDeque<>();
        ArrayDeque<Listed> unasked = new ArrayDeque<>(segments);
        for (Listed next : segments) {
            while (!unasked.isEmpty()
                    && ahead.size() < MAX_SEGMENTS_AHEAD
                    && unasked.getFirst().name.from() < next.name.from() + BYTES_AHEAD) {
                ahead.add(startFind(unasked.remove(), places));
            }
            sink.accept(archive.join(ahead.remove())
                    .orElseThrow(() -> BlockingStore.missing(next.name.under(next.place.folder))));
        }
    }

    private static CompletableFuture<Optional<Segment>> startFind(Listed segment, List<Place> places) {
        Stream<Place> others =
                places.stream().filter(place -> !place.equals(segment.place) && place.owner.shares(segment.name));
        return Segment.firstCopy(
                Stream.concat(Stream.of(segment.place), others).toList(), place -> place.startFind(segment.name));
    }

    /** How far the archive's own segments go on from a position without a gap, and without passing a limit. */
    long unbrokenEnd(int shard, long from, long limit) {
        return cover(inArchive(shard).toList(), shard, from, limit).stream()
                .mapToLong(segment -> segment.name.to())
                .filter(to -> to <= limit)
                .reduce(from, Math::max);
    }

    /** How far the spare store has a shard's history without a gap. One that doesn't answer has none. */
    long secondCopiesEnd(int shard) {
        List<Listed> listed = new ArrayList<>();
        for (Place place : inSpare(shard).takeWhile(_ -> !isSpareSilent).toList()) {
            CompletableFuture<List<String>> listing = place.store.startList(place.folder);
            archive.foreground().await(listing, SPARE_PATIENCE_MS);
            if (listing.cancel(false) || listing.isCompletedExceptionally()) {
                isSpareSilent = true;
                break;
            }
            listedIn(place, shard, listing.join()).forEach(listed::add);
        }
        return endOf(unbroken(listed, ShardFiles.START, Long.MAX_VALUE), ShardFiles.START);
    }

    /** Release 0.6 could keep the second copies in the archive's own store. */
    private Stream<Place> inArchive(int shard) {
        List<Ancestry.Owner> owners = ancestry.ownersOf(shard);
        return owners.stream()
                .flatMap(owner -> Stream.of(
                        new Place(archive, owner.names().history(shard), owner, !owner.equals(owners.getLast())),
                        new Place(archive, owner.names().spares(shard), owner, false)));
    }

    private Stream<Place> inSpare(int shard) {
        return Stream.ofNullable(spare)
                .flatMap(store -> ancestry.ownersOf(shard).stream()
                        .map(owner -> new Place(store, owner.names().spares(shard), owner, false)));
    }

    /** Lists one place after another, until the stretch is covered. */
    private static List<Listed> cover(List<Place> places, int shard, long from, long upTo) {
        Map<Segment.Name, Listed> listed = new LinkedHashMap<>();
        List<Listed> chain = List.of();
        for (Place place : places) {
            if (endOf(chain, from) < Math.min(upTo, place.owner.sharedUpTo())) {
                listedIn(place, shard, place.store.list(place.folder))
                        .filter(each -> each.name.to() > from && place.hasRecordsOf(each.name))
                        .forEach(each -> listed.putIfAbsent(each.name, each));
                chain = unbroken(listed.values(), from, upTo);
            }
        }
        return chain;
    }

    private static Stream<Listed> listedIn(Place place, int shard, List<String> listing) {
        return Segment.Name.allIn(listing, shard).stream()
                .filter(place.owner::shares)
                .map(name -> new Listed(name, place));
    }

    private static List<Listed> unbroken(Collection<Listed> listed, long from, long upTo) {
        List<Listed> chain = new ArrayList<>();
        for (Listed next : listed.stream()
                .sorted(Comparator.comparingLong(each -> each.name.from()))
                .toList()) {
            long reached = endOf(chain, from);
            if (reached < upTo && next.name.from() <= reached && next.name.to() > reached) {
                chain.add(next);
            }
        }
        return chain;
    }

    private static long endOf(List<Listed> chain, long from) {
        return chain.isEmpty() ? from : chain.getLast().name.to();
    }
}
