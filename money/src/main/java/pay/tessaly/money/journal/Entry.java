package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;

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
        @Nullable Adjustment adjustment)
        implements Encodable {

    public Entry {
        Invariant.check(
                (kind == EntryKind.ADJUSTMENT) == (adjustment != null), "only an adjustment names its accounts");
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

    public List<EntryKind.Move> moves() {
        return adjustment == null
                ? kind.moves()
                : List.of(new EntryKind.Move(adjustment.debit(), adjustment.credit(), EntryKind.Part.WHOLE));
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
        split.write(out.choice(kind).text(seller).text(currency));
        out.text(checkout).text(transfer).text(operation);
        if (adjustment != null) {
            adjustment.write(out);
        }
    }

    public static Entry read(Decoder in) {
        EntryKind kind = in.choice(EntryKind.ALL);
        return new Entry(
                kind,
                in.text(),
                in.text(),
                Split.read(in),
                in.text(),
                in.text(),
                in.text(),
                kind == EntryKind.ADJUSTMENT ? Adjustment.read(in) : null);
    }
}
