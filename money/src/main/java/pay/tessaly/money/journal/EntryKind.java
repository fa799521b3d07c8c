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
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.MalformedException;

/**
 * Every kind of journal entry, with its stored number, its cause and its postings. A move debits one account and credits another with one amount, so an
 * unbalanced entry can't be written down. Entries are stored without their postings: a row here never changes.
 * The order of the rows means nothing.
 */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
public enum EntryKind {
    SALE(
            0,
            Cause.CHECKOUT,
            new Move(CLEARING, PAYABLE, Part.NET_OF_TAX),
            new Move(CLEARING, TAX, Part.TAX),
            new Move(PAYABLE, FEES, Part.FEE)),
    CAPTURE_HELD(1, Cause.CHECKOUT, new Move(CLEARING, REFUNDS_DUE, Part.WHOLE)),
    CAPTURE_REVERSED(2, Cause.CHECKOUT, new Move(REFUNDS_DUE, CLEARING, Part.WHOLE)),
    REFUND_RESERVED(
            3,
            Cause.REFUND,
            new Move(PAYABLE, REFUNDS_DUE, Part.NET_OF_TAX),
            new Move(TAX, REFUNDS_DUE, Part.TAX),
            new Move(FEES, PAYABLE, Part.FEE)),
    REFUND_PAID(4, Cause.REFUND, new Move(REFUNDS_DUE, CLEARING, Part.WHOLE)),
    REFUND_FAILED(
            5,
            Cause.REFUND,
            new Move(REFUNDS_DUE, PAYABLE, Part.NET_OF_TAX),
            new Move(REFUNDS_DUE, TAX, Part.TAX),
            new Move(PAYABLE, FEES, Part.FEE)),
    PAYOUT_RESERVED(6, Cause.PAYOUT, new Move(PAYABLE, IN_TRANSIT, Part.WHOLE)),
    PAYOUT_PAID(7, Cause.PAYOUT, new Move(IN_TRANSIT, CLEARING, Part.WHOLE)),
    PAYOUT_FAILED(8, Cause.PAYOUT, new Move(IN_TRANSIT, PAYABLE, Part.WHOLE)),
    TAX_REMITTED(9, Cause.REMITTANCE, new Move(TAX, Account.TAX_REMITTED, Part.WHOLE)),
    /** Its one move is named in the entry. */
    ADJUSTMENT(10, Cause.ADJUSTMENT),
    CHARGEBACK(11, Cause.LATE_FACT, new Move(PAYABLE, CLEARING, Part.WHOLE)),
    PAYOUT_RETURNED(12, Cause.LATE_FACT, new Move(CLEARING, PAYABLE, Part.WHOLE)),
    BREAK_SURPLUS(13, Cause.BREAK, new Move(CLEARING, SUSPENSE, Part.WHOLE)),
    BREAK_SHORTFALL(14, Cause.BREAK, new Move(SUSPENSE, CLEARING, Part.WHOLE)),
    BREAK_GAIN(15, Cause.BREAK, new Move(SUSPENSE, WRITE_OFFS, Part.WHOLE)),
    BREAK_LOSS(16, Cause.BREAK, new Move(WRITE_OFFS, SUSPENSE, Part.WHOLE)),
    BREAK_CREDITED(17, Cause.BREAK, new Move(SUSPENSE, PAYABLE, Part.WHOLE)),
    BREAK_CHARGED(18, Cause.BREAK, new Move(PAYABLE, SUSPENSE, Part.WHOLE)),
    CHARGEBACK_REVERSED(19, Cause.LATE_FACT, new Move(CLEARING, PAYABLE, Part.WHOLE)),
    /** Undoes a sale whose money never came. */
    CAPTURE_FAILED(
            20,
            Cause.LATE_FACT,
            new Move(PAYABLE, CLEARING, Part.NET_OF_TAX),
            new Move(TAX, CLEARING, Part.TAX),
            new Move(FEES, PAYABLE, Part.FEE)),
    /** Undoes a refund that was paid, and came back. */
    REFUND_RETURNED(
            21,
            Cause.LATE_FACT,
            new Move(CLEARING, PAYABLE, Part.NET_OF_TAX),
            new Move(CLEARING, TAX, Part.TAX),
            new Move(PAYABLE, FEES, Part.FEE)),
    /** The gateway took back money that was due to the shopper anyway, or that no seller has been credited with. */
    CLAWBACK_HELD(22, Cause.LATE_FACT, new Move(REFUNDS_DUE, CLEARING, Part.WHOLE)),
    CLAWBACK_RELEASED(23, Cause.LATE_FACT, new Move(CLEARING, REFUNDS_DUE, Part.WHOLE)),
    GATEWAY_FEE(24, Cause.LATE_FACT, new Move(Account.GATEWAY_FEES, CLEARING, Part.WHOLE)),
    TRANSFER_TO_BANK(25, Cause.LATE_FACT, new Move(Account.BANK, CLEARING, Part.WHOLE)),
    TRANSFER_FROM_BANK(26, Cause.LATE_FACT, new Move(CLEARING, Account.BANK, Part.WHOLE)),
    /** Follows a credit of a leg that isn't payable yet. */
    FUNDS_DEFERRED(27, Cause.PENDING_FUNDS, new Move(PAYABLE, Account.PENDING, Part.WHOLE)),
    /** Comes before a debit of such a leg, and covers it. */
    FUNDS_DRAWN(28, Cause.PENDING_FUNDS, new Move(Account.PENDING, PAYABLE, Part.WHOLE)),
    FUNDS_RELEASED(29, Cause.PENDING_FUNDS, new Move(Account.PENDING, PAYABLE, Part.WHOLE)),
    /** A leg's refunds have given back less fee or tax than their share, because others among them were declined. */
    ROUNDING_RETURNED(30, Cause.LATE_FACT, new Move(FEES, PAYABLE, Part.FEE), new Move(TAX, PAYABLE, Part.TAX)),
    ROUNDING_KEPT(31, Cause.LATE_FACT, new Move(PAYABLE, FEES, Part.FEE), new Move(PAYABLE, TAX, Part.TAX)),
    /** Finance has moved some of a chargeback's cost from the seller to the platform. */
    CHARGEBACK_REALLOCATED(
            32,
            Cause.ALLOCATION,
            new Move(FEES, PAYABLE, Part.FEE),
            new Move(TAX, PAYABLE, Part.TAX),
            new Move(Account.GOODWILL, PAYABLE, Part.REST)),
    REALLOCATION_REVERSED(
            33,
            Cause.ALLOCATION,
            new Move(PAYABLE, FEES, Part.FEE),
            new Move(PAYABLE, TAX, Part.TAX),
            new Move(PAYABLE, Account.GOODWILL, Part.REST)),
    /** Follows a sale, or the release of its pending funds. */
    RESERVE_HELD(40, Cause.RESERVE, new Move(PAYABLE, Account.RESERVE, Part.WHOLE)),
    RESERVE_RELEASED(41, Cause.RESERVE, new Move(Account.RESERVE, PAYABLE, Part.WHOLE)),
    /** Follows a refund or a chargeback, and covers it. */
    RESERVE_DRAWN(42, Cause.RESERVE, new Move(Account.RESERVE, PAYABLE, Part.WHOLE)),
    /** Follows the undoing of one, with what the reserve would have had without it. */
    RESERVE_RESTORED(43, Cause.RESERVE, new Move(PAYABLE, Account.RESERVE, Part.WHOLE)),
    DEBT_REPAID(44, Cause.DEBT, new Move(Account.BANK, PAYABLE, Part.WHOLE)),
    DEBT_WRITTEN_OFF(45, Cause.DEBT, new Move(Account.BAD_DEBT, PAYABLE, Part.WHOLE)),
    GATEWAY_FEE_REVERSED(46, Cause.LATE_FACT, new Move(CLEARING, Account.GATEWAY_FEES, Part.WHOLE));

