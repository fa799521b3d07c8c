package pay.tessaly.money.ledger;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * One movement of money for one seller. Ids that don't apply are empty.
 *
 * @param transfer the refund's id if there is a checkout, otherwise the payout's
 * @param operation the gateway's id, on an entry that touches the clearing account
 */
public record Entry(
        EntryKind kind, String seller, String currency, Split split, String checkout, String transfer, String operation)
        implements Encodable {

    public record Posting(Account account, long debit, long credit) {}

    /** One posting for each account and side, debits first, without zeros. */
    public List<Posting> postings() {
        long[] debits = new long[Account.ALL.size()];
        long[] credits = new long[debits.length];
        for (EntryKind.Move move : kind.moves()) {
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
    }

    public static Entry read(Decoder in) {
        return new Entry(
                in.choice(EntryKind.ALL), in.text(), in.text(), Split.read(in), in.text(), in.text(), in.text());
    }
}
