package pay.tessaly.money.journal;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What one ledger shard tells of its funds in one currency.
 *
 * @param allowance its slice with its {@link Loans}
 * @param hasForeignLoans whether those were made in a cluster that this one was restored from
 * @param home see {@link GatewayChoice#home}, for the seller that was asked about
 * @param payable that seller's balance, or 0 if it is less
 * @param setAside what runs have yet to pay that seller
 */
public record ShardFunds(
        Holdings slice,
        Holdings allowance,
        boolean hasForeignLoans,
        List<Loans.Total> lent,
        List<Loans.Total> borrowed,
        int home,
        long payable,
        List<Draw> setAside)
        implements Encodable {
    @Override
    public void write(Encoder out) {
        slice.write(out);
        allowance.write(out);
        out.flag(hasForeignLoans)
                .list(lent, Loans.Total::write)
                .list(borrowed, Loans.Total::write)
                .number(home)
                .number(payable)
                .list(setAside, Draw::write);
    }

    public static ShardFunds read(Decoder in) {
        return new ShardFunds(
                Holdings.read(in),
                Holdings.read(in),
                in.flag(),
                in.list(Loans.Total::read),
                in.list(Loans.Total::read),
                (int) in.number(),
                in.number(),
                in.list(Draw::read));
    }
}
