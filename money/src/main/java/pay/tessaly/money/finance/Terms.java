package pay.tessaly.money.finance;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Origin;

/**
 * Whom a run pays: every seller of its group who can be paid more than the minimum in this currency.
 *
 * @param gateway the one that pays them all. Unless one is recorded, each is paid by one that has the money
 * @param group empty for the sellers who are in none. Since V0_7
 */
public record Terms(String currency, long minimum, GatewayNumber gateway, String group) implements Encodable {
    private static final int GROUP = Origin.LAST_TAG + 1;

    public Terms(String currency, long minimum, GatewayNumber gateway) {
        this(currency, minimum, gateway, "");
    }

    public Terms(String currency, long minimum) {
        this(currency, minimum, GatewayNumber.BY_HASH);
    }

    @Override
    public void write(Encoder out) {
        Origin.UNKNOWN
                .at(gateway)
                .write(TaggedFields.writeIfAny(out))
                .text(GROUP, group)
                .end()
                .text(currency)
                .number(minimum);
    }

    public static Terms read(Decoder in) {
        TaggedFields fields = TaggedFields.readIfAny(in, GROUP);
        return new Terms(in.text(), in.number(), Origin.read(fields).gateway(), fields.text(GROUP));
    }
}
