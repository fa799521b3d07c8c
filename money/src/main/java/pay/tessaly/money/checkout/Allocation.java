package pay.tessaly.money.checkout;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.journal.Split;

/**
 * Who a client says is to bear a refund. The seller bears what these three leave of its amount.
 *
 * @param fee what the platform gives back of its fee, or {@link #UNSET} for the usual share
 * @param tax the same, of the tax
 */
public record Allocation(long fee, long tax, long platformShare) implements Encodable {
    public static final long UNSET = -1;
    public static final Allocation USUAL = new Allocation(UNSET, UNSET, 0);

    public boolean isUsual() {
        return equals(USUAL);
    }

    /** The sum of what it states, which must not be more than the refund's amount. */
    public long stated() {
        return Math.max(0, fee) + Math.max(0, tax) + platformShare;
    }

    /** What is stated stands. The usual fee, and then the usual tax, give way if the amount has no room for them beside it. */
    Split applyTo(Split usual) {
        long room = usual.amount() - stated();
        long usualTax = tax == UNSET ? Math.min(usual.tax(), room) : 0;
        return new Split(
                usual.amount(),
                fee == UNSET ? Math.min(usual.fee(), room - usualTax) : fee,
                tax == UNSET ? usualTax : tax);
    }

    @Override
    public void write(Encoder out) {
        out.number(fee - UNSET).number(tax - UNSET).number(platformShare);
    }

    static Allocation read(Decoder in, long amount) {
        var read = new Allocation(in.number() + UNSET, in.number() + UNSET, in.number());
        if (Math.min(read.fee, read.tax) < UNSET
                || read.platformShare < 0
                || read.stated() < 0
                || read.stated() > amount) {
            throw new MalformedException("a refund's shares exceed its amount");
        }
        return read;
    }
}
