package pay.tessaly.money.saga;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;

/** The sagas of one kind on one shard: open ones in memory, final ones in the archive. */
public final class Sagas<S extends Saga> implements Encodable {
    private final Map<String, S> open = new LinkedHashMap<>();
    private final Archive archive;
    private final int kind;
    private final BiFunction<String, Decoder, S> reader;

    public Sagas(Archive archive, int kind, BiFunction<String, Decoder, S> reader) {
        this.archive = archive;
        this.kind = kind;
        this.reader = reader;
    }

    public @Nullable S find(String key) {
        S saga = open.get(key);
        if (saga != null) {
            return saga;
        }
        Archive.Item item = archive.find(key);
        return item == null ? null : reader.apply(key, item.value());
    }

    public @Nullable S findOpen(String key) {
        return open.get(key);
    }

    public Collection<S> open() {
        return Collections.unmodifiableCollection(open.values());
    }

    public void add(S saga, Effects effects) {
        Invariant.check(open.put(saga.key(), saga) == null, "a key names one saga");
        changed(saga, effects);
    }

    /** Must follow every change to a saga. */
    public void changed(S saga, Effects effects) {
        if (saga.isFinal()) {
            open.remove(saga.key());
            archive.append(kind, saga.key(), saga);
        }
        effects.changed(saga);
    }

    @Override
    public void write(Encoder out) {
        out.list(open.values(), (saga, to) -> saga.write(to.text(saga.key())));
    }

    public void load(Decoder in) {
        in.list(from -> reader.apply(from.text(), from)).forEach(saga -> open.put(saga.key(), saga));
    }
}
