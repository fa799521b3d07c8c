package pay.tessaly.money.finance;

import static java.util.Objects.requireNonNullElse;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;

/** How far a run has got, on one shard or on all. Once it is over, this is its summary. */
public final class Progress implements Encodable {
    /** What became of a seller whose balance was above the minimum. */
    public enum Fate {
        PENDING,
        PAID,
        DECLINED,
        HELD,
        /** A client had already given a payout of this seller the run's payout id. */
        ID_TAKEN,
        // The rest are since V0_6, and befall a payout that the run has yet to start.
        CANCELED,
        /** The balance has fallen, as by a refund or a client's payout, or the provider won't have it. */
        INSUFFICIENT_FUNDS,
        /** A later run pays it with the rest of the balance. */
        LATER_RUN,
        /** The balance is above the largest amount. */
        TOO_LARGE,
        /** The seller's settings block payouts while they owe in any currency. Since V0_7. */
        IN_DEBT,
        /** The seller has changed their payout group since the first part. Since V0_8. */
        LEFT_GROUP;

        public static final List<Fate> ALL = List.of(values());
    }

    /** The later fates are tagged fields.*/
    private static final int FIRST_FATES = Fate.CANCELED.ordinal();

    private final List<Tally> tallies = new ArrayList<>(Collections.nCopies(Fate.ALL.size(), Tally.ZERO));
    int accounts;
    int examined;
    boolean over;

    public static Progress sum(List<Progress> parts) {
        Progress sum = new Progress();
        sum.over = parts.stream().allMatch(Progress::isOver);
        for (Progress part : parts) {
            sum.accounts += part.accounts;
            sum.examined += part.examined;
            Fate.ALL.forEach(fate -> sum.add(fate, part.of(fate)));
        }
        return sum;
    }

    void count(Fate fate, long amount) {
        add(fate, new Tally(1, BigInteger.valueOf(amount)));
    }

    void settle(Fate fate, long amount) {
        add(Fate.PENDING, new Tally(-1, BigInteger.valueOf(-amount)));
        count(fate, amount);
    }

    /** The seller still counts as pending. */
    void payPart(long amount) {
        reducePending(amount);
        add(Fate.PAID, new Tally(0, BigInteger.valueOf(amount)));
    }

    void reducePending(long amount) {
        add(Fate.PENDING, new Tally(0, BigInteger.valueOf(-amount)));
    }

    private void add(Fate fate, Tally more) {
        tallies.set(fate.ordinal(), of(fate).plus(more));
    }

    public Tally of(Fate fate) {
        return tallies.get(fate.ordinal());
    }

    /** Those that existed when the run started, one for each seller and currency. */
    public int accounts() {
        return accounts;
    }

    public int examined() {
        return examined;
    }

    /** For one shard: whether it has heard of the run, and has no account left to examine. */
    public boolean isThrough() {
        return over || (accounts > 0 && examined == accounts);
    }

    public boolean isOver() {
        return over;
    }

    @Override
    public void write(Encoder out) {
        tallies.subList(0, FIRST_FATES).forEach(tally -> tally.write(out));
        TaggedFields.Writer later = TaggedFields.writeIfAny(out.number(accounts).number(examined));
        for (int fate = FIRST_FATES; fate < tallies.size(); fate++) {
            later.nested(fate, tallies.get(fate).equals(Tally.ZERO) ? null : tallies.get(fate));
        }
        later.end().flag(over);
    }

    public static Progress read(Decoder in) {
        Progress progress = new Progress();
        progress.tallies.subList(0, FIRST_FATES).replaceAll(_ -> Tally.read(in));
        progress.accounts = in.count();
        progress.examined = in.count();
        TaggedFields later = TaggedFields.readIfAny(in, Fate.ALL.size() - 1);
        for (int fate = FIRST_FATES; fate < Fate.ALL.size(); fate++) {
            progress.tallies.set(fate, requireNonNullElse(later.nested(fate, Tally::read), Tally.ZERO));
        }
        progress.over = in.flag();
        return progress;
    }
}
