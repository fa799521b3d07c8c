package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;

/**
 * A view of one operation in the {@link OperationLog}: 64 bytes, then its labels. Fields that have a setter are guarded
 * by the {@link Book}'s lock for its family, but for the link to the same reference, which belongs to that index.
 *
 * @param handle its number in the log, never 0
 */
record Operation(int handle, ByteBuffer chunk, int at) {
    static final int HEAD_BYTES = 64;

    private static final int AMOUNT = 0;
    private static final int COVERED = 8;
    private static final int CREATED = 16;
    private static final int DECIDED_AFTER = 24;
    private static final int WORKED_FOR = 28;
    private static final int PARENT = 32;
    private static final int EARLIER_CAPTURE = 36;
    private static final int LAST_CAPTURE = 40;
    private static final int SAME_REFERENCE = 44;
    private static final int PAYMENT_METHOD_HASH = 48;
    private static final int CURRENCY = 52;
    private static final int TYPE = 55;
    private static final int STATUS = 56;
    private static final int DECLINE = 57;
    private static final int MARKS = 58;
    private static final int CAPTURES = 59;
    private static final int MAGIC = 60;
    private static final int REAL = 61;
    private static final int LABEL_BYTES = 62;

    private static final OperationType[] TYPES = OperationType.values();
    private static final OperationStatus[] STATUSES = OperationStatus.values();
    private static final Decline[] DECLINES = Decline.values();
    private static final Magic[] MAGICS = Magic.values();

    /** Facts that, once true, stay true. */
    enum Mark {
        /** Its first call has ended. */
        ANSWERED,
        /** Its key answers 500. */
        FAILED,
        VOIDED,
        /** A capture that is charged back, a chargeback that is won, or a payout that is returned in full. */
        REVERSED
    }

    /**
     * What a new operation is made from.
     *
     * @param real false for a placeholder, which holds a key or an id but never happened
     */
    record Draft(Order order, byte[] labels, @Nullable Operation parent, boolean real, long createdUs) {}

    static void initialize(ByteBuffer blank, Draft draft, Decline decline, OperationStatus status) {
        Order order = draft.order();
        Operation parent = draft.parent();
        blank.putLong(AMOUNT, order.amount())
                .putLong(CREATED, draft.createdUs())
                .putInt(PARENT, parent == null ? 0 : parent.handle)
                .putInt(PAYMENT_METHOD_HASH, order.paymentMethod().hashCode())
                .put(CURRENCY, (parent == null ? order.currency() : parent.currency()).getBytes(US_ASCII))
                .put(TYPE, (byte) order.type().ordinal())
                .put(STATUS, (byte) status.ordinal())
                .put(DECLINE, (byte) decline.ordinal())
                .put(MAGIC, (byte) (parent == null ? Magic.of(order.paymentMethod()) : parent.magic()).ordinal())
                .put(REAL, (byte) (draft.real() ? 1 : 0))
                .putChar(LABEL_BYTES, (char) draft.labels().length)
                .put(HEAD_BYTES, draft.labels());
    }

    /** Whether it was made from the same request. */
    boolean matches(Draft draft) {
        Order order = draft.order();
        return type() == order.type()
                && amount() == order.amount()
                && (draft.parent() == null ? currency().equals(order.currency()) : parent() == draft.parent().handle)
                && chunk.getInt(at + PAYMENT_METHOD_HASH)
                        == order.paymentMethod().hashCode()
                && Arrays.equals(encodedLabels(), draft.labels());
    }

    OperationType type() {
        return TYPES[chunk.get(at + TYPE)];
    }

    boolean isReal() {
        return chunk.get(at + REAL) != 0;
    }

    long amount() {
        return chunk.getLong(at + AMOUNT);
    }

    String currency() {
        byte[] letters = new byte[3];
        chunk.get(at + CURRENCY, letters);
        return new String(letters, US_ASCII);
    }

