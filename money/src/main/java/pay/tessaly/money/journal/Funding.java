package pay.tessaly.money.journal;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** The parts of a leg's gross amount that something other than the card pays. The API takes none, so only the forms have it. */
public record Funding(List<Share> shares) implements Encodable {
    public static final Funding NONE = new Funding(List.of());

    public record Share(String source, long amount) {}

    public Funding {
        shares = List.copyOf(shares);
    }

    public boolean isEmpty() {
        return shares.isEmpty();
    }

    @Override
    public void write(Encoder out) {
        out.list(shares, (share, to) -> to.text(share.source).number(share.amount));
    }

    public static Funding read(Decoder in) {
        return new Funding(in.list(from -> new Share(from.text(), from.number())));
    }
}
