package pay.tessaly.money.journal;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;

/**
 * What every ledger shard has lately told of one currency, and which {@link Loans} would let one of them pay. It only advises: a lender
 * gives no more than it has by then, and a borrower spends no more than has reached it.
 *
 * @param gateways how many the cluster has
 */
public record FundsSurvey(SortedMap<Integer, ShardFunds> byShard, int gateways, GatewaySet retired) {
    /** @param total that which the lender has, or is asked to have, for this borrower */
    public record Loan(int lender, int borrower, GatewayNumber gateway, long total) {}

    /** The others' slices, and what their allowances are overdrawn by. */
    public Holdings beside(int shard) {
        return byShard.entrySet().stream()
                .filter(each -> each.getKey() != shard)
                .map(Map.Entry::getValue)
                .map(other ->
                        new Holdings(other.slice().byPlace(), other.allowance().overdrawn(), retired))
                .reduce(Holdings.zero(gateways).withRetired(retired), Holdings::plus);
    }

    /** What the shard lacks for a single payout to the seller that it was asked about. No loan helps one that must be divided, or is above the balance. */
    public List<Draw> shortfallOf(int shard, long amount) {
        ShardFunds own = at(shard);
        var choice = new GatewayChoice(
                own.slice(), own.allowance(), beside(shard).freeing(own.setAside()), own.home(), amount);
        List<Draw> draws = choice.fewestDraws();
        return draws.size() == 1 && amount <= own.payable() ? choice.shortfall(draws) : List.of();
    }

    /** All that the shard has ever lent to those with lower ids. */
    public long lentBelow(int shard) {
        return at(shard).lent().stream()
                .filter(each -> each.shard() < shard)
                .mapToLong(Loans.Total::amount)
                .sum();
    }

    private ShardFunds at(int shard) {
        return requireNonNull(byShard.get(shard));
    }

    /** Those that a lender has committed, and that haven't reached their borrowers. Whoever asked for them may have died. */
    public List<Loan> undelivered() {
        List<Loan> loans = new ArrayList<>();
        byShard.forEach((lender, funds) -> funds.lent().stream()
                .filter(each -> byShard.containsKey(each.shard())
                        && each.amount() - totalIn(at(each.shard()).borrowed(), lender, each.gateway()) > 0)
                .forEach(each -> loans.add(new Loan(lender, each.shard(), each.gateway(), each.amount()))));
        return loans;
    }

    private static long totalIn(List<Loans.Total> totals, int shard, GatewayNumber gateway) {
        return totals.stream()
                .filter(each -> each.shard() == shard && each.gateway().equals(gateway))
                .mapToLong(Loans.Total::amount)
                .sum();
    }

    /**
     * The loans that end one of the borrower's {@link GatewayChoice#shortfall shortfalls}, or none if the gateway no longer has the money.
     * The richest lend first. They also make up for every overdrawn allowance, and give the borrower up to half of theirs, so that it
     * needn't ask again soon.
     */
    public List<Loan> loansFor(int borrower, Draw shortfall) {
        Map<Integer, Long> spare = new TreeMap<>();
        byShard.forEach((shard, funds) -> spare.put(shard, funds.allowance().at(shortfall.place())));
        // A part of the shortfall is what the others have overdrawn, and that is lent to them.
        spare.put(borrower, beside(borrower).overdrawnAt(shortfall.place()) - shortfall.amount());
        if (spare.values().stream().mapToLong(Long::longValue).sum() < 0) {
            return List.of();
        }
        List<Integer> needy = new ArrayList<>(byShard.keySet());
        needy.remove(Integer.valueOf(borrower));
        needy.add(borrower);
        List<Loan> loans = new ArrayList<>();
        for (int shard : needy) {
            for (long lacks = -spare.getOrDefault(shard, 0L); lacks > 0; ) {
                Map.Entry<Integer, Long> richest = Collections.max(spare.entrySet(), Map.Entry.comparingByValue());
                long has = richest.getValue();
                long amount = Math.min(has, shard == borrower ? Math.max(lacks, has / 2) : lacks);
                long before = totalIn(at(richest.getKey()).lent(), shard, shortfall.gateway());
                loans.add(new Loan(richest.getKey(), shard, shortfall.gateway(), before + amount));
                richest.setValue(has - amount);
                lacks -= amount;
            }
        }
        return loans;
    }
}
