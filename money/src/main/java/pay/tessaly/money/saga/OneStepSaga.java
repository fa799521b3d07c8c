package pay.tessaly.money.saga;

/** What a refund and a payout share: one gateway operation, and the times at which they began and ended. */
public abstract class OneStepSaga implements Saga {
    /** Its {@link #mostBytes} with short texts. */
    private static final int USUAL_BYTES = 1000;

    /** Of its objects, its key and its place in the shard's map. */
    private static final int OBJECT_BYTES = 500;

    /** Its texts are in its objects, in its entries and in an image. */
    private static final int COPIES = 3;

    private static final int UNMOVED = -1;

    protected final long createdAtMs;
    protected Step step = new Step();
    protected GatewayNumber gateway = GatewayNumber.BY_HASH;
    protected long finishedAtMs = FinishTime.UNKNOWN;

    private int mostBytes;

    /** Where its store counts it, if it has changed gateways since. */
    private int formerPlace = UNMOVED;

    protected OneStepSaga(long createdAtMs) {
        this.createdAtMs = createdAtMs;
    }

    /** The {@link #mostBytes} of one that has yet to be made, with a note of this size. */
    public static int mostBytesWith(int noteBytes) {
        return USUAL_BYTES + COPIES * noteBytes;
    }

    @Override
    public int mostBytes() {
        if (mostBytes == 0) {
            mostBytes = OBJECT_BYTES + COPIES * toBytes().length;
        }
        return mostBytes;
    }

    @Override
    public int place() {
        return gateway.placeInMemory();
    }

    @Override
    public int takeFormerPlace() {
        int former = formerPlace == UNMOVED ? place() : formerPlace;
        formerPlace = UNMOVED;
        return former;
    }

    protected void changeGateway(GatewayNumber other) {
        formerPlace = takeFormerPlace();
        gateway = other;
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
