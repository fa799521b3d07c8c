package pay.tessaly.load.history;

/** A payout or a refund that a client asked for. */
public sealed interface Transfer {
    int seller();

    String currency();

    long amount();

    record Payout(int seller, String currency, long amount) implements Transfer {}

    record Refund(int seller, String currency, long amount, int checkout, int leg) implements Transfer {}

    /** The fee and tax that a refund gives back. */
    record Returned(long fee, long tax) {}
}
