package pay.tessaly.money.saga;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.PackedMap;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.base.Text;

/**
 * The sagas of one kind on one shard: busy ones in memory, idle and final ones in the history. On a shard with many open, those
 * that wait for the gateway are packed into bytes: each is otherwise some ten objects for the collector to copy.
 */
public final class Sagas<S extends Saga> implements Encodable {
    private static final int PACK_ABOVE = 256;

    /** Waking looks at its limits after this many deadlines, since each look may cost the read of a page. */
    private static final int WAKE_AT_ONCE = 8;

    private final Map<String, S> active = new LinkedHashMap<>();
    private final PackedMap packed = new PackedMap();
    private final ParkedSagas parked;
    private final ShardHistory history;
    private final int kind;
    private final BiFunction<String, Decoder, S> reader;
    private final SagaBytes bytes = new SagaBytes();
    private boolean parks;

    /** Completes the sagas that were written to the history before this position, by a release that kept less in them. */
    private Consumer<S> completeOld = _ -> {};

    private long oldEnd;

    public Sagas(ShardHistory history, int kind, BiFunction<String, Decoder, S> reader) {
        this.history = history;
        this.kind = kind;
        this.reader = reader;
        parked = new ParkedSagas(history);
    }

    /** From now on a saga is parked when it becomes idle, and the binary form has the parked ones' index. */
    public void startParking() {
        parks = true;
    }

    public void completeWhenRead(long storedBefore, Consumer<S> complete) {
        oldEnd = storedBefore;
        completeOld = complete;
    }

    public ParkedSagas parked() {
        return parked;
    }

    public @Nullable S find(String key) {
        S saga = findOpen(key);
        if (saga != null) {
            return saga;
        }
        ShardHistory.Item item = history.find(key);
        return item == null ? null : read(item);
    }

    private S read(ShardHistory.Item item) {
        S saga = reader.apply(item.key(), item.value());
        if (item.position() < oldEnd) {
            completeOld.accept(saga);
        }
        return saga;
    }

    /** The reply that {@link #find}'s saga would give, without unpacking it. It must be written before anything changes. */
    public Reply show(String key) {
        S saga = active.get(key);
        if (saga != null) {
            return saga;
        }
        Decoder form = packed.get(key);
        if (form != null) {
            return Reply.of(form::copyRest);
        }
        ShardHistory.Item item = history.find(key);
        if (item == null) {
            return Verdict.NOT_FOUND;
        }
        return item.position() < oldEnd ? read(item) : Reply.of(item.value()::copyRest);
    }

    /** It leaves out parked sagas, which have no call or entry under way. */
    public @Nullable S findOpen(String key) {
        Decoder form = packed.get(key);
        return form == null ? active.get(key) : reader.apply(key, form);
    }

    /** @param subjects gives the key that a command will look up, or an empty one */
    public void prefetch(Decoder commands, int most, Function<Decoder, Text> subjects) {
        if (packed.size() > 0) {
            List<Text> keys = new ArrayList<>(most);
            for (int left = most; left > 0 && commands.remaining() > 0; left--) {
                keys.add(subjects.apply(commands.nested()));
            }
            packed.prefetch(keys);
        }
    }

    /** Null unless it is one of the {@link #active} ones. */
    public @Nullable S findActive(String key) {
        return active.get(key);
    }

    /** Null unless it is idle. It unpacks nothing, and reads the history only if something is parked. */
    public @Nullable S findIdle(String key) {
        S saga = isInMemory(key) || !parked.contains(key) ? active.get(key) : find(key);
        return saga != null && saga.isIdle() ? saga : null;
    }

    /** The open sagas that aren't parked. It unpacks them all, so it is slow on a busy shard. */
    public List<S> open() {
        return Stream.concat(unpack(_ -> true), active()).toList();
    }

    private Stream<S> unpack(Predicate<String> hasKey) {
        return packed.entries()
                .filter(each -> hasKey.test(each.key()))
                .map(each -> reader.apply(each.key(), each.value()));
    }

    public boolean isOpen(String key) {
        return isInMemory(key) || parked.contains(key);
    }

    public boolean isInMemory(String key) {
        return active.containsKey(key) || packed.contains(key);
    }

    /** Without the parked ones. */
    public int openCount() {
        return active.size() + packed.size();
    }

    /** It follows every change, and leaves the parked ones out. */
    public SagaBytes bytes() {
        return bytes;
    }

    /** The open sagas that are neither packed nor parked. */
    public Stream<S> active() {
        return active.values().stream();
    }

    /** The keys of the sagas in memory whose time is up. */
    public List<String> due(long nowMs) {
        return Stream.concat(
                        packed.keysRankedUpTo(nowMs).stream(),
                        active().filter(saga -> saga.dueMs() <= nowMs).map(Saga::key))
                .toList();
    }

