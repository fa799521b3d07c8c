package pay.tessaly.money.saga;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;

/**
 * Something that a client did, as an auditor sees it. Texts that don't apply are empty.
 *
 * @param type such as {@code refund.created}
 * @param requester if it is unknown, the command's {@link Signature} may name one
 * @param request as JSON, for an operator who must repeat it after a restore has lost it. Since V0_7
 */
public record Act(
        String type,
        String checkout,
        String seller,
        String id,
        String currency,
        long amount,
        Requester requester,
        String request)
        implements Encodable {
    private static final int REQUEST = 1;

    public Act(
            String type, String checkout, String seller, String id, String currency, long amount, Requester requester) {
        this(type, checkout, seller, id, currency, amount, requester, "");
    }

    public static Act of(String type, String id) {
        return new Act(type, "", "", id, "", 0, Requester.UNKNOWN);
    }

    public Act about(String ofCheckout, String ofSeller) {
        return new Act(type, ofCheckout, ofSeller, id, currency, amount, requester, request);
    }

    public Act worth(String inCurrency, long minorUnits) {
        return new Act(type, checkout, seller, id, inCurrency, minorUnits, requester, request);
    }

    public Act by(Requester whoAsked) {
        return new Act(type, checkout, seller, id, currency, amount, whoAsked, request);
    }

    public Act askedAs(String json) {
        return new Act(type, checkout, seller, id, currency, amount, requester, json);
    }

    @Override
    public void write(Encoder out) {
        TaggedFields.writeIfAny(out).text(REQUEST, request).end();
        requester.write(out.text(type)
                .text(checkout)
                .text(seller)
                .text(id)
                .text(currency)
                .number(amount));
    }

    public static Act read(Decoder in) {
        String request = TaggedFields.readIfAny(in, REQUEST).text(REQUEST);
        return new Act(in.text(), in.text(), in.text(), in.text(), in.text(), in.number(), Requester.read(in), request);
    }
}
