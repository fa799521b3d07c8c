package pay.tessaly.money.checkout;

import java.util.ArrayList;
import java.util.List;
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

    /** A win names only its capture, so it counts for the disputes that were allocated, the oldest first. */
    Reallocations afterWin(long amount) {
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
