package pay.tessaly.engine.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.engine.metrics.Meters.CallResult;
import pay.tessaly.money.saga.OperationRef;

/**
 * What a leader is doing about one open call. It is only in that leader's memory.
 *
 * @param requests how many this leader has made for the call, searches and reads included
 * @param pauseLeftMs 0 unless it is paused
 */
public record CallProgress(
        OperationRef ref,
        Activity activity,
        int requests,
        @Nullable CallResult lastResult,
        Doubt doubt,
        long pauseLeftMs)
        implements Encodable {
    private static final List<CallResult> RESULTS = List.of(CallResult.values());

    public enum Activity {
        /** Waiting for its turn within the gateway's rate, or behind its checkout's void. */
        QUEUED,
        PAUSED,
        SENDING,
        /** Finding out whether the operation exists, because sending it again isn't known to be safe. */
        SEARCHING,
        /** Reading an operation that the gateway said is pending. */
        POLLING,
        /** The outcome is known and is being committed. */
        SAVING;

        static final List<Activity> ALL = List.of(values());
    }

    /** Why it isn't known whether the call has moved money. Of several that apply, the last is the one to tell. */
    public enum Doubt {
        NONE,
        /** It has had a timeout or an error. */
        NO_OUTCOME,
        /** It was shown an operation that isn't its own. */
        MISMATCH,
        /** The search misses an operation that is known to exist. */
        SEARCH_BEHIND,
        /** No wait can prove that it moved none. */
        UNPROVABLE,
        /** The gateway shows an operation whose id is too long. Since V0_5. */
        ID_TOO_LONG;

        static final List<Doubt> ALL = List.of(values());
    }

    /** That of a call which a restored cluster keeps from the gateway, and only searches for. */
    public static CallProgress held(OperationRef ref) {
        return new CallProgress(ref, Activity.SEARCHING, 0, null, Doubt.NONE, 0);
    }

    /** Any other call that is searched for has made a request. */
    public boolean isHeld() {
        return equals(held(ref));
    }

    public boolean needsOperator() {
        return doubt == Doubt.UNPROVABLE;
    }

    public boolean outcomeUnknown() {
        return doubt != Doubt.NONE;
    }

    @Override
    public void write(Encoder out) {
        ref.write(out);
        out.choice(activity).number(requests).flag(lastResult != null);
        if (lastResult != null) {
            out.choice(lastResult);
        }
        out.choice(doubt).number(pauseLeftMs);
    }

    public static CallProgress read(Decoder in) {
        return new CallProgress(
                OperationRef.read(in),
                in.choice(Activity.ALL),
                in.count(),
                in.flag() ? in.choice(RESULTS) : null,
                in.choice(Doubt.ALL),
                in.number());
    }
}
