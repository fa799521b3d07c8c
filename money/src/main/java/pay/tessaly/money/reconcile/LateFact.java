package pay.tessaly.money.reconcile;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * A chargeback or a returned payout that is booked.
 *
 * @param number counts from 1 on each shard
 */
public record LateFact(int shard, int number, Booked booked, long bookedAtMs) implements Encodable {
    /** The archive's key for it, by the gateway's id. */
    public static String key(String operation) {
        return "!late:" + operation;
    }

    public String id() {
        return "f" + shard + '-' + number;
    }

    @Override
    public void write(Encoder out) {
        booked.write(out.number(shard).number(number));
        out.number(bookedAtMs);
    }

    public static LateFact read(Decoder in) {
        return new LateFact(in.count(), in.count(), Booked.read(in), in.number());
    }
}
