package pay.tessaly.cluster.replica;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.Custody;

/**
 * A history as one state machine sees it. Once that machine is replaced, a late callback of its last leader may still read here,
 * while a background thread appends for the new machine. So each use then reclaims the history first.
 */
final class FencedHistory implements ShardHistory {
    private final ShardHistory history;
    private @Nullable Custody fence;

    FencedHistory(ShardHistory history) {
        this.history = history;
    }

    void fence(Custody custody) {
        fence = custody;
    }

    private ShardHistory own() {
        if (fence != null) {
            fence.reclaim();
        }
        return history;
    }

    @Override
    public long append(int kind, String key, Encodable value) {
        return own().append(kind, key, value);
    }

    @Override
    public @Nullable Item find(String key) {
        return own().find(key);
    }

    @Override
    public @Nullable Item find(String key, long since) {
        return own().find(key, since);
    }

    @Override
    public @Nullable Item readIfAtHand(long position) {
        return own().readIfAtHand(position);
    }

    @Override
    public void prefetch(String key) {
        own().prefetch(key);
    }

    @Override
    public void expect(long[] positions) {
        own().expect(positions);
    }

    @Override
    public Item read(long position) {
        return own().read(position);
    }

    @Override
    public boolean scan(long from, Predicate<Item> visitor) {
        return own().scan(from, visitor);
    }

    @Override
    public long scanStartFor(long position) {
        return own().scanStartFor(position);
    }

    @Override
    public long startOfRecordAt(long position) {
        return own().startOfRecordAt(position);
    }

    @Override
    public long end() {
        return own().end();
    }
}
