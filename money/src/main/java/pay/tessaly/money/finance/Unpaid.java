package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** A seller whose balance was above a run's minimum, and what it didn't pay of that. */
public record Unpaid(String seller, Progress.Fate fate, long amount) implements Encodable {
    @Override
    public void write(Encoder out) {
        out.text(seller).choice(fate).number(amount);
    }

    public static Unpaid read(Decoder in) {
        return new Unpaid(in.text(), in.choice(Progress.Fate.ALL), in.number());
    }
}
