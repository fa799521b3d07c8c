package pay.tessaly.engine.gateway;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Invariant;
import pay.tessaly.money.saga.OperationRef;

/**
 * A leader's open calls: those that are awake, and the {@link RestingCalls} at each gateway. A call that it hands out stays awake for good,
 * since its taker may keep the object, and would then act on a stale one.
 */
final class CallTable {
    /** A round's worth, so that the table doesn't grow and shrink with each. */
    private static final int USUAL_SAGAS = 256;

    private final CallDispatcher dispatcher;

    /** By their key, linked by {@link InFlightCall#nextOfKey}. */
    private final Int2ObjectOpenHashMap<InFlightCall> awake = new Int2ObjectOpenHashMap<>(USUAL_SAGAS);

    /** By the places of their gateways. */
    private final List<RestingCalls> resting = new ArrayList<>();

    CallTable(CallDispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    RestingCalls restingAt(GatewayScheduler scheduler) {
        while (resting.size() <= scheduler.place()) {
            resting.add(new RestingCalls(dispatcher, this, dispatcher.gateways().at(resting.size())));
        }
        return resting.get(scheduler.place());
    }

    void add(OperationRef ref, InFlightCall call) {
        Invariant.check(find(ref) == null, "an attempt opens once");
        put(call);
    }

    /** For a call that is new, or has just woken. */
    void put(InFlightCall call) {
        call.nextOfKey = awake.put(call.key, call);
    }

    @Nullable
    InFlightCall find(OperationRef ref) {
        int key = PackedCall.keyOf(ref);
        InFlightCall call = findAwake(key, ref);
        for (int place = 0; call == null && place < resting.size(); place++) {
            resting.get(place).wake(key, ref);
            call = findAwake(key, ref);
        }
        return call == null ? null : keptAwake(call);
    }

    private static InFlightCall keptAwake(InFlightCall call) {
        call.staysAwake = true;
        return call;
    }

    private @Nullable InFlightCall findAwake(int key, OperationRef ref) {
        InFlightCall call = awake.get(key);
        while (call != null && !call.isNamedBy(ref)) {
            call = call.nextOfKey;
        }
        return call;
    }

    /** For one that is awake. */
    void remove(InFlightCall call) {
        InFlightCall before = awake.get(call.key);
        if (!call.equals(before)) {
            while (!Objects.equals(before.nextOfKey, call)) {
                before = requireNonNull(before.nextOfKey);
            }
            before.nextOfKey = call.nextOfKey;
        } else if (call.nextOfKey != null) {
            awake.put(call.key, call.nextOfKey);
        } else {
            awake.remove(call.key);
        }
        call.nextOfKey = null;
    }

    /** Whether a capture that is gathered with this one has yet to succeed. */
    boolean awaitsSiblingOf(InFlightCall call) {
        for (InFlightCall other = awake.get(call.key); other != null; other = other.nextOfKey) {
            if (other.success == null && isGatheredWith(call, other)) {
                return true;
            }
        }
        return restingAt(call.scheduler).awaitsSiblingOf(call);
    }

    /** The captures that are gathered with this one, and itself. */
    List<InFlightCall> gatheredWith(InFlightCall call) {
        restingAt(call.scheduler).wakeSiblingsOf(call);
        List<InFlightCall> all = new ArrayList<>();
        for (InFlightCall other = awake.get(call.key); other != null; other = other.nextOfKey) {
            if (isGatheredWith(call, other)) {
                all.add(keptAwake(other));
            }
        }
        return all;
    }

    private static boolean isGatheredWith(InFlightCall call, InFlightCall other) {
        return other.isGathered && other.ownerText().equals(call.ownerText());
    }

    /** About how many sagas have a call that is awake. */
    int awakeSagas() {
        return awake.size();
    }

    /** A copy, in which a key may come twice. */
    IntList keys() {
        IntList keys = new IntArrayList(awake.keySet());
        resting.forEach(calls -> keys.addAll(calls.keys()));
        return keys;
    }

    /** The calls with this key that are awake, or that rest at one of these gateways. */
    List<InFlightCall> withKey(int key, Predicate<GatewayScheduler> wakesAt) {
        for (int place = 0; place < resting.size(); place++) {
            if (wakesAt.test(dispatcher.gateways().at(place))) {
                resting.get(place).wakeAll(key);
            }
        }
        return awakeWithKey(key).map(CallTable::keptAwake).toList();
    }

    /** The caller must not keep them. */
    Stream<InFlightCall> awakeWithKey(int key) {
        return Stream.iterate(awake.get(key), Objects::nonNull, call -> call.nextOfKey);
    }

    /** It wakes none, since nothing has happened to a call that rests. */
    boolean isAwakeAnd(OperationRef ref, Predicate<InFlightCall> test) {
        InFlightCall call = findAwake(PackedCall.keyOf(ref), ref);
        return call != null && test.test(call);
    }

    /** Once all are awake. Their first copies are still listened to. */
    void clear() {
        awake.clear();
    }
}
