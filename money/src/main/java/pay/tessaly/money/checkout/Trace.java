package pay.tessaly.money.checkout;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;

/**
 * One of a checkout's operations, as the gateway shows it to a restored cluster.
 *
 * @param reason the {@link pay.tessaly.money.saga.GatewayCall#reason} that it was sent with
 * @param captureBeforeMs as an {@link Outcome}'s
 */
public record Trace(
        OperationRef ref,
        String operation,
        Status status,
        long amount,
        String reason,
        String declineCode,
        long captureBeforeMs)
        implements Encodable {
    private static final int CAPTURE_BEFORE = 1;

    public Trace(OperationRef ref, String operation, Status status, long amount, String reason, String declineCode) {
        this(ref, operation, status, amount, reason, declineCode, 0);
    }

    public enum Status {
        DECLINED,
        PENDING,
        SUCCEEDED;

        static final List<Status> ALL = List.of(values());
    }

    boolean wasMade() {
        return status == Status.SUCCEEDED;
    }

    Trace asMade() {
        return new Trace(ref, operation, Status.SUCCEEDED, amount, reason, declineCode, captureBeforeMs);
    }

    Trace asDeclined() {
        return new Trace(ref, operation, Status.DECLINED, amount, reason, declineCode);
    }

    Trace withoutDeclineCode() {
        return new Trace(ref, operation, status, amount, reason, "", captureBeforeMs);
    }

    /** The outcome that the lost cluster got. Not for a pending one. */
    Outcome outcome(int attempt) {
        var of = new OperationRef(ref.kind(), ref.owner(), ref.part(), attempt);
        return wasMade()
                ? new Outcome(of, Outcome.Result.SUCCEEDED, operation, "", captureBeforeMs)
                : new Outcome(of, Outcome.Result.DECLINED, operation, declineCode);
    }

    @Override
    public void write(Encoder out) {
        TaggedFields.writeIfAny(out).number(CAPTURE_BEFORE, captureBeforeMs).end();
        ref.write(out);
        out.text(operation).choice(status).number(amount).text(reason).text(declineCode);
    }

    public static Trace read(Decoder in) {
        long captureBeforeMs = TaggedFields.readIfAny(in, CAPTURE_BEFORE).number(CAPTURE_BEFORE);
        return new Trace(
                OperationRef.read(in),
                in.text(),
                in.choice(Status.ALL),
                in.number(),
                in.text(),
                in.text(),
                captureBeforeMs);
    }
}
