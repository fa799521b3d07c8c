package pay.tessaly.money.checkout;

import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** What one leg bears of a late fact about a capture that several share. */
public record LegShare(String seller, long amount) implements Encodable {
    /** @param amounts by the legs' positions. Those that are 0 are left out */
    static List<LegShare> allOf(long[] amounts, Checkout checkout) {
        return IntStream.range(0, amounts.length)
                .filter(leg -> amounts[leg] > 0)
                .mapToObj(leg -> new LegShare(checkout.steps.partOf(leg), amounts[leg]))
                .toList();
    }

    @Override
    public void write(Encoder out) {
        out.text(seller).number(amount);
    }

    public static LegShare read(Decoder in) {
        return new LegShare(in.text(), in.number());
    }
}
