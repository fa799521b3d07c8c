package pay.tessaly.money.finance;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.finance.Progress.Fate;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.SellerAccounts;
import pay.tessaly.money.saga.Reply;

/** What a run owes a seller, and what keeps it from paying. Its steps, its parts, its preview and its list of unpaid sellers all ask here. */
public final class Dues {
    private final Supplier<FeatureLevel> level;
    private final Journal journal;
    private final Holds holds;
    private final SellerRisk risk;
    private final Collection<Sweep> sweeps;

    /** @param sweeps a view of the open ones */
    Dues(Supplier<FeatureLevel> level, Journal journal, Holds holds, SellerRisk risk, Collection<Sweep> sweeps) {
        this.level = level;
        this.journal = journal;
        this.holds = holds;
        this.risk = risk;
        this.sweeps = sweeps;
    }

    /** 0 if a run with these terms passes over the accounts. What another run has {@link Postponed} is that one's to pay. */
    long to(SellerAccounts accounts, Terms terms) {
        BigInteger payable = accounts.totals().balance(Account.PAYABLE);
        BigInteger minimum = BigInteger.valueOf(terms.minimum());
        if (!accounts.currency().equals(terms.currency()) || payable.compareTo(minimum) <= 0) {
            return 0;
        }
        SellerTerms own = risk.termsOf(accounts.seller());
        BigInteger due = payable.subtract(BigInteger.valueOf(own.keepIn(terms.currency())));
        for (Sweep sweep : sweeps) {
            if (sweep.postponed.size() > 0 && sweep.currency().equals(terms.currency())) {
                due = due.subtract(BigInteger.valueOf(sweep.postponed.of(accounts.seller())));
            }
        }
        return isInGroup(own, terms) && due.compareTo(minimum) > 0
                ? due.min(Sweeps.MAX_PAYOUT).longValueExact()
                : 0;
    }

    private static boolean isInGroup(SellerTerms own, Terms terms) {
        return own.group().equals(terms.group());
    }

    /** Why no payout of such a run may start for the seller, or null. A hold on all only makes a run wait. */
    @Nullable
    Fate barTo(String seller, Terms terms) {
        SellerTerms own = risk.termsOf(seller);
        if (!holds.on(seller).isEmpty()) {
            return Fate.HELD;
        }
        if (risk.isBlocked(seller, own)) {
            return Fate.IN_DEBT;
        }
        return !isInGroup(own, terms) && level.get().atLeast(FeatureLevel.V0_8) ? Fate.LEFT_GROUP : null;
    }

    /** What a run would start for the seller now. */
    long toStart(SellerAccounts accounts, Terms terms) {
        long due = to(accounts, terms);
        return due > 0 && barTo(accounts.seller(), terms) == null ? due : 0;
    }

    /** What a run would make of one step's accounts, from this row on. Those whom it would pay count as pending. */
    public Progress preview(Terms terms, int row) {
        List<SellerAccounts> accounts = journal.balances().inOrderOpened();
        Progress step = new Progress();
        step.accounts = accounts.size();
        step.examined = row;
        for (int left = Sweeps.MAX_STEP_ACCOUNTS; left > 0 && step.examined < step.accounts; ) {
            SellerAccounts next = accounts.get(step.examined++);
            left -= next.costOfReading();
            long amount = to(next, terms);
            if (amount > 0) {
                Fate bar = barTo(next.seller(), terms);
                step.count(
                        bar == null ? Fate.PENDING : level.get().atLeast(FeatureLevel.V0_8) ? bar : Fate.HELD, amount);
            }
        }
        return step;
    }

    /** Gives one step's {@link Unpaid} sellers among the rows that a canceled run didn't reach, and then the next row. */
    public Reply unreached(Terms terms, int from, int end, int limit) {
        List<SellerAccounts> accounts = journal.balances().inOrderOpened();
        List<Unpaid> found = new ArrayList<>();
        int last = Math.min(end, accounts.size());
        int row = from;
        for (int left = Sweeps.MAX_STEP_ACCOUNTS; left > 0 && row < last && found.size() < limit; row++) {
            SellerAccounts next = accounts.get(row);
            left -= next.costOfReading();
            long amount = to(next, terms);
            if (amount > 0) {
                found.add(new Unpaid(next.seller(), Fate.CANCELED, amount));
            }
        }
        int nextRow = row < last ? row : end;
        return Reply.of(out -> out.list(found, Unpaid::write).number(nextRow));
    }
}
