package pay.tessaly.money.statement;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.finance.Progress;
import pay.tessaly.money.finance.Tally;
import pay.tessaly.money.journal.SellerRows;
import pay.tessaly.money.ledger.Ledger;

/**
 * What a run's {@link Progress} lacks, on one shard or on all.
 *
 * @param knowsSellers false while a new leader of very many accounts is still counting them
 * @param sellers those who had an account in the run's currency when it started
 */
public record RunFigures(Tally returned, boolean knowsSellers, long sellers, long examined) implements Encodable {
    public record Asked(String run, String currency) {}

    static List<RunFigures> of(Ledger ledger, List<Asked> runs) {
        SellerRows rows = ledger.journal().balances().sellerRows();
        rows.catchUp();
        return runs.stream()
                .map(asked -> {
                    Progress progress = ledger.finance().sweeps().progress(asked.run);
                    return new RunFigures(
                            ledger.runReturns().of(asked.run),
                            rows.knowsFirst(progress.accounts()),
                            rows.countInFirst(progress.accounts(), asked.currency),
                            rows.countInFirst(progress.examined(), asked.currency));
                })
                .toList();
    }

    public RunFigures plus(RunFigures other) {
        return new RunFigures(
                returned.plus(other.returned),
                knowsSellers && other.knowsSellers,
                sellers + other.sellers,
                examined + other.examined);
    }

    @Override
    public void write(Encoder out) {
        returned.write(out);
        out.flag(knowsSellers).number(sellers).number(examined);
    }

    public static RunFigures read(Decoder in) {
        return new RunFigures(Tally.read(in), in.flag(), in.number(), in.number());
    }
}
