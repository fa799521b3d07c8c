package pay.tessaly.engine.admission;

/** A kind of work that asks to be admitted. The less it matters, the shorter the gateway's queue at which it has to wait outside. */
public enum Work {
    /** Its share is for while authorizations wait behind captures that were taken before the limit was known. */
    CHECKOUT(Priority.AUTHORIZATION, 2, 0.25),
    /** A capture of a hold can be repeated later, and a shopper can't wait. */
    CAPTURE(Priority.CAPTURE, 1, 0.25),
    CANCEL(Priority.VOID, 2, 0.1),
    REFUND(Priority.REFUND, 2, 0.1),
    PAYOUT(Priority.PAYOUT, 2, 0.1),
    EXPIRY(Priority.VOID, 0.5, 0.1),
    RUN(Priority.PAYOUT, 0.5, 0),
    /** Its queue is the calls of all who wait at 3-D Secure. It has a share, since those may all have walked away. */
    SHOPPER(Priority.AUTHORIZATION, 30, 0.05);

    /** That of its first call. */
    final Priority lane;

    final double patienceS;

    /** It gets this part of the rate however impatient it is. */
    final double share;

    Work(Priority lane, double patienceS, double share) {
        this.lane = lane;
        this.patienceS = patienceS;
        this.share = share;
    }

    /** Whether a client asks for it, and its calls must be made once it has committed. Until then it is in a {@link HeldRoom}. */
    boolean holdsRoom() {
        return switch (this) {
            case CAPTURE, CANCEL, REFUND, PAYOUT -> true;
            case CHECKOUT, SHOPPER, EXPIRY, RUN -> false;
        };
    }
}
