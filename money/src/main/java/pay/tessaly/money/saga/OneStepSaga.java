package pay.tessaly.money.saga;

/** What a refund and a payout share: one gateway operation, and the times at which they began and ended. */
public abstract class OneStepSaga implements Saga {
    protected final long createdAtMs;
    protected Step step = new Step();
    protected GatewayNumber gateway = GatewayNumber.BY_HASH;
    protected long finishedAtMs = FinishTime.UNKNOWN;

    protected OneStepSaga(long createdAtMs) {
        this.createdAtMs = createdAtMs;
    }

    /** Its creation. */
    public abstract Act act();

    public long createdAtMs() {
        return createdAtMs;
    }

    /** When it became final, or {@link FinishTime#UNKNOWN}. One that never called the gateway was final at once. */
    public long finishedAtMs() {
        return step.isUnused() ? createdAtMs : finishedAtMs;
    }

    public GatewayNumber gateway() {
        return gateway;
    }

    public Step step() {
        return step;
    }
}
