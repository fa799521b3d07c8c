package pay.tessaly.engine.gateway;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Invariant;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Saga;

/**
 * A leader's open calls, with those of one saga side by side. They open together and are settled together, so only the first
 * of them waits for memory.
 */
final class CallTable {
    private static final int USUAL_CALLS = 8;

    /** By the hash of the saga's key, so two sagas may share an array. Each is filled from its start, and has at least one call. */
    private final Int2ObjectOpenHashMap<@Nullable InFlightCall[]> bySaga = new Int2ObjectOpenHashMap<>();

    void add(OperationRef ref, InFlightCall call) {
        int saga = sagaOf(ref);
        @Nullable InFlightCall[] calls = bySaga.get(saga);
        int count = calls == null ? 0 : count(calls);
        if (calls == null || count == calls.length) {
            calls = calls == null ? new InFlightCall[USUAL_CALLS] : Arrays.copyOf(calls, 2 * count);
            bySaga.put(saga, calls);
        }
        Invariant.check(placeOf(ref, calls) < 0, "an attempt opens once");
        calls[count] = call;
    }

    @Nullable
    InFlightCall find(OperationRef ref) {
        @Nullable InFlightCall[] calls = bySaga.get(sagaOf(ref));
        int place = calls == null ? -1 : placeOf(ref, calls);
        return calls == null || place < 0 ? null : calls[place];
    }

    @Nullable
    InFlightCall remove(OperationRef ref) {
        int saga = sagaOf(ref);
        @Nullable InFlightCall[] calls = bySaga.get(saga);
        int place = calls == null ? -1 : placeOf(ref, calls);
        if (calls == null || place < 0) {
            return null;
        }
        InFlightCall call = calls[place];
        int last = count(calls) - 1;
        if (last == 0) {
            bySaga.remove(saga);
        }
        calls[place] = calls[last];
        calls[last] = null;
        return call;
    }

    void clear() {
        bySaga.clear();
    }

    Stream<InFlightCall> stream() {
        return bySaga.values().stream()
                .flatMap(calls -> Arrays.stream(calls, 0, count(calls)))
                .map(Objects::requireNonNull);
    }

    /** It looks at every call, which fetches them all at once for the look-ups that follow. */
    private static int placeOf(OperationRef ref, @Nullable InFlightCall[] calls) {
        int hash = ref.hashCode();
        int found = -1;
        for (int place = count(calls) - 1; place >= 0; place--) {
            InFlightCall call = requireNonNull(calls[place]);
            if (call.hashCode() == hash && call.isNamedBy(ref)) {
                found = place;
            }
        }
        return found;
    }

    private static int count(@Nullable InFlightCall[] calls) {
        int count = 0;
        while (count < calls.length && calls[count] != null) {
            count++;
        }
        return count;
    }

    private static int sagaOf(OperationRef ref) {
        return switch (ref.kind()) {
            case AUTHORIZATION, CAPTURE, VOID, REVERSAL -> ref.owner().hashCode();
            case REFUND, PAYOUT -> Saga.key(ref.owner(), ref.part()).hashCode();
        };
    }
}
