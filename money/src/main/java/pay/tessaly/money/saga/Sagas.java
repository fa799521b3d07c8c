package pay.tessaly.money.saga;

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
import pay.tessaly.base.PackedMap;

/**
 * The sagas of one kind on one shard: open ones in memory, final ones in the archive. On a shard with many open, those
 * that wait for the gateway are packed into bytes: each is otherwise some fifty objects for the collector to copy.
 */
public final class Sagas<S extends Saga> implements Encodable {
    private static final int PACK_ABOVE = 256;

    private final Map<String, S> active = new LinkedHashMap<>();
    private final PackedMap packed = new PackedMap();
    private final Archive archive;
    private final int kind;
    private final BiFunction<String, Decoder, S> reader;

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

    /** The reply that {@link #find}'s saga would give, without unpacking it. It must be written before anything changes. */
    public Reply show(String key) {
        S saga = active.get(key);
        if (saga != null) {
            return saga;
        }
        Decoder bytes = packed.get(key);
        if (bytes != null) {
            return Reply.of(bytes::copyRest);
        }
        Archive.Item item = archive.find(key);
        return item == null ? Verdict.NOT_FOUND : Reply.of(item.value()::copyRest);
    }

    public @Nullable S findOpen(String key) {
        S saga = active.get(key);
        Decoder bytes = saga == null ? packed.get(key) : null;
        return bytes == null ? saga : reader.apply(key, bytes);
    }

    /** It unpacks them all, so it is slow on a busy shard. */
    public List<S> open() {
        return Stream.concat(packed.entries().stream().map(each -> reader.apply(each.key(), each.value())), active())
                .toList();
    }

    public boolean isOpen(String key) {
        return active.containsKey(key) || packed.get(key) != null;
    }

    public int openCount() {
        return active.size() + packed.size();
    }

    /** The open sagas that aren't packed. */
    public Stream<S> active() {
        return active.values().stream();
    }

    /** The keys of the sagas whose time is up. */
    public List<String> due(long nowMs) {
        return Stream.concat(
                        packed.keysRankedUpTo(nowMs).stream(),
                        active().filter(saga -> saga.dueMs() <= nowMs).map(Saga::key))
                .toList();
    }

    /** Must follow every change to a saga. */
    public void changed(S saga, Effects effects) {
        String key = saga.key();
        if (saga.isFinal()) {
            if (active.remove(key) == null) {
                packed.remove(key);
            }
            archive.append(kind, key, saga);
        } else if (saga.mayBePacked() && openCount() > PACK_ABOVE && packed.put(key, saga.dueMs(), saga)) {
            active.remove(key);
        } else if (active.put(key, saga) == null) {
            packed.remove(key);
        }
        effects.changed(saga);
    }

    public void add(S saga, Effects effects) {
        Invariant.check(!active.containsKey(saga.key()) && packed.get(saga.key()) == null, "a key names one saga");
        changed(saga, effects);
    }

    @Override
    public void write(Encoder out) {
        packed.write(out.list(active.values(), (saga, to) -> saga.write(to.text(saga.key()))));
    }

    public void load(Decoder in) {
        in.list(from -> reader.apply(from.text(), from)).forEach(saga -> active.put(saga.key(), saga));
        packed.load(in);
    }
}
