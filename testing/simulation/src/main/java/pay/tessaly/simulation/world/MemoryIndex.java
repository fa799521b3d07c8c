package pay.tessaly.simulation.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.KeyPositions;

/** An index that, like the real one, has no log: any crash may undo its latest additions. */
final class MemoryIndex implements Disk.Index {
    private record Addition(KeyPositions positions, long coveredUpTo) {}

    private final List<Addition> additions = new ArrayList<>();
    private final Map<String, Long> positions = new HashMap<>();
    private boolean damaged;
    private boolean closed;

    @Override
    public long find(String key) {
        Violation.unless(!closed, "a closed index is read, which would crash a real node");
        if (damaged && key.hashCode() % 3 == 0) {
            throw CorruptException.inIndex("a block of the index fails its checksum");
        }
        return positions.getOrDefault(key, MISSING);
    }

    @Override
    public void add(KeyPositions added, long coveredUpTo) {
        additions.add(new Addition(added, coveredUpTo));
        added.forEachSorted((key, position) -> positions.put(new String(key, UTF_8), position));
    }

    @Override
    public long coveredUpTo() {
        return additions.isEmpty() ? 0 : additions.getLast().coveredUpTo;
    }

    @Override
    public void close() {
        closed = true;
    }

    MemoryIndex opened() {
        closed = false;
        return this;
    }

    void damage() {
        damaged = true;
    }

    boolean isDamaged() {
        return damaged;
    }

    /** What a crash might leave of it. */
    MemoryIndex remains(Timeline time) {
        MemoryIndex remains = new MemoryIndex();
        remains.damaged = damaged;
        additions
                .subList(0, time.random().nextInt(additions.size() + 1))
                .forEach(addition -> remains.add(addition.positions, addition.coveredUpTo));
        return remains;
    }
}