    public static final List<EntryKind> ALL = List.of(values());

    /** Higher numbers mark something else in an entry's form. */
    private static final @Nullable EntryKind[] BY_NUMBER = new EntryKind[120];

    static {
        for (EntryKind kind : ALL) {
            Invariant.check(BY_NUMBER[kind.number] == null, "no two kinds share a number");
            BY_NUMBER[kind.number] = kind;
        }
    }

    /** What posts a kind. That decides whether a saga waits for the ledger to have it, and what its {@link Entry#transfer} names. */
    public enum Cause {
        /** The checkout waits for it. */
        CHECKOUT,
        /** The refund waits for it. */
        REFUND,
        PAYOUT,
        REMITTANCE,
        ADJUSTMENT,
        /** Something in the gateway's own record that no saga asked for, or what follows from that. */
        LATE_FACT,
        /** The transfer is the break's id, a colon and its cause. */
        BREAK,
        PENDING_FUNDS,
        /** Finance's word on who bears a chargeback. */
        ALLOCATION,
        /** The transfer is the checkout that caused it, if one did. */
        RESERVE,
        DEBT
    }

    public record Move(Account debit, Account credit, Part part) {}

    /** Which part of an entry's amount a move carries. */
    public enum Part {
        WHOLE,
        NET_OF_TAX,
        FEE,
        TAX,
        REST;

        public long of(Split split) {
            return switch (this) {
                case WHOLE -> split.amount();
                case NET_OF_TAX -> split.amount() - split.tax();
                case FEE -> split.fee();
                case TAX -> split.tax();
                case REST -> split.rest();
            };
        }
    }

    private final int number;
    private final Cause cause;
    private final List<Move> moves;

    EntryKind(int number, Cause cause, Move... moves) {
        this.number = number;
        this.cause = cause;
        this.moves = List.of(moves);
    }

    /** How it is stored. */
    int number() {
        return number;
    }

    static EntryKind of(int number) {
        EntryKind kind = number < BY_NUMBER.length ? BY_NUMBER[number] : null;
        if (kind == null) {
            throw MalformedException.unknown("entry kind", number);
        }
        return kind;
    }

    public Cause cause() {
        return cause;
    }

    public List<Move> moves() {
        return moves;
    }

    public boolean isAboutBreak() {
        return cause == Cause.BREAK;
    }
}
