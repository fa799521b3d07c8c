package pay.tessaly.money.saga;

import static java.util.Objects.requireNonNull;

import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Archive;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;

/**
 * The sagas of one kind on one shard: open ones in memory, final ones in the archive. One that waits for the gateway
 * is packed into bytes, since it outlives a garbage collection and is otherwise some fifty objects to copy.
 */
public final class Sagas<S extends Saga> implements Encodable {
    /** Holds either the saga or its bytes. */
    private final class Open {
        final String key;

        @Nullable
        S saga;

        byte @Nullable [] packed;
        long dueMs;

        Open(String key) {
            this.key = key;
        }

        S get() {
            return saga != null ? saga : reader.apply(key, new Decoder(requireNonNull(packed)));
        }

        void set(S now) {
            dueMs = now.dueMs();
            saga = now.mayBePacked() ? null : now;
            packed = saga == null ? pack(now) : null;
        }
    }

    private final Map<String, Open> open = new LinkedHashMap<>();
    private final Archive archive;
    private final int kind;
    private final BiFunction<String, Decoder, S> reader;
    private final Encoder scratch = new Encoder();

    public Sagas(Archive archive, int kind, BiFunction<String, Decoder, S> reader) {
        this.archive = archive;
        this.kind = kind;
        this.reader = reader;
    }

    public @Nullable S find(String key) {
        S saga = findOpen(key);
        if (saga != null) {
            return saga;
        }
        Archive.Item item = archive.find(key);
        return item == null ? null : reader.apply(key, item.value());
    }

    public @Nullable S findOpen(String key) {
        Open found = open.get(key);
        return found == null ? null : found.get();
    }

    /** Oldest first. Each is unpacked as it is reached. */
    public Collection<S> open() {
        return new AbstractCollection<>() {
            @Override
            public Iterator<S> iterator() {
                return open.values().stream().map(Open::get).iterator();
            }

            @Override
            public int size() {
                return open.size();
            }
        };
    }

    /** The open sagas that aren't packed. */
    public Stream<S> active() {
        return open.values().stream().filter(each -> each.packed == null).map(Open::get);
    }

    /** The keys of the sagas whose time is up. */
    public List<String> due(long nowMs) {
        return open.values().stream()
                .filter(each -> each.dueMs <= nowMs)
                .map(each -> each.key)
                .toList();
    }

    public void add(S saga, Effects effects) {
        Invariant.check(open.put(saga.key(), new Open(saga.key())) == null, "a key names one saga");
        changed(saga, effects);
    }

    /** Must follow every change to a saga. */
    public void changed(S saga, Effects effects) {
        if (saga.isFinal()) {
            open.remove(saga.key());
            archive.append(kind, saga.key(), saga);
        } else {
            requireNonNull(open.get(saga.key())).set(saga);
        }
        effects.changed(saga);
    }

    private byte[] pack(S saga) {
        saga.write(scratch.clear());
        return scratch.toBytes();
    }

    @Override
    public void write(Encoder out) {
        out.list(
                open.values(),
                (each, to) -> to.text(each.key).bytes(each.packed != null ? each.packed : pack(each.get())));
    }

    public void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            add(reader.apply(in.text(), in.nested()), Effects.NONE);
        }
    }
}
