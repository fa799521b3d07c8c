package pay.tessaly.money.reconcile;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Something that the gateway did by itself, and that is booked.
 *
 * @param number counts from 1 on each shard
 * @param transfer the id of the refund or payout that failed, otherwise empty
 * @param isSilent whether it is the failure of an operation whose saga took only the decline. That saga's event says it all
 */
public record LateFact(int shard, int number, Booked booked, long bookedAtMs, String transfer, boolean isSilent)
        implements Encodable {
    /** In the binary form it comes before the transfer, and no id is this long. */
    private static final int SILENT = 126;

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
            (isSilent ? out.number(SILENT) : out).text(transfer);
        }
    }

    public static LateFact read(Decoder in) {
        int shard = in.count();
        int number = in.count();
        Booked booked = Booked.read(in);
        long bookedAtMs = in.number();
        boolean isFailure = booked.movement().type().isFailure();
        boolean isSilent = isFailure && in.skipIf(SILENT);
        return new LateFact(shard, number, booked, bookedAtMs, isFailure ? in.text() : "", isSilent);
    }

    LateFact announced(long nowMs) {
        return new LateFact(shard, number, booked, nowMs, transfer, false);
    }
}
