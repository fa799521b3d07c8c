package pay.tessaly.money.journal;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.saga.GatewayNumber;

/**
 * Which gateways pay an amount.
 *
 * @param allowance what the shard may spend, with its {@link Loans}. It is null below V0_7, where the shard goes by its slice
 * @param elsewhere the other shards' slices as they lately were, with a number for every gateway
 * @param home the place of the seller's latest sale, or -1
 */
public record GatewayChoice(Holdings own, @Nullable Holdings allowance, Holdings elsewhere, int home, long amount) {
    /** If all gateways together lack the amount, the richest is asked for it, as a single gateway would be. */
    public List<Draw> draws() {
        List<Draw> draws = within(this::uncontested);
        if (draws.isEmpty()) {
            draws = within(this::total);
        }
        return draws.isEmpty() ? List.of(draw(ranked(this::total).getFirst(), amount)) : draws;
    }

    /** Like {@link #draws}, but it counts on other shards' money before it divides the amount. */
    public List<Draw> fewestDraws() {
        List<Draw> draws = draws();
        return draws.size() == 1 ? draws : within(this::total);
    }

    /** Whether a draw that was planned earlier can still be made. */
    public boolean allows(Draw planned) {
        return !elsewhere.retired().has(planned.place()) && total(planned.place()) >= planned.amount();
    }

    /** By how much the allowance falls short of each draw that its gateway has the money for. None may be made unless this is empty. */
    public List<Draw> shortfall(List<Draw> draws) {
        return draws.stream()
                .filter(each -> allowance != null && total(each.place()) >= each.amount())
                .map(each -> new Draw(each.gateway(), each.amount() - uncontested(each.place())))
                .filter(lacking -> lacking.amount() > 0)
                .toList();
    }

    /** What this gateway would have left. It is negative if it lacks the amount. */
    public long spareAt(int place) {
        return total(place) - amount;
    }

    /** What no other shard counts on, since it is left even if this one makes up for all that they have overdrawn. */
    private long uncontested(int place) {
        return (allowance == null ? own : allowance).at(place) - elsewhere.overdrawnAt(place);
    }

    /** A loan may be of money that came after the other shards were read. */
    private long total(int place) {
        long read = own.at(place) + elsewhere.at(place);
        return allowance == null ? read : Math.max(read, uncontested(place));
    }

    /** Empty if those funds aren't enough. */
    private List<Draw> within(IntToLongFunction funds) {
        List<Draw> draws = new ArrayList<>();
        long left = amount;
        for (int place : ranked(funds)) {
            long part = Math.min(left, funds.applyAsLong(place));
            if (part > 0) {
                draws.add(draw(place, part));
                left -= part;
            }
        }
        return left == 0 ? draws : List.of();
    }

    /** The richest first, but the seller's own before all if it has enough, which leaves other sellers' money where it is. */
    private List<Integer> ranked(IntToLongFunction funds) {
        boolean areAllRetired = IntStream.range(0, elsewhere.gateways()).allMatch(elsewhere.retired()::has);
        return IntStream.range(0, elsewhere.gateways())
                .filter(place -> areAllRetired || !elsewhere.retired().has(place))
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(
                                place -> place == home && funds.applyAsLong(place) >= amount)
                        .thenComparingLong(funds::applyAsLong)
                        .thenComparing(place -> place == home)
                        .reversed())
                .limit(Draw.MAX_PER_BALANCE)
                .toList();
    }

    private Draw draw(int place, long part) {
        return new Draw(GatewayNumber.at(place, elsewhere.gateways()), part);
    }
}
