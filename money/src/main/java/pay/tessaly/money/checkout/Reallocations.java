package pay.tessaly.money.checkout;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.ProRata;
import pay.tessaly.money.journal.Split;

/**
 * What still stands of one leg's {@link ChargebackAllocation}s.
 *
 * @param posted what the entries have moved to the platform so far
 */
record Reallocations(List<Standing> standing, Split posted) implements Encodable {
    static final Reallocations NONE = new Reallocations(List.of(), Split.whole(0));

    /** @param unwon how much of the chargeback has yet to be won back */
    record Standing(Split moved, long chargeback, long unwon) {
        Split now() {
            return moved.share(ProRata.scale(moved.amount(), unwon, chargeback));
        }
    }

    boolean isEmpty() {
        return standing.isEmpty() && posted.amount() == 0;
    }

    Reallocations plus(Standing more) {
        List<Standing> all = new ArrayList<>(standing);
        if (more.unwon > 0) {
            all.add(more);
        }
        return new Reallocations(all, posted);
    }

    /**
     * A win names only its capture, so its amount must tell whose it is. It is of the allocated dispute that has just that much
     * open, or else of the others if they have enough, or else of the first allocated one that has. Beyond that it is of several.
     *
     * @param disputed what all of the leg's disputes had open. A win of more is ahead of its chargeback, and undoes nothing yet
     */
    Reallocations afterWin(long amount, long disputed) {
        long unallocated = Math.max(0, disputed - unwon());
        int own = first(each -> each.unwon == amount);
        if (own < 0 && amount > unallocated && amount < disputed) {
            own = first(each -> each.unwon > amount);
        }
        if (own >= 0) {
            return with(own, standing.get(own).unwon - amount);
        }
        return amount > disputed ? this : afterWinOfOldest(Math.max(0, unwon() - (disputed - amount)));
    }

    boolean hasOneOf(long unwon) {
        return first(each -> each.unwon == unwon) >= 0;
    }

    private int first(Predicate<Standing> wanted) {
        return IntStream.range(0, standing.size())
                .filter(index -> wanted.test(standing.get(index)))
                .findFirst()
                .orElse(-1);
    }

    private Reallocations with(int index, long unwon) {
        List<Standing> all = new ArrayList<>(standing);
        all.set(index, new Standing(all.get(index).moved, all.get(index).chargeback, unwon));
        all.removeIf(each -> each.unwon == 0);
        return new Reallocations(all, posted);
    }

    /** Counts it for the allocated disputes, the oldest first. Below V0_6 every win is counted so. */
    Reallocations afterWinOfOldest(long amount) {
        List<Standing> rest = new ArrayList<>();
        long left = amount;
        for (Standing each : standing) {
            if (each.unwon > left) {
                rest.add(new Standing(each.moved, each.chargeback, each.unwon - left));
            }
            left = Math.max(0, left - each.unwon);
        }
        return new Reallocations(rest, posted);
    }

    long unwon() {
        return standing.stream().mapToLong(Standing::unwon).sum();
    }

    Split total() {
        return standing.stream().map(Standing::now).reduce(Split.whole(0), Split::plus);
    }

    /** No more is moved than the seller has been charged. */
    Reallocations postedUpTo(long bySeller) {
        Split total = total();
        return new Reallocations(standing, total.amount() <= bySeller ? total : total.share(bySeller));
    }

    @Override
    public void write(Encoder out) {
        posted.write(out.list(standing, (each, to) -> {
            each.moved.write(to);
            to.number(each.chargeback).number(each.unwon);
        }));
    }

    static Reallocations read(Decoder in) {
        return new Reallocations(
                in.list(from -> new Standing(Split.read(from), from.number(), from.number())), Split.read(in));
    }
}
