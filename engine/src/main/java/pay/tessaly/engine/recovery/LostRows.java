package pay.tessaly.engine.recovery;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Breaks;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;

/** A leader's index of its checkout shard's open breaks that are rows which the books lack, or which aren't understood. It reads each break once. */
final class LostRows {
    static final int BREAKS_A_TURN = 2000;

    private final Breaks breaks;
    private final Consumer<Difference> onRow;
    private final Map<String, IntList> byCheckout = new HashMap<>();

    /** Those that may make a balance too high: the rows that aren't captures, and the chargebacks whose shares are in doubt. */
    private final BitSet losses = new BitSet();

    private int readUpTo;

    LostRows(Breaks breaks, Consumer<Difference> onRow) {
        this.breaks = breaks;
        this.onRow = onRow;
    }

    /** Reads some more. Returns whether that was all. */
    boolean readOn() {
        List<Break> page = breaks.list(readUpTo, true, BREAKS_A_TURN);
        for (Break found : page) {
            readUpTo = found.number();
            String checkout = found.difference().checkout();
            if (mayBeLost(found) && !checkout.isEmpty()) {
                byCheckout.computeIfAbsent(checkout, _ -> new IntArrayList(2)).add(readUpTo);
                losses.set(readUpTo, found.difference().either().type() != Movement.Type.CAPTURE);
                onRow.accept(found.difference());
            } else if (dividesInDoubt(found)) {
                losses.set(readUpTo);
            }
        }
        return page.size() < BREAKS_A_TURN;
    }

    private static boolean mayBeLost(Break found) {
        return found.difference().isLostRow() || found.difference().cause() == Difference.Cause.UNKNOWN_ROW;
    }

    private static boolean dividesInDoubt(Break found) {
        return found.difference().cause() == Difference.Cause.SHARES_IN_DOUBT;
    }

    List<Break> of(String checkout) {
        return stillOpen(byCheckout.getOrDefault(checkout, IntList.of()).intStream(), Integer.MAX_VALUE);
    }

    List<Break> losses(int afterNumber, int limit) {
        return stillOpen(
                IntStream.iterate(
                        losses.nextSetBit(afterNumber + 1), next -> next >= 0, at -> losses.nextSetBit(at + 1)),
                limit);
    }

    private List<Break> stillOpen(IntStream numbers, int limit) {
        return numbers.mapToObj(breaks::find)
                .filter(Objects::nonNull)
                .filter(found -> found.isOpen() && (mayBeLost(found) || dividesInDoubt(found)))
                .limit(limit)
                .toList();
    }
}
