package pay.tessaly.backoffice.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.backoffice.reconcile.ListHistory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.ShardHistory.Item;
import pay.tessaly.money.saga.Stored;

/** A history whose checkouts can be evicted, with a cache of a few of them. */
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

    private Item outlined(Item whole) {
        boolean isLocal = !isEvicted || whole.kind() != Stored.CHECKOUT;
        return new Item(
                whole.position() * RECORD_BYTES,
                whole.next() * RECORD_BYTES,
                whole.kind(),
                whole.key(),
                isLocal ? whole.local() : null,
                _ -> fetch(whole));
    }

    private Decoder fetch(Item whole) {
        if (!fetched.add(whole.position())) {
            return whole.fork().value();
        }
        if (fetched.size() > CACHED) {
            fetched.removeFirst();
        }
        throw new Evicted(whole.position(), (arrived, _) -> arrived.run());
    }

    @Override
    public long append(int kind, String key, Encodable value) {
        return all.append(kind, key, value) * RECORD_BYTES;
    }

    @Override
    public @Nullable Item find(String key) {
        Item whole = all.find(key);
        return whole == null ? null : outlined(whole);
    }

    @Override
    public Item read(long position) {
        return outlined(all.read(position / RECORD_BYTES));
    }

    @Override
    public boolean scan(long from, Predicate<Item> visitor) {
        return all.scan(from / RECORD_BYTES, whole -> visitor.test(outlined(whole)));
    }

    @Override
    public void prefetch(String key) {}

    @Override
    public long end() {
        return all.end() * RECORD_BYTES;
    }
}
