package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.PlacedEntry;

/** A repayment or a write-off of a seller's debt, as it was posted. */
public record DebtSettlement(PlacedEntry placed, String reason) implements Encodable {
    @Override
    public void write(Encoder out) {
        placed.write(out.text(reason));
    }

    public static DebtSettlement read(Decoder in) {
        String reason = in.text();
        return new DebtSettlement(PlacedEntry.read(in), reason);
    }
}
