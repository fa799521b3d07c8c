package pay.tessaly.cluster.archive.upload;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Ancestry;
import pay.tessaly.cluster.archive.layout.Segment;

/** The segments of one shard that a store has, with those that the cluster has inherited, and the folder for each. */
final class StoredHistory {
    private final StoreCalls calls;
    private final int shard;
    private final List<Segment.Name> segments = new ArrayList<>();

    /** By the position up to which the history belongs there. */
    private final NavigableMap<Long, String> folders = new TreeMap<>();

    /** Each cluster has evicted in its turn, so their second copies lie in no order. */
    private final Map<Segment.Name, String> secondCopies = new HashMap<>();

    private StoredHistory(StoreCalls calls, int shard) {
        this.calls = calls;
        this.shard = shard;
    }

    static void listSegments(StoreCalls calls, Ancestry ancestry, int shard, Consumer<StoredHistory> then) {
        StoredHistory stored = new StoredHistory(calls, shard);
        stored.addSegments(ancestry.ownersOf(shard), Long.MAX_VALUE, () -> then.accept(stored));
    }

    /** @param isOutlined whether the replica would ask for a segment by this name */
    static void listSecondCopies(
            StoreCalls calls,
            Ancestry ancestry,
            int shard,
            Predicate<Segment.Name> isOutlined,
            Consumer<StoredHistory> then) {
        StoredHistory stored = new StoredHistory(calls, shard);
        List<Ancestry.Owner> owners = ancestry.ownersOf(shard);
        stored.folders.put(Long.MAX_VALUE, owners.getFirst().names().spares(shard));
        stored.addSecondCopies(owners, () -> {
            stored.secondCopies.keySet().stream()
                    .filter(isOutlined)
                    .sorted(Comparator.comparingLong(Segment.Name::from))
                    .forEach(stored.segments::add);
            then.accept(stored);
        });
    }

    private void addSegments(List<Ancestry.Owner> owners, long upTo, Runnable then) {
        String folder = owners.getFirst().names().history(shard);
        folders.put(upTo, folder);
        calls.list(folder, listing -> {
            List<Segment.Name> own = Segment.Name.allIn(listing, shard).stream()
                    .filter(name -> name.from() < upTo)
                    .toList();
            segments.addAll(0, own);
            if (own.isEmpty() || owners.size() == 1) {
                then.run();
                return;
            }
            calls.getIfIntact(own.getFirst().under(folder), first -> {
                if (first.isPresent() && Segment.read(new Decoder(first.get())).isInherited()) {
                    addSegments(
                            owners.subList(1, owners.size()),
                            Math.min(upTo, segments.removeFirst().to()),
                            then);
                } else {
                    then.run();
                }
            });
        });
    }

    private void addSecondCopies(List<Ancestry.Owner> owners, Runnable then) {
        if (owners.isEmpty()) {
            then.run();
            return;
        }
        String folder = owners.getFirst().names().spares(shard);
        calls.list(folder, listing -> {
            Segment.Name.allIn(listing, shard).stream()
                    .filter(owners.getFirst()::shares)
                    .forEach(name -> secondCopies.putIfAbsent(name, folder));
            addSecondCopies(owners.subList(1, owners.size()), then);
        });
    }

    /** Oldest first. */
    List<Segment.Name> segments() {
        return segments;
    }

    /** Where it is, or belongs. */
    String objectOf(Segment.Name name) {
        return name.under(secondCopies.getOrDefault(
                name, requireNonNull(folders.higherEntry(name.from())).getValue()));
    }
}
