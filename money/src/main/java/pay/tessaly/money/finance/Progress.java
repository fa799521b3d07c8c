package pay.tessaly.money.finance;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** How far a run has got, on one shard or on all. Once it is over, this is its summary. */
public final class Progress implements Encodable {
    /** What became of a seller whose balance was above the minimum. */
    public enum Fate {
        PENDING,
        PAID,
        DECLINED,
        HELD,
        /** A client had already given a payout of this seller the run's payout id. */
        ID_TAKEN;

        public static final List<Fate> ALL = List.of(values());
    }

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

    public boolean isOver() {
        return over;
    }

    @Override
    public void write(Encoder out) {
        tallies.forEach(tally -> tally.write(out));
        out.number(accounts).number(examined).flag(over);
    }

    public static Progress read(Decoder in) {
        Progress progress = new Progress();
        progress.tallies.replaceAll(_ -> Tally.read(in));
        progress.accounts = in.count();
        progress.examined = in.count();
        progress.over = in.flag();
        return progress;
    }
}
