package pay.tessaly.money.finance;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.ShardFunds;

/** A question for {@link Finance}: one thing by its id, or a list. What doesn't apply is empty or 0. */
public record FinanceQuery(Subject subject, String seller, String id, long from, int limit) implements Encodable {
    public enum Subject {
        ADJUSTMENT,
        REMITTANCE,
        REMITTANCES,
        HOLD,
        HOLDS,
        RUN,
        RUNS,
        /** This shard's {@link Progress} with a run, and then whether all payouts are held. */
        SWEEP,
        SCHEDULE,
        SCHEDULES,
        /** A page of this shard's {@link Unpaid} sellers of a run. Since V0_3. */
        UNPAID,
        /** How many {@link Notices} every shard has, and how many there are. Since V0_4. */
        NOTICES,
        /** {@link HeldTax#delivered} of the currency that is the id. Since V0_5. */
        DELIVERED_TAX_CLAIMS,
        /** This shard's holdings in the currency that is the id. Since V0_5. From V0_6 they name no gateway while they are unknown. */
        GATEWAY_FUNDS,
        /** This shard's slice of each gateway's clearing account, likewise. */
        GATEWAY_CLEARING,
        /** Its holdings in the currency that stands for the seller, and then its {@link Sweeps.Turn} in the run. Since V0_6. */
        FUNDS_FOR_RUN,
        /** For the home shard's leader: see {@link FinanceQuery#queue}. It gives the sum of the amounts that are ahead. Since V0_6. */
        QUEUE,
        /** Its holdings in the currency that is the id, and then the place of the seller's latest sale. Since V0_6. */
        FUNDS_FOR_SELLER,
        /** Its leader's {@link LeaderTime}. Since V0_6. */
        LEADER_TIME,
        /** See {@link FinanceQuery#allowance}. Since V0_7. */
        ALLOWANCE,
        /** The {@link SellerSettings}. This and the next two are since V0_7. */
        SETTINGS,
        REPAYMENT,
        WRITE_OFF,
        /** This shard's {@link Progress} with a run, and then {@link Sweeps#waits}, with the currency for the seller. Since V0_8. */
        WAITS;

        static final List<Subject> ALL = List.of(values());

        public boolean tellsFunds() {
            return this == GATEWAY_FUNDS || this == FUNDS_FOR_RUN || this == FUNDS_FOR_SELLER;
        }

        public FinanceQuery of(String seller, String id) {
            return new FinanceQuery(this, seller, id, 0, 0);
        }

        public FinanceQuery of(String id) {
            return of("", id);
        }

        public FinanceQuery page(long from, int limit) {
            return new FinanceQuery(this, "", "", from, limit);
        }
    }

    /** A place in the {@link #queue} lasts this long from each time that it is asked for. */
    public static final long PLACE_KEPT_MS = 1500;

    /** Takes or keeps a place among the payouts that are choosing their gateways. An amount of 0 gives it up. */
    public static FinanceQuery queue(String ticket, String currency, long amount) {
        return new FinanceQuery(Subject.QUEUE, currency, ticket, amount, 0);
    }

    /** Asks for the shard's {@link ShardFunds}. The seller may be empty. */
    public static FinanceQuery allowance(String seller, String currency, long clusterId) {
        return new FinanceQuery(Subject.ALLOWANCE, seller, currency, clusterId, 0);
    }

    @Override
    public void write(Encoder out) {
        out.choice(subject).text(seller).text(id).number(from).number(limit);
    }

    public static FinanceQuery read(Decoder in) {
        return new FinanceQuery(in.choice(Subject.ALL), in.text(), in.text(), in.number(), in.count());
    }
}
