package pay.tessaly.cluster.archive.control;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.layout.StoredPlacement;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.LogPosition;

/**
 * Tells the stores that the cluster has left, however long they are down, so that no restore takes them for complete. Until the new
 * archive is on, such a store learns only that it lacks something, and can still be restored with a recovery.
 */
final class LeftStores {
    private static final long PAUSE_MS = 2000;

    private record Word(String url, int epoch, boolean isReplaced) {}

    private final Loop loop;
    private final Function<String, ObjectStore> stores;
    private final Map<Word, Long> dueMs = new HashMap<>();
    private final Set<Word> told = new HashSet<>();

    LeftStores(Loop loop, Function<String, ObjectStore> stores) {
        this.loop = loop;
        this.stores = stores;
    }

    void tell(Placement placement) {
        List<Word> words = wordsFor(placement);
        dueMs.keySet().retainAll(words);
        told.retainAll(words);
        for (Word word : words) {
            if (!told.contains(word) && loop.nowMs() >= dueMs.getOrDefault(word, Long.MIN_VALUE)) {
                dueMs.put(word, loop.nowMs() + PAUSE_MS);
                send(word, placement);
            }
        }
    }

    /** An empty folder in the store's place would take the word too, so the cluster's first object must be there. */
    private void send(Word word, Placement placement) {
        ObjectStore store = stores.apply(word.url);
        Names names = new Names(placement.clusterId());
        Names.Epoch epoch = names.epoch(word.epoch);
        String name = word.isReplaced ? epoch.elsewhere() : epoch.placement(placement.version());
        Encodable content = word.isReplaced
                ? new Mark(loop.wallMs(), placement.clusterId())
                : new StoredPlacement(loop.wallMs(), LogPosition.EMPTY, placement);
        ObjectStore.then(
                store.get(names.opened()),
                loop,
                opened -> {
                    if (opened.isPresent()) {
                        ObjectStore.then(
                                store.putIfAbsent(name, content.toBytes()), loop, _ -> told.add(word), _ -> {});
                    }
                },
                _ -> {});
    }

    boolean allKnow(Placement placement) {
        return told.containsAll(wordsFor(placement));
    }

    /** The address of one that has had its last word. */
    Optional<String> anyDone(Placement placement) {
        return wordsFor(placement).stream()
                .filter(word -> told.contains(word) && word.isReplaced)
                .map(Word::url)
                .findFirst();
    }

    private static List<Word> wordsFor(Placement placement) {
        ArchiveSetting now = ArchiveSetting.latest(placement);
        return now == null
                ? List.of()
                : ArchiveMove.leftStores(placement).stream()
                        .map(url -> new Word(
                                url,
                                now.epoch(),
                                now.stage().isComplete() || now.stage().protects()))
                        .toList();
    }
}
