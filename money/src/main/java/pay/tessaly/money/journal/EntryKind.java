package pay.tessaly.money.journal;

import static pay.tessaly.money.journal.Account.CLEARING;
import static pay.tessaly.money.journal.Account.FEES;
import static pay.tessaly.money.journal.Account.IN_TRANSIT;
import static pay.tessaly.money.journal.Account.PAYABLE;
import static pay.tessaly.money.journal.Account.REFUNDS_DUE;
import static pay.tessaly.money.journal.Account.SUSPENSE;
import static pay.tessaly.money.journal.Account.TAX;
import static pay.tessaly.money.journal.Account.WRITE_OFFS;

import java.util.List;

/**
 * Every kind of journal entry, with its postings. A move debits one account and credits another with one amount, so an
 * unbalanced entry can't be written down. Entries are stored without their postings: a row here never changes.
 */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
public enum EntryKind {
    SALE(
            new Move(CLEARING, PAYABLE, Part.NET_OF_TAX),
            new Move(CLEARING, TAX, Part.TAX),
            new Move(PAYABLE, FEES, Part.FEE)),
    CAPTURE_HELD(new Move(CLEARING, REFUNDS_DUE, Part.WHOLE)),
    CAPTURE_REVERSED(new Move(REFUNDS_DUE, CLEARING, Part.WHOLE)),
    REFUND_RESERVED(
            new Move(PAYABLE, REFUNDS_DUE, Part.NET_OF_TAX),
            new Move(TAX, REFUNDS_DUE, Part.TAX),
            new Move(FEES, PAYABLE, Part.FEE)),
    REFUND_PAID(new Move(REFUNDS_DUE, CLEARING, Part.WHOLE)),
    REFUND_FAILED(
            new Move(REFUNDS_DUE, PAYABLE, Part.NET_OF_TAX),
            new Move(REFUNDS_DUE, TAX, Part.TAX),
            new Move(PAYABLE, FEES, Part.FEE)),
    PAYOUT_RESERVED(new Move(PAYABLE, IN_TRANSIT, Part.WHOLE)),
    PAYOUT_PAID(new Move(IN_TRANSIT, CLEARING, Part.WHOLE)),
    PAYOUT_FAILED(new Move(IN_TRANSIT, PAYABLE, Part.WHOLE)),
    TAX_REMITTED(new Move(TAX, Account.TAX_REMITTED, Part.WHOLE)),
    /** Its one move is named in the entry. */
    ADJUSTMENT,
    CHARGEBACK(new Move(PAYABLE, CLEARING, Part.WHOLE)),
    PAYOUT_RETURNED(new Move(CLEARING, PAYABLE, Part.WHOLE)),
    BREAK_SURPLUS(new Move(CLEARING, SUSPENSE, Part.WHOLE)),
    BREAK_SHORTFALL(new Move(SUSPENSE, CLEARING, Part.WHOLE)),
    BREAK_GAIN(new Move(SUSPENSE, WRITE_OFFS, Part.WHOLE)),
    BREAK_LOSS(new Move(WRITE_OFFS, SUSPENSE, Part.WHOLE)),
    BREAK_CREDITED(new Move(SUSPENSE, PAYABLE, Part.WHOLE)),
    BREAK_CHARGED(new Move(PAYABLE, SUSPENSE, Part.WHOLE)),
    CHARGEBACK_REVERSED(new Move(CLEARING, PAYABLE, Part.WHOLE)),
    /** Undoes a sale whose money never came. */
    CAPTURE_FAILED(
            new Move(PAYABLE, CLEARING, Part.NET_OF_TAX),
            new Move(TAX, CLEARING, Part.TAX),
            new Move(FEES, PAYABLE, Part.FEE)),
    /** Undoes a refund that was paid, and came back. */
    REFUND_RETURNED(
            new Move(CLEARING, PAYABLE, Part.NET_OF_TAX),
            new Move(CLEARING, TAX, Part.TAX),
            new Move(PAYABLE, FEES, Part.FEE)),
    /** The gateway took back money that was due to the shopper anyway, or that no seller has been credited with. */
    CLAWBACK_HELD(new Move(REFUNDS_DUE, CLEARING, Part.WHOLE)),
    CLAWBACK_RELEASED(new Move(CLEARING, REFUNDS_DUE, Part.WHOLE)),
    GATEWAY_FEE(new Move(Account.GATEWAY_FEES, CLEARING, Part.WHOLE)),
    TRANSFER_TO_BANK(new Move(Account.BANK, CLEARING, Part.WHOLE)),
    TRANSFER_FROM_BANK(new Move(CLEARING, Account.BANK, Part.WHOLE)),
    /** Follows a credit of a leg that isn't payable yet. */
    FUNDS_DEFERRED(new Move(PAYABLE, Account.PENDING, Part.WHOLE)),
    /** Comes before a debit of such a leg, and covers it. */
    FUNDS_DRAWN(new Move(Account.PENDING, PAYABLE, Part.WHOLE)),
    FUNDS_RELEASED(new Move(Account.PENDING, PAYABLE, Part.WHOLE)),
    /** A leg's refunds have given back less fee or tax than their share, because others among them were declined. */
    ROUNDING_RETURNED(new Move(FEES, PAYABLE, Part.FEE), new Move(TAX, PAYABLE, Part.TAX)),
    ROUNDING_KEPT(new Move(PAYABLE, FEES, Part.FEE), new Move(PAYABLE, TAX, Part.TAX));

    public static final List<EntryKind> ALL = List.of(values());

    public record Move(Account debit, Account credit, Part part) {}

    /** Which part of an entry's amount a move carries. */
    public enum Part {
        WHOLE,
        NET_OF_TAX,
        FEE,
        TAX;

        public long of(Split split) {
            return switch (this) {
                case WHOLE -> split.amount();
                case NET_OF_TAX -> split.amount() - split.tax();
                case FEE -> split.fee();
                case TAX -> split.tax();
            };
        }
    }

    private final List<Move> moves;

    EntryKind(Move... moves) {
        this.moves = List.of(moves);
    }

    public List<Move> moves() {
        return moves;
    }

    /** Whether it follows from the gateway's own record, so that no saga waits for it. */
    public boolean isFromReconciliation() {
        return (compareTo(CHARGEBACK) >= 0 && compareTo(TRANSFER_FROM_BANK) <= 0)
                || this == ROUNDING_RETURNED
                || this == ROUNDING_KEPT;
    }

    boolean movesPendingFunds() {
        return this == FUNDS_DEFERRED || this == FUNDS_DRAWN || this == FUNDS_RELEASED;
    }

    /** Such an entry's transfer is the break's id, a colon and its cause. */
    public boolean isAboutBreak() {
        return compareTo(BREAK_SURPLUS) >= 0 && compareTo(BREAK_CHARGED) <= 0;
    }
}
