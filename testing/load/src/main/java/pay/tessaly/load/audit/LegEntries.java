package pay.tessaly.load.audit;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.JournalEntry.Posting;
import pay.tessaly.load.history.OrderHistory;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.ShownOrder;
import pay.tessaly.load.plan.MarketOrder;
import pay.tessaly.load.plan.MarketOrder.Payable;

/**
 * Checks the entries of one leg of a marketplace order.
 *
 * @param entries in the order posted
 */
record LegEntries(
        OrderHistory seen,
        int number,
        ShownOrder.Leg shown,
        List<GatewayOperation> operations,
        List<JournalEntry> entries,
        long skewUs) {
    void check() {
        ShownOrder.Terms terms = shown.capture();
        if (terms == null || !shown.isCaptured()) {
            require(entries.isEmpty(), Promise.ENTRIES, "wasn't captured");
            return;
        }
        require(
                !entries.isEmpty()
                        && kinds("sale").size() == 1
                        && has(
                                entries.getFirst(),
                                EntryKind.SALE,
                                terms.amount(),
                                terms.fee(),
                                terms.tax(),
                                terms.amount() - terms.card()),
                Promise.ENTRIES,
                "should start with its one sale, of " + terms);
        require(
                kinds("sale").stream().allMatch(sale -> sale.postedUs() <= seen.leg(number).seenEndedUs + skewUs),
                Promise.MEANING,
                "was shown as captured before its sale was posted");
        checkClearing();
        checkRefunds(terms);
        checkPending();
    }

    private void checkClearing() {
        List<String> moved = Stream.concat(
                        OrderAudit.succeeded(operations, OperationType.CAPTURE).stream()
                                .map(capture -> capture.id() + ' ' + -capture.amount()),
                        OrderAudit.succeeded(operations, OperationType.REFUND).stream()
                                .map(refund -> refund.id() + ' ' + refund.amount()))
                .sorted()
                .toList();
        List<String> cleared = entries.stream()
                .filter(entry -> change(entry, Accounts.CLEARING) != 0)
                .map(entry -> entry.gatewayOperation() + ' ' + change(entry, Accounts.CLEARING))
                .sorted()
                .toList();
        require(cleared.equals(moved), Promise.CLEARING, "moved " + moved + " at the gateway");
    }

    private void checkRefunds(ShownOrder.Terms terms) {
        String funding = Accounts.funding(leg().source());
        for (JournalEntry reserved : kinds("refund_reserved")) {
            long amount = change(reserved, Accounts.REFUNDS_DUE);
            long fee = -change(reserved, Accounts.FEES);
            long tax = -change(reserved, Accounts.TAX);
            List<JournalEntry> own = entries.stream()
                    .filter(entry ->
                            entry.kind().startsWith("refund_") && entry.refund().equals(reserved.refund()))
                    .toList();
            require(
                    own.size() == 2
                            && has(own.getFirst(), EntryKind.REFUND_RESERVED, amount, fee, tax, 0)
                            && (has(own.getLast(), EntryKind.REFUND_PAID, amount, 0, 0, change(own.getLast(), funding))
                                    || has(own.getLast(), EntryKind.REFUND_FAILED, amount, fee, tax, 0)),
                    Promise.ENTRIES,
                    "should have a reservation and its end for the refund " + reserved.refund());
        }
        long kept = -total(Accounts.CLEARING) - total(funding);
        require(
                kept == terms.amount() - (shown.refunded() == null ? 0 : shown.refunded())
                        && -total(Accounts.CLEARING)
                                == terms.card()
                                        - OrderAudit.cardShare(terms.card(), terms.amount(), terms.amount() - kept),
                Promise.ENTRIES,
                "should give the card and its source their shares of " + shown);
        require(
                total(Accounts.REFUNDS_DUE) == 0
                        && Math.abs(total(Accounts.FEES) * terms.amount() - terms.fee() * kept) < terms.amount()
                        && Math.abs(total(Accounts.TAX) * terms.amount() - terms.tax() * kept) < terms.amount(),
                Promise.ENTRIES,
                "should keep the share of fee and tax that goes with " + kept);
    }

    /** Until its release, all that the leg has earned is pending. Afterwards none is. */
    private void checkPending() {
        MarketOrder.Leg leg = leg();
        String pending = Accounts.pending(leg.seller());
        String payable = Accounts.payable(leg.seller());
        long releaseUs = leg.payable() == Payable.AT_A_TIME ? leg.payableUs() : seen.leg(number).releasedUs;
        long held = 0;
        for (JournalEntry entry : entries) {
            held += change(entry, pending);
            boolean movesFunds = entry.kind().startsWith("funds_");
            require(
                    movesFunds
                            ? leg.payable() != Payable.AT_ONCE && change(entry, pending) == -change(entry, payable)
                            : entry.kind().equals("sale") || entry.kind().startsWith("refund_"),
                    Promise.ENTRIES,
                    "doesn't call for " + entry.id());
            require(held >= 0, Promise.ENTRIES, "took more from pending funds than it had there");
            require(
                    !entry.kind().equals("funds_released") || entry.postedUs() + skewUs >= releaseUs,
                    Promise.OVERDRAFT,
                    "became payable too early");
        }
        require(
                leg.payable() == Payable.NEVER ? total(payable) == 0 : held == 0,
                Promise.OVERDRAFT,
                "has left " + held + " pending and " + total(payable) + " payable");
        // One that is sold after its time is payable at once.
        boolean mustWait = leg.payable() != Payable.AT_ONCE
                && !entries.isEmpty()
                && entries.getFirst().postedUs() + skewUs < releaseUs
                && change(entries.getFirst(), payable) > 0;
        require(
                !mustWait
                        || (entries.size() > 1
                                && change(entries.get(1), pending) == change(entries.getFirst(), payable)),
                Promise.OVERDRAFT,
                "was payable from its sale");
    }

    private boolean has(JournalEntry entry, EntryKind kind, long amount, long fee, long tax, long funded) {
        var shares = new EntryKind.Shares(
                leg().source(), funded, entry.refund().equals(leg().seller()) ? leg().goodwill() : 0);
        Set<Posting> expected = kind.postings(leg().seller(), amount, fee, tax, shares).stream()
                .filter(posting -> posting.debit() != 0 || posting.credit() != 0)
                .collect(Collectors.toSet());
        return entry.kind().equals(kind.toString())
                && entry.postings().size() == expected.size()
                && expected.containsAll(entry.postings());
    }

    private List<JournalEntry> kinds(String kind) {
        return entries.stream().filter(entry -> entry.kind().equals(kind)).toList();
    }

    private long total(String account) {
        return entries.stream().mapToLong(entry -> change(entry, account)).sum();
    }

    private static long change(JournalEntry entry, String account) {
        return entry.postings().stream()
                .filter(posting -> posting.account().equals(account))
                .mapToLong(posting -> posting.credit() - posting.debit())
                .sum();
    }

    private MarketOrder.Leg leg() {
        return seen.order().legs().get(number);
    }

    private void require(boolean holds, Promise promise, String facts) {
        if (!holds) {
            seen.broken(promise, "for " + leg() + ' ' + facts + ", and has the entries " + entries);
        }
    }
}
