package pay.tessaly.money.saga;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.TaggedFields;

/**
 * The definite end of one attempt. There is no value for a timeout or an error, since those settle nothing.
 *
 * @param declineCode the gateway's, or empty
 * @param captureBeforeMs when a hold expires, or 0 if the gateway doesn't say. Since V0_7
 */
public record Outcome(OperationRef ref, Result result, String operation, String declineCode, long captureBeforeMs)
        implements Encodable {
    private static final int CAPTURE_BEFORE = 1;

    /** In a binary form it comes before a result or a step's state, and is the number of neither. */
    static final int DECLINE_CODE_FOLLOWS = 110;

    public enum Result {
        SUCCEEDED,
        DECLINED,
        /** The key has moved no money and provably never can, so the step goes on under a new one. */
        KEY_DEAD;

        static final List<Result> ALL = List.of(values());
    }

    public Outcome(OperationRef ref, Result result, String operation) {
        this(ref, result, operation, "");
    }

    public Outcome(OperationRef ref, Result result, String operation, String declineCode) {
        this(ref, result, operation, declineCode, 0);
    }

    public Outcome about(OperationRef attempt) {
        return new Outcome(attempt, result, operation, declineCode, captureBeforeMs);
    }

    /** What a cluster may send or log at this level. */
    public Outcome readableAt(FeatureLevel level) {
        return captureBeforeMs == 0 || level.atLeast(FeatureLevel.V0_7)
                ? this
                : new Outcome(ref, result, operation, declineCode);
    }

    @Override
    public void write(Encoder out) {
        if (captureBeforeMs != 0) {
            TaggedFields.writeIfAny(out).number(CAPTURE_BEFORE, captureBeforeMs).end();
        }
        ref.write(out);
        if (!declineCode.isEmpty()) {
            out.number(DECLINE_CODE_FOLLOWS).text(declineCode);
        }
        out.choice(result).text(operation);
    }

    public static Outcome read(Decoder in) {
        long captureBeforeMs = TaggedFields.readIfAny(in, CAPTURE_BEFORE).number(CAPTURE_BEFORE);
        OperationRef ref = OperationRef.read(in);
        String declineCode = in.skipIf(DECLINE_CODE_FOLLOWS) ? in.text() : "";
        return new Outcome(ref, in.choice(Result.ALL), in.text(), declineCode, captureBeforeMs);
    }
}
