package pay.tessaly.money.saga;

/** Asks for a refund or payout. Either can fail on the shard's own books, with no call to the gateway. */
public interface Transfer extends Command {
    OperationRef firstAttempt();

    /** The same request, except that such a failure isn't saved, and is answered with {@link Verdict#WOULD_FAIL}. */
    Command unlessItFails();
}