    /**
     * Brings the parked sagas of one index whose time is up into memory. It looks at {@code limit} deadlines at most, and stops
     * when their gateway has no room.
     *
     * @param isOwn leaves out those that a split has taken away, whose deadlines are still here
     */
    public void wakeDue(
            WakeQueue queue, long nowMs, int limit, SagaBytes.Limits room, Predicate<String> isOwn, Effects effects) {
        Predicate<String> isWanted = key -> !isInMemory(key) && isOwn.test(key);
        Consumer<ShardHistory.Item> wake = item -> wake(reader.apply(item.key(), item.value()), queue, effects);
        if (queue.isMixed()) {
            parked.takeDue(queue, nowMs, limit, isWanted, wake);
            return;
        }
        for (int left = limit;
                left > 0 && parked.isDue(queue, nowMs) && bytes.hasRoom(queue.place(), room);
                left -= WAKE_AT_ONCE) {
            parked.takeDue(queue, nowMs, Math.min(left, WAKE_AT_ONCE), isWanted, wake);
        }
    }

    private void wake(S saga, WakeQueue queue, Effects effects) {
        parked.countWoken();
        if (parked.isOnlySorted(queue)) {
            parked.park(saga, Stored.PARKED);
        } else {
            active.put(saga.key(), saga);
            bytes.add(saga.place(), saga.mostBytes());
            effects.changed(saga);
        }
    }

    /** Parks a saga that became idle before {@link #startParking}. */
    public void parkIfIdle(String key) {
        S saga = findOpen(key);
        if (saga != null && saga.isIdle()) {
            changed(saga, Effects.NONE);
        }
    }

    /**
     * Appends the copy of a final or parked saga's record. They must come in the order of the parent's history.
     *
     * @param mayBeParked false spares the look-up of an earlier record, which may have left the disk
     */
    public void inherit(int recordKind, String key, Decoder value, boolean mayBeParked) {
        if (mayBeParked && parked.contains(key)) {
            parked.countWoken();
        }
        if (Stored.isParked(recordKind)) {
            parked.park(reader.apply(key, value), recordKind);
        } else {
            history.append(recordKind, key, value::copyRest);
        }
    }

    /** Writes the sagas in memory that have these keys, and forgets them. */
    public void handOver(Predicate<String> isGiven, Encoder out) {
        List<S> given = Stream.concat(unpack(isGiven), active().filter(saga -> isGiven.test(saga.key())))
                .sorted(Comparator.comparing(Saga::key))
                .toList();
        given.forEach(this::evict);
        out.list(given, (saga, to) -> saga.write(to.text(saga.key())));
    }

    /** Takes what {@link #handOver} wrote. Returns how many of the inherited sagas were parked at that moment. */
    public long takeOver(Decoder in) {
        List<S> given = in.list(from -> reader.apply(from.text(), from));
        for (S saga : given) {
            if (parked.contains(saga.key())) {
                parked.countWoken();
            }
        }
        long stillParked = parked.count();
        given.forEach(saga -> store(saga, true));
        return stillParked;
    }

    /** Must follow every change to a saga. */
    public void changed(S saga, Effects effects) {
        store(saga, false);
        effects.changed(saga);
    }

    public void add(S saga, Effects effects) {
        Invariant.check(!isInMemory(saga.key()), "a key names one saga");
        store(saga, true);
        effects.changed(saga);
        if (saga instanceof OneStepSaga transfer) {
            effects.accepted(transfer.act());
        }
    }

    private void store(S saga, boolean isNew) {
        boolean onDisk = saga.isFinal() || (parks && saga.isIdle());
        boolean wasInMemory = onDisk ? evict(saga) : keep(saga);
        int formerPlace = saga.takeFormerPlace();
        if (!onDisk && (!wasInMemory || formerPlace != saga.place())) {
            bytes.add(saga.place(), saga.mostBytes());
            bytes.add(formerPlace, wasInMemory ? -saga.mostBytes() : 0);
        }
        if (!wasInMemory && !isNew && parked.contains(saga.key())) {
            parked.countWoken();
        }
        if (saga.isFinal()) {
            history.append(kind, saga.key(), saga);
        } else if (onDisk) {
            parked.park(saga, saga.parkedKind());
        }
    }

    /** Returns whether it was in memory. */
    private boolean evict(S saga) {
        boolean wasInMemory = active.remove(saga.key()) != null || packed.remove(saga.key());
        if (wasInMemory) {
            bytes.add(saga.takeFormerPlace(), -saga.mostBytes());
        }
        return wasInMemory;
    }

    /** Returns whether it was in memory already. */
    private boolean keep(S saga) {
        String key = saga.key();
        if (saga.mayBePacked() && openCount() > PACK_ABOVE) {
            return !packed.put(key, saga.dueMs(), saga) || active.remove(key) != null;
        }
        return active.put(key, saga) != null || packed.remove(key);
    }

    @Override
    public void write(Encoder out) {
        packed.write(out.list(active.values(), (saga, to) -> saga.write(to.text(saga.key()))));
        if (parks) {
            parked.write(out);
        }
    }

    public void load(Decoder in) {
        in.list(from -> reader.apply(from.text(), from)).forEach(saga -> active.put(saga.key(), saga));
        packed.load(in);
        Stream.concat(unpack(_ -> true), active()).forEach(saga -> bytes.add(saga.place(), saga.mostBytes()));
        if (parks) {
            parked.load(in);
        }
    }
}
