package pay.tessaly.simulation.fault;

/** Request bodies for writes that only ask whether a shard works. */
public final class Probe {
    public static final String CHECKOUT = """
            {"shopper": "probe", "currency": "GBP", "payment_method": "tok_ok", "legs": [{"seller": "probe", "amount": 100}]}""";
    static final String PAYOUT = """
            {"currency": "GBP", "amount": 1}""";

    private Probe() {}
}
