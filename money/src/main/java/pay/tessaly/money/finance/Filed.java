package pay.tessaly.money.finance;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/** Finished things of one kind, kept in the history by id so that a repeated command finds them for ever. */
record Filed<T extends Encodable>(ShardHistory history, String kind, Function<Decoder, T> reader) {
    @Nullable
    T find(String id) {
        ShardHistory.Item item = history.find(key(id));
        return item == null ? null : reader.apply(item.value());
    }

    void add(String id, T value) {
        history.append(Stored.FILED, key(id), value);
    }

    /** No id starts with this sign. */
    static String prefixOf(String kind) {
        return '^' + kind + ':';
    }

    private String key(String id) {
        return prefixOf(kind) + id;
    }
}
