package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Requester;

/**
 * Finance's word that the platform bears some of one chargeback in its seller's place. It never changes.
 *
 * @param operation the gateway's id of the chargeback
 * @param chargeback its amount
 * @param moved fee and tax are given back, and the rest is the platform's share
 */
public record ChargebackAllocation(
        String checkout,
        String seller,
        String operation,
        String currency,
        long chargeback,
        Split moved,
        Requester requester,
        long atMs)
        implements Encodable {
    /** It follows the checkout's id. Only the key of a challenge's step has it there too. */
    private static final String MARK = "#!";

    public static String key(String checkout, String operation) {
        return checkout + MARK + operation + (Challenges.isStep(operation) ? "\n" : "");
    }

    public static boolean isKey(String key) {
        return key.startsWith(MARK, key.indexOf('#'));
    }

    String key() {
        return key(checkout, operation);
    }

    ChargebackAllocation at(long nowMs) {
        return new ChargebackAllocation(checkout, seller, operation, currency, chargeback, moved, requester, nowMs);
    }

    @Override
    public void write(Encoder out) {
        moved.write(
                out.text(checkout).text(seller).text(operation).text(currency).number(chargeback));
        requester.write(out);
        out.number(atMs);
    }

    public static ChargebackAllocation read(Decoder in) {
        return new ChargebackAllocation(
                in.text(),
                in.text(),
                in.text(),
                in.text(),
                in.number(),
                Split.read(in),
                Requester.read(in),
                in.number());
    }
}
