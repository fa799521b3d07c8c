package pay.tessaly.money.checkout;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Requester;

/**
 * Finance's word that the platform bears some of one chargeback in its seller's place. It never changes.
 *
 * @param operation the gateway's id of the chargeback
 * @param chargeback its amount
 * @param isOfShare several legs share the chargeback, and each one's share is allocated by itself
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
        long atMs,
        boolean isOfShare)
        implements Encodable {
    private static final int OF_SHARE = 1;

    /** It follows the checkout's id. Only the key of a challenge's step has it there too. */
    private static final String MARK = "#!";

    public static String key(String checkout, String operation) {
        return checkout + MARK + operation + (Challenges.isStep(operation) ? "\n" : "");
    }

    /** That of one leg's share. The two ids together may be too long for a key. */
    public static String key(String checkout, String operation, String seller) {
        return checkout + MARK + "\n"
                + UUID.nameUUIDFromBytes((Party.nameOf(seller) + "\n" + operation).getBytes(UTF_8));
    }

    public static boolean isKey(String key) {
        return key.startsWith(MARK, key.indexOf('#'));
    }

    String key() {
        return isOfShare ? key(checkout, operation, seller) : key(checkout, operation);
    }

    ChargebackAllocation at(String party, long nowMs) {
        return new ChargebackAllocation(
                checkout, party, operation, currency, chargeback, moved, requester, nowMs, isOfShare);
    }

    @Override
    public void write(Encoder out) {
        TaggedFields.writeIfAny(out).flag(OF_SHARE, isOfShare).end();
        moved.write(
                out.text(checkout).text(seller).text(operation).text(currency).number(chargeback));
        requester.write(out);
        out.number(atMs);
    }

    public static ChargebackAllocation read(Decoder in) {
        boolean isOfShare = TaggedFields.readIfAny(in, OF_SHARE).flag(OF_SHARE);
        return new ChargebackAllocation(
                in.text(),
                in.text(),
                in.text(),
                in.text(),
                in.number(),
                Split.read(in),
                Requester.read(in),
                in.number(),
                isOfShare);
    }
}
