package pay.tessaly.engine.admission;

/** A kind of work that asks to be admitted, and how long it may wait under each of the two rules of admission. */
public enum Work {
    /** It needs no window, since an authorization can be left unsent. */
    CHECKOUT(Priority.AUTHORIZATION, 2, Double.POSITIVE_INFINITY),
    /** An accepted checkout that could go on waiting at another gateway. Many come at once. */
    FAILOVER(Priority.AUTHORIZATION, 15, 7.5),
    /** A capture of a hold can be repeated later, and a shopper can't wait. */
    CAPTURE(Priority.CAPTURE, 1, 7.5),
    CANCEL(Priority.VOID, 2, 7.5),
    REFUND(Priority.REFUND, 2, 7.5),
    PAYOUT(Priority.PAYOUT, 2, 7.5),
    EXPIRY(Priority.VOID, 0.5, 1),
    RUN(Priority.RUN, 0.5, 1),
    /** Its queue is the calls of all who wait at 3-D Secure. */
    SHOPPER(Priority.AUTHORIZATION, 30, Double.POSITIVE_INFINITY);

    /** That of its first call. */
    final Priority lane;

    /** The longest that its first call may wait for the gateway's rate. */
    final double patienceS;

    /** Its lane may owe what the gateway serves in this time. That pace may fall, so it is a small part of the minute. */
    final double horizonS;

    Work(Priority lane, double patienceS, double horizonS) {
        this.lane = lane;
        this.patienceS = patienceS;
        this.horizonS = horizonS;
    }

    public boolean startsSaga() {
        return this == CHECKOUT || this == REFUND || this == PAYOUT || this == RUN;
    }

    /** Whether a client asks for it, and its calls must be made once it has committed. Until then it is in a {@link HeldRoom}. */
    boolean holdsRoom() {
        return switch (this) {
            case CAPTURE, CANCEL, REFUND, PAYOUT -> true;
            case CHECKOUT, FAILOVER, SHOPPER, EXPIRY, RUN -> false;
        };
    }
}