    int parent() {
        return chunk.getInt(at + PARENT);
    }

    Decline decline() {
        return DECLINES[chunk.get(at + DECLINE)];
    }

    Magic magic() {
        return MAGICS[chunk.get(at + MAGIC)];
    }

    long createdUs() {
        return chunk.getLong(at + CREATED);
    }

    int labelBytes() {
        return chunk.getChar(at + LABEL_BYTES);
    }

    Labels labels() {
        return Labels.decode(encodedLabels());
    }

    OperationStatus status() {
        return STATUSES[chunk.get(at + STATUS)];
    }

    long decidedUs() {
        boolean undecided = status() == OperationStatus.PENDING || status() == OperationStatus.REQUIRES_ACTION;
        return undecided ? 0 : createdUs() + chunk.getInt(at + DECIDED_AFTER);
    }

    /** Whether its shopper passed a challenge, and soon enough for {@link #decidedUs} to be exact. */
    boolean hasTimeOfPass() {
        return type() == OperationType.AUTHORIZATION
                && magic() == Magic.CHALLENGE
                && chunk.getInt(at + DECIDED_AFTER) < Integer.MAX_VALUE;
    }

    void decide(long nowUs) {
        chunk.put(at + STATUS, (byte) decline().outcome().ordinal()).putInt(at + DECIDED_AFTER, ageUs(nowUs));
        workUntil(nowUs);
    }

    void endChallenge(Decline decline, long nowUs) {
        chunk.put(at + DECLINE, (byte) decline.ordinal());
        decide(nowUs);
    }

    void failLate() {
        chunk.put(at + DECLINE, (byte) Decline.ACCOUNT_CLOSED.ordinal())
                .put(at + STATUS, (byte) OperationStatus.DECLINED.ordinal());
    }

    long workEndUs() {
        boolean ended = has(Mark.ANSWERED) && status() != OperationStatus.PENDING;
        return ended ? createdUs() + chunk.getInt(at + WORKED_FOR) : 0;
    }

    void workUntil(long nowUs) {
        chunk.putInt(at + WORKED_FOR, ageUs(nowUs));
    }

    boolean has(Mark mark) {
        return (chunk.get(at + MARKS) & (1 << mark.ordinal())) != 0;
    }

    void mark(Mark mark) {
        chunk.put(at + MARKS, (byte) (chunk.get(at + MARKS) | (1 << mark.ordinal())));
    }

    /** What may still be captured of an authorization, refunded of a capture, or returned of a payout. Pending operations count. */
    long uncovered() {
        return amount() - chunk.getLong(at + COVERED);
    }

    /** The number of captures that have succeeded or will. */
    int captures() {
        return chunk.get(at + CAPTURES);
    }

    void cover(long amount) {
        chunk.putLong(at + COVERED, chunk.getLong(at + COVERED) + amount);
        if (type() == OperationType.AUTHORIZATION) {
            chunk.put(at + CAPTURES, (byte) (captures() + 1));
        }
    }

    int lastCapture() {
        return chunk.getInt(at + LAST_CAPTURE);
    }

    int earlierCapture() {
        return chunk.getInt(at + EARLIER_CAPTURE);
    }

    void addCapture(Operation capture) {
        capture.chunk.putInt(capture.at + EARLIER_CAPTURE, lastCapture());
        chunk.putInt(at + LAST_CAPTURE, capture.handle);
    }

    int earlierWithReference() {
        return chunk.getInt(at + SAME_REFERENCE);
    }

    void follow(int earlierWithReference) {
        chunk.putInt(at + SAME_REFERENCE, earlierWithReference);
    }

    private byte[] encodedLabels() {
        byte[] encoded = new byte[labelBytes()];
        chunk.get(at + HEAD_BYTES, encoded);
        return encoded;
    }

    private int ageUs(long nowUs) {
        return Math.clamp(nowUs - createdUs(), 0, Integer.MAX_VALUE);
    }
}
