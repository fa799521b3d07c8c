package pay.tessaly.cluster.route;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A router's calls by their ids, which are consecutive. The latest are in a ring, where the answers of one round find them
 * side by side. One that outlasts a lap moves to a map.
 */
final class OpenCalls {
    private static final int RING = 4096;

    private final @Nullable Call[] latest = new Call[RING];
    private final Long2ObjectLinkedOpenHashMap<Call> older = new Long2ObjectLinkedOpenHashMap<>();
    private long lastId;
    private int size;

    void add(Call call) {
        Call lapped = latest[placeOf(call.id)];
        if (lapped != null) {
            older.put(lapped.id, lapped);
        }
        latest[placeOf(call.id)] = call;
        lastId = call.id;
        size++;
    }

    @Nullable
    Call get(long id) {
        Call call = latest[placeOf(id)];
        return call != null && call.id == id ? call : older.get(id);
    }

    void remove(Call call) {
        if (latest[placeOf(call.id)] == call) {
            latest[placeOf(call.id)] = null;
            size--;
        } else if (older.remove(call.id) != null) {
            size--;
        }
    }

    int size() {
        return size;
    }

    /** A copy, oldest first. */
    List<Call> all() {
        List<Call> all = new ArrayList<>(size);
        for (long id = lastId; all.size() < size - older.size(); id--) {
            Call call = latest[placeOf(id)];
            if (call != null) {
                all.add(call);
            }
        }
        all.addAll(new ArrayList<>(older.values()).reversed());
        return all.reversed();
    }

    private static int placeOf(long id) {
        return (int) (id & (RING - 1));
    }
}
