package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.MalformedException;

/**
 * One movement of money for one seller. Ids that don't apply are empty.
 *
 * @param transfer the refund's id if there is a checkout, otherwise that of the payout, adjustment or remittance
 * @param operation the gateway's id, on an entry that touches the clearing account
 */
public record Entry(
        EntryKind kind,
        String seller,
        String currency,
        Split split,
        String checkout,
        String transfer,
        String operation,
        @Nullable Note note)
        implements Encodable {

    /** Stored in place of the kind, for a sale with a {@link Deferral}. It is no kind's number. */
    private static final int DEFERRED_SALE = 120;

    /** What only some entries have. */
    public sealed interface Note extends Encodable permits Adjustment, Deferral {}

    public Entry {
        Invariant.check(
                (kind == EntryKind.ADJUSTMENT) == (note instanceof Adjustment),
                "only an adjustment names its accounts");
        Invariant.check(kind == EntryKind.SALE || !(note instanceof Deferral), "only a sale is deferred");
    }

    public Entry(
            EntryKind kind,
            String seller,
            String currency,
            Split split,
            String checkout,
            String transfer,
            String operation) {
        this(kind, seller, currency, split, checkout, transfer, operation, null);
    }

    public @Nullable Adjustment adjustment() {
        return note instanceof Adjustment adjustment ? adjustment : null;
    }

    public @Nullable Deferral deferral() {
        return note instanceof Deferral deferral ? deferral : null;
    }

    public List<EntryKind.Move> moves() {
        return note instanceof Adjustment adjustment
                ? List.of(new EntryKind.Move(adjustment.debit(), adjustment.credit(), EntryKind.Part.WHOLE))
                : kind.moves();
    }

    /** What it adds to an account's balance. */
    public long changeOf(Account account) {
        long change = 0;
        for (EntryKind.Move move : moves()) {
            change += move.credit() == account ? move.part().of(split) : 0;
            change -= move.debit() == account ? move.part().of(split) : 0;
        }
        return change;
    }

    public record Posting(Account account, long debit, long credit) {}

    /** One posting for each account and side, debits first, without zeros. */
    public List<Posting> postings() {
        long[] debits = new long[Account.ALL.size()];
        long[] credits = new long[debits.length];
        for (EntryKind.Move move : moves()) {
            debits[move.debit().ordinal()] += move.part().of(split);
            credits[move.credit().ordinal()] += move.part().of(split);
        }
        List<Posting> postings = new ArrayList<>();
        for (long[] side : List.of(debits, credits)) {
            for (Account account : Account.ALL) {
                long amount = side[account.ordinal()];
                if (amount != 0) {
                    postings.add(side == debits ? new Posting(account, amount, 0) : new Posting(account, 0, amount));
                }
            }
        }
        return postings;
    }

    @Override
    public void write(Encoder out) {
        split.write(out.number(note instanceof Deferral ? DEFERRED_SALE : kind.ordinal())
                .text(seller)
                .text(currency));
        out.text(checkout).text(transfer).text(operation);
        if (note != null) {
            note.write(out);
        }
    }

    public static Entry read(Decoder in) {
        int number = in.count();
        if (number >= EntryKind.ALL.size() && number != DEFERRED_SALE) {
            throw MalformedException.unknown("entry kind", number);
        }
        EntryKind kind = number == DEFERRED_SALE ? EntryKind.SALE : EntryKind.ALL.get(number);
        return new Entry(
                kind,
                in.text(),
                in.text(),
                Split.read(in),
                in.text(),
                in.text(),
                in.text(),
                kind == EntryKind.ADJUSTMENT
                        ? Adjustment.read(in)
                        : number == DEFERRED_SALE ? Deferral.read(in) : null);
    }
}
