package pay.tessaly.cluster.archive.upload;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.Segment;

/** The segments of one shard that a restore would read, with those that the cluster has inherited, and the folder for each. */
final class StoredHistory {
    private final StoreCalls calls;
    private final int shard;
    private final List<Segment.Name> segments = new ArrayList<>();

    /** By the position up to which each has the history. */
    private final NavigableMap<Long, String> folders = new TreeMap<>();

    private StoredHistory(StoreCalls calls, int shard) {
        this.calls = calls;
        this.shard = shard;
    }

    static void list(StoreCalls calls, Names cluster, String folder, int shard, Consumer<StoredHistory> then) {
        StoredHistory stored = new StoredHistory(calls, shard);
        stored.add(cluster, folder, Long.MAX_VALUE, () -> then.accept(stored));
    }

    private void add(Names owner, String folder, long upTo, Runnable then) {
        folders.put(upTo, folder);
        calls.list(folder, listing -> {
            List<Segment.Name> own = Segment.Name.allIn(listing, shard).stream()
                    .filter(name -> name.from() < upTo)
                    .toList();
            segments.addAll(0, own);
            if (own.isEmpty()) {
                then.run();
                return;
            }
            calls.getIfIntact(own.getFirst().under(folder), first -> {
                if (first.isPresent() && Segment.read(new Decoder(first.get())).isInherited()) {
                    addPredecessor(owner, Math.min(upTo, segments.removeFirst().to()), then);
                } else {
                    then.run();
                }
            });
        });
    }

    private void addPredecessor(Names heir, long upTo, Runnable then) {
        calls.getIfIntact(
                heir.predecessor(),
                mark -> mark.map(
                                bytes -> new Names(Mark.read(new Decoder(bytes)).by()))
                        .ifPresentOrElse(owner -> add(owner, owner.history(shard), upTo, then), then));
    }

    /** Oldest first. */
    List<Segment.Name> segments() {
        return segments;
    }

    /** Where it is, or belongs. */
    String objectOf(Segment.Name name) {
        return name.under(requireNonNull(folders.higherEntry(name.from())).getValue());
    }
}
