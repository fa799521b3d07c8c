package pay.tessaly.simulation.finance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What must move into one seller's reserve after each entry of a leg with no pending funds. */
final class ReserveModel {
    private static final class Debit {
        String refund = "";
        long amount;
        long drawn;
        long forgoneBefore;
    }

    private final Map<String, List<Debit>> byCheckout = new TreeMap<>();
    private long forgone;
    private long madeUp;

    /** A debt is repaid first. */
    long hold(long wanted, long payable) {
        long held = Math.clamp(payable, 0, Math.max(0, wanted));
        forgone += Math.max(0, wanted - held);
        return held;
    }

    long debit(String checkout, String refund, long amount, long reserve) {
        var debit = new Debit();
        debit.refund = refund;
        debit.amount = amount;
        debit.drawn = Math.min(amount, reserve);
        debit.forgoneBefore = forgone;
        byCheckout.computeIfAbsent(checkout, _ -> new ArrayList<>()).add(debit);
        return -debit.drawn;
    }

    /** What the undone debit had drawn goes to the leg's later ones that found too little, and the rest goes back. */
    long credit(String checkout, String refund, long amount, long payable) {
        List<Debit> debits = byCheckout.computeIfAbsent(checkout, _ -> new ArrayList<>());
        List<Debit> likeliest = debits.stream()
                .sorted(Comparator.<Debit, Boolean>comparing(each -> !each.refund.equals(refund))
                        .thenComparing(each -> each.amount != amount))
                .toList();
        long left = amount;
        for (Debit each : likeliest) {
            long undone = Math.min(left, each.amount);
            each.amount -= undone;
            left -= undone;
        }
        long freed = 0;
        for (Debit each : debits) {
            long drawn = Math.min(each.amount, each.drawn + freed);
            freed += each.drawn - drawn;
            each.drawn = drawn;
        }
        debits.removeIf(each -> each.amount == 0);
        long since = likeliest.isEmpty() ? forgone : likeliest.getFirst().forgoneBefore;
        long late = Math.min(amount - freed, forgone - Math.max(since, madeUp));
        madeUp += late;
        return hold(freed + late, payable);
    }
}
