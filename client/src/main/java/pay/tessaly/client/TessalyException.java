package pay.tessaly.client;

import org.jspecify.annotations.Nullable;

/** A call that didn't succeed. Each kind asks something different of the caller. */
public abstract sealed class TessalyException extends Exception {
    private TessalyException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** The request is wrong, conflicts or needs {@link #approval}, and did nothing. Sending it again won't help. */
    public static final class Rejected extends TessalyException {
        private final int status;
        private final String code;
        private final String approval;

        Rejected(Reply reply) {
            super(reply.detail(), null);
            status = reply.status();
            code = reply.code();
            approval = reply.json().path("approval").asString("");
        }

        public int status() {
            return status;
        }

        /** With the code {@code awaiting_approval}, the id under which the request waits. It is made once that is approved. Usually empty. */
        public String approval() {
            return approval;
        }

        /** Such as {@code id_reused} or {@code not_found}. */
        public String code() {
            return code;
        }
    }

    /** A read got no answer in time, or a write reached nobody. This call saved nothing and never will. */
    public static final class Unavailable extends TessalyException {
        Unavailable(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }

    /**
     * The write may have been saved, or may still be, even if every answer was a refusal: a load balancer can send a
     * request twice and pass on only the second answer. Repeat it later with the same id and fields. Never treat it as
     * failed, and never try a new id: that can charge twice. A 404 from a read proves nothing either.
     */
    public static final class OutcomeUnknown extends TessalyException {
        OutcomeUnknown(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }
}
