package pay.tessaly.cluster.store;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.ShardHistory;

/** For a state machine that is only loaded and looked at. It has no records, and takes none. */
public final class NoHistory implements ShardHistory {
    private final long end;

    /** @param end where the history of the machine's image ends */
    public NoHistory(long end) {
        this.end = end;
    }

    @Override
    public long append(int kind, String key, Encodable value) {
        throw new UnsupportedOperationException();
    }

    @Override
    public @Nullable Item find(String key) {
        return null;
    }

    @Override
    public void prefetch(String key) {}

    @Override
    public Item read(long position) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean scan(long from, Predicate<Item> visitor) {
        return true;
    }

    @Override
    public long end() {
        return end;
    }
}
