package pay.tessaly.money.journal;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.MalformedException;

/** An amount in minor units, with the fee and the tax that are part of it. */
public record Split(long amount, long fee, long tax) implements Encodable {
    public static final long MAX_AMOUNT = 999_999_999_999L;

    public Split {
        Invariant.check(fee >= 0 && tax >= 0 && fee + tax <= amount, "fee and tax are parts of the amount");
    }

    public static Split whole(long amount) {
        return new Split(amount, 0, 0);
    }

    /**
     * The pro-rata share of {@code part}. Rounding fee and tax together, not each alone, keeps their sum within the
     * amount both in the share and in what remains.
     */
    public Split share(long part) {
        long taxShare = scale(tax, part);
        return new Split(part, scale(fee + tax, part) - taxShare, taxShare);
    }

    /** What is neither fee nor tax. */
    public long rest() {
        return amount - fee - tax;
    }

    /** What its fee, its tax and its rest each have beyond the other's. */
    public Split beyond(Split other) {
        long moreFee = Math.max(0, fee - other.fee);
        long moreTax = Math.max(0, tax - other.tax);
        return new Split(moreFee + moreTax + Math.max(0, rest() - other.rest()), moreFee, moreTax);
    }

    public Split plus(Split other) {
        return new Split(amount + other.amount, fee + other.fee, tax + other.tax);
    }

    public Split minus(Split other) {
        return new Split(amount - other.amount, fee - other.fee, tax - other.tax);
    }

    private long scale(long value, long part) {
        return ProRata.scale(value, part, amount);
    }

    @Override
    public void write(Encoder out) {
        out.number(amount).number(fee).number(tax);
    }

    public static Split read(Decoder in) {
        long amount = in.number();
        long fee = in.number();
        long tax = in.number();
        check(amount, fee, tax);
        return new Split(amount, fee, tax);
    }

    /** Fails where {@link #read} would, and returns the amount. */
    public static long skip(Decoder in) {
        long amount = in.number();
        check(amount, in.number(), in.number());
        return amount;
    }

    private static void check(long amount, long fee, long tax) {
        if (amount < 0 || fee < 0 || tax < 0 || tax > amount - fee) {
            throw new MalformedException("fee and tax exceed the amount");
        }
    }
}
