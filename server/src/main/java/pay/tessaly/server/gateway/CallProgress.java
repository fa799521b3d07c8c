package pay.tessaly.server.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.server.metrics.Meters.CallResult;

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
        boolean outcomeUnknown,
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

    @Override
    public void write(Encoder out) {
        ref.write(out);
        out.choice(activity).number(requests).flag(lastResult != null);
        if (lastResult != null) {
            out.choice(lastResult);
        }
        out.flag(outcomeUnknown).number(pauseLeftMs);
    }

    public static CallProgress read(Decoder in) {
        return new CallProgress(
                OperationRef.read(in),
                in.choice(Activity.ALL),
                in.count(),
                in.flag() ? in.choice(RESULTS) : null,
                in.flag(),
                in.number());
    }
}
