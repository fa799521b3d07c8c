package pay.tessaly.money.reconcile;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Something that the gateway did by itself, and that is booked.
 *
 * @param number counts from 1 on each shard
 * @param transfer the id of the refund or payout that failed, otherwise empty
 */
public record LateFact(int shard, int number, Booked booked, long bookedAtMs, String transfer) implements Encodable {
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
        if (booked.movement().type().isFailure()) {
            out.text(transfer);
        }
    }

    public static LateFact read(Decoder in) {
        int shard = in.count();
        int number = in.count();
        Booked booked = Booked.read(in);
        return new LateFact(
                shard, number, booked, in.number(), booked.movement().type().isFailure() ? in.text() : "");
    }
}
