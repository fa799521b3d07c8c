package pay.tessaly.money.journal;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.GatewayNumber;

/** An amount to be paid out by one gateway. */
public record Draw(GatewayNumber gateway, long amount) implements Encodable {
    /** The most gateways that one balance is drawn on. */
    public static final int MAX_PER_BALANCE = 9;

    /** Only for a gateway that is recorded. */
    public int place() {
        return gateway.number() - 1;
    }

    public static long sum(List<Draw> draws) {
        return draws.stream().mapToLong(Draw::amount).sum();
    }

    @Override
    public void write(Encoder out) {
        out.number(gateway.number()).number(amount);
    }

    public static Draw read(Decoder in) {
        return new Draw(GatewayNumber.of(in.count()), in.number());
    }
}
