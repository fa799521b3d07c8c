package pay.tessaly.money.finance;

import java.util.Arrays;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.Stored;

/**
 * What one restore has brought back to one reserve so far. Since V0_8.
 *
 * <p>The gateway's record proves that a lost payout was covered, so such a payout never costs the reserve a share: the share waits until
 * the sales have come back. How much a debit drew, or a debt took of a share, does depend on an order that no record states.
 */
final class RecoveredReserve implements Encodable {
    /** No checkout has this id. */
    static final String NO_CHECKOUT = "*";

    private final ShardHistory history;
    private final String key;
    private final RestoreProgress progress;
    private boolean hasLostDebitNow;
    private boolean isRecoveredNow;
    private byte[] saved = new byte[0];

    /** What the backup's reserve has left once all lost debits have drawn on it. Below 0, the seller may have had a debt. */
    private long room;

    private String firstCheckout = "";
    private boolean hasSeveral;
    private boolean hasCredit;

    /** These two came after the resume, and so after any refund that has yet to come back. */
    private boolean hasNewCredit;

    private boolean hasRelease;

    private long paidOut;
    private long held;
    private long waiting;

    /** @param startRoom counts only if this restore has brought nothing back yet */
    RecoveredReserve(ShardHistory history, String seller, String currency, RestoreProgress progress, long startRoom) {
        this.history = history;
        this.progress = progress;
        key = "^recovered-reserve:" + currency + ':' + seller;
        room = startRoom;
        ShardHistory.Item item = history.find(key);
        Decoder in = item == null ? null : item.value();
        if (in != null && in.number() == progress.backupAtMs()) {
            room = in.number();
            firstCheckout = in.text();
            hasSeveral = in.flag();
            hasCredit = in.flag();
            hasNewCredit = in.flag();
            hasRelease = in.flag();
            paidOut = in.number();
            held = in.number();
            waiting = in.number();
            saved = toBytes();
        }
    }

    /** @param change of the payable balance, before the reserve follows it */
    void note(String checkout, long change) {
        hasSeveral |= !firstCheckout.isEmpty() && !firstCheckout.equals(checkout);
        firstCheckout = firstCheckout.isEmpty() ? checkout : firstCheckout;
        hasCredit |= change > 0 && progress.isBeforeResume();
        hasNewCredit |= change > 0 && !progress.isBeforeResume();
        hasLostDebitNow = change < 0 && progress.mayBringDebits();
        room += Math.min(0, change);
    }

    /** Follows the {@link #note} of a refund that the lost cluster had made. */
    void noteRecovered() {
        hasLostDebitNow = true;
        isRecoveredNow = true;
    }

    /** A lost debit may have drawn this before its release. */
    void noteRelease(long amount) {
        hasRelease |= amount > 0;
    }

    /** For a change by hand that may have made or ended a debt. */
    void noteDebt() {
        note(NO_CHECKOUT, -Math.max(0, room) - 1);
    }

    /** After the resume a credit is new, and so comes last unless a lost refund follows it. */
    boolean dependsOnOrder() {
        if (isRecoveredNow && (hasRelease || (hasNewCredit && room < 0))) {
            return true;
        }
        return (progress.isBeforeResume() || hasLostDebitNow) && hasCredit && hasSeveral && room < 0;
    }

    /**
     * Returns how much the reserve gives back of what this restore has put into it.
     *
     * @param lack what the payout has left the seller owing, as far as the reserve has it
     */
    long noteLostPayout(long amount, long lack) {
        note(NO_CHECKOUT, 0);
        long back = Math.min(Math.min(amount, lack), held);
        paidOut += amount;
        held -= back;
        waiting += back;
        return back;
    }

    /** Returns how much of a share that the balance lacks is only waiting. */
    long noteShare(long taken, long lacking) {
        long more = Math.min(lacking, paidOut - waiting);
        held += taken;
        waiting += more;
        return more;
    }

    long waiting() {
        return waiting;
    }

    void noteCaughtUp(long amount) {
        held += amount;
        waiting -= amount;
    }

    void save() {
        if (!Arrays.equals(saved, toBytes())) {
            history.append(Stored.RECOVERED_RESERVE, key, this);
        }
    }

    @Override
    public void write(Encoder out) {
        out.number(progress.backupAtMs())
                .number(room)
                .text(firstCheckout)
                .flag(hasSeveral)
                .flag(hasCredit)
                .flag(hasNewCredit)
                .flag(hasRelease);
        out.number(paidOut).number(held).number(waiting);
    }
}
