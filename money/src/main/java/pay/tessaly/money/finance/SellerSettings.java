package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.Requester;

/** @param version rises with each change, and is 0 for a seller who has never had any */
public record SellerSettings(String seller, SellerTerms terms, long version, Requester requester, long setAtMs)
        implements Encodable {
    @Override
    public void write(Encoder out) {
        terms.write(out.text(seller));
        requester.write(out.number(version));
        out.number(setAtMs);
    }

    public static SellerSettings read(Decoder in) {
        return new SellerSettings(in.text(), SellerTerms.read(in), in.number(), Requester.read(in), in.number());
    }
}
