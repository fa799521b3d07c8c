package pay.tessaly.backoffice.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.backoffice.reconcile.ListHistory;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.ShardHistory.Item;
import pay.tessaly.money.saga.Stored;

/** A history whose checkouts and search pages can be evicted, with a cache of a few of them. */
public final class EvictedHistory implements ShardHistory {
    public static final int RECORD_BYTES = 4096;

    private static final int CACHED = 150;

    private final ShardHistory all = new ListHistory();
    private final LinkedHashSet<Long> fetched = new LinkedHashSet<>();
    private boolean isEvicted;

    public void evict() {
        isEvicted = true;
    }

    /** Runs a request again after each fetch, as a leader does. */
    public static <T> T served(Supplier<T> request) {
        List<T> answers = new ArrayList<>();
        int tries = 0;
        while (Evicted.interrupts(() -> answers.add(request.get()))) {
            assertThat(++tries).as("tries of one request").isLessThan(2000);
        }
        return answers.getFirst();
    }

    private boolean isLocal(Item whole) {
        return !isEvicted || (whole.kind() != Stored.CHECKOUT && whole.kind() != Stored.SEARCH_PAGE);
    }

    private Item fetched(Item whole) {
        if (!isLocal(whole) && fetched.add(whole.position())) {
            if (fetched.size() > CACHED) {
                fetched.removeFirst();
            }
            throw new Evicted(whole.position(), (arrived, _) -> arrived.run());
        }
        return new Item(
                whole.position() * RECORD_BYTES, whole.next() * RECORD_BYTES, whole.kind(), whole.key(), whole.value());
    }

    @Override
    public @Nullable Item readIfAtHand(long position) {
        return isLocal(all.read(position / RECORD_BYTES)) ? read(position) : null;
    }

    @Override
    public long append(int kind, String key, Encodable value) {
        return all.append(kind, key, value) * RECORD_BYTES;
    }

    @Override
    public @Nullable Item find(String key) {
        Item whole = all.find(key);
        return whole == null ? null : fetched(whole);
    }

    @Override
    public Item read(long position) {
        return fetched(all.read(position / RECORD_BYTES));
    }

    @Override
    public boolean scan(long from, Predicate<Item> visitor) {
        return all.scan(from / RECORD_BYTES, whole -> visitor.test(fetched(whole)));
    }

    @Override
    public void prefetch(String key) {}

    @Override
    public long end() {
        return all.end() * RECORD_BYTES;
    }
}
