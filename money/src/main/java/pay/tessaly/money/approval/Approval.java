package pay.tessaly.money.approval;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.part.Permit;
import pay.tessaly.money.saga.Requester;

/**
 * A request that went beyond its key's allowance, and what became of it.
 *
 * @param decider who approved or rejected it. It is unknown until then
 * @param error why it {@link Status#FAILED}, as the API's code, a space and the detail. Otherwise empty
 */
public record Approval(
        SavedRequest request,
        Cause cause,
        Requester requester,
        long createdAtMs,
        Status status,
        Requester decider,
        long changedAtMs,
        String error)
        implements Encodable {
    public static final long LIFE_MS = 7 * 24 * 3_600_000L;

    public enum Cause {
        APPROVAL_ABOVE,
        DAILY_AMOUNT,
        /** It can let any amount be paid, as a run can. */
        UNBOUNDED;

        static final List<Cause> ALL = List.of(values());
    }

    public enum Status {
        AWAITING_APPROVAL,
        /** The request is being made, and may have been. */
        APPROVED,
        COMPLETED,
        /** It was approved, and then refused, withdrawn or left too long. Nothing was made, or will be. */
        FAILED,
        REJECTED,
        EXPIRED;

        static final List<Status> ALL = List.of(values());

        public boolean isOpen() {
            return this == AWAITING_APPROVAL || this == APPROVED;
        }
    }

    static Approval asked(SavedRequest request, Cause cause, Requester requester, long nowMs) {
        return new Approval(request, cause, requester, nowMs, Status.AWAITING_APPROVAL, Requester.UNKNOWN, nowMs, "");
    }

    Approval become(Status next, Requester by, String why, long nowMs) {
        return new Approval(request, cause, requester, createdAtMs, next, by, Math.max(changedAtMs, nowMs), why);
    }

    public long expiresAtMs() {
        return createdAtMs + LIFE_MS;
    }

    public boolean isOverdue(long nowMs) {
        return status.isOpen() && nowMs >= expiresAtMs();
    }

    /** Tells it from what it was before it was reopened. */
    public long round() {
        return createdAtMs;
    }

    /** It rises with every change. A later round begins later, and under 0.7 a request that had failed could still complete. */
    public long version() {
        int step = switch (status) {
            case AWAITING_APPROVAL -> 0;
            case APPROVED -> 1;
            case FAILED, REJECTED, EXPIRED -> 2;
            case COMPLETED -> 3;
        };
        return 4 * round() + step;
    }

    /** Under which its request is made. */
    public Permit permitFor(String subject) {
        return new Permit(subject, request.id() + '@' + round());
    }

    /** Whether this is the key or the person who asked. Actors aren't verified, so the second only prevents a mistake. */
    boolean wasAskedBy(Requester other) {
        return requester.key().equals(other.key())
                || (!other.actor().isEmpty() && requester.actor().equals(other.actor()));
    }

    @Override
    public void write(Encoder out) {
        request.write(out);
        requester.write(out.choice(cause));
        decider.write(out.number(createdAtMs).choice(status));
        out.number(changedAtMs).text(error);
    }

    public static Approval read(Decoder in) {
        return new Approval(
                SavedRequest.read(in),
                in.choice(Cause.ALL),
                Requester.read(in),
                in.number(),
                in.choice(Status.ALL),
                Requester.read(in),
                in.number(),
                in.text());
    }
}
