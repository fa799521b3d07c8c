package pay.tessaly.money.journal;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/** What only an adjustment's entry has. It is stored in the entry, so the hash chain covers it. */
public record Adjustment(Account debit, Account credit, String reason, String keyName) implements Entry.Note {
    /** Each other account must stay equal to something outside it: the gateway's record, open sagas or breaks. */
    public static final List<Account> ACCOUNTS =
            List.of(Account.PAYABLE, Account.FEES, Account.TAX, Account.ADJUSTMENTS);

    @Override
    public void write(Encoder out) {
        out.choice(debit).choice(credit).text(reason).text(keyName);
    }

    static Adjustment read(Decoder in) {
        return new Adjustment(in.choice(Account.ALL), in.choice(Account.ALL), in.text(), in.text());
    }
}
