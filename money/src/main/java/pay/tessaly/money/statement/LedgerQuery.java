package pay.tessaly.money.statement;

import static java.util.Objects.requireNonNull;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.finance.Dues;
import pay.tessaly.money.finance.Terms;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.QuarterHours;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.ledger.Destination;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerMark;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.pending.Positions;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/** A question for one ledger shard. Each reads a bounded number of records. */
public sealed interface LedgerQuery extends Encodable {
    /** Gives each currency with its totals. */
    record SellerBalances(String seller) implements LedgerQuery {}

    /** Gives a {@link Statement}. */
    record StatementPage(
            String seller, String currency, Span timesMs, Span whole, Span left, int limit, boolean newestFirst)
            implements LedgerQuery {}

    /** Gives a {@link SaleSearch}. */
    record Sale(String checkout, String seller, String currency, long nearMs, Span searched) implements LedgerQuery {}

    /** Gives a page of a checkout's other entries. A page is a list and then the start of the next. */
    record BesideSales(String checkout, long from, int limit) implements LedgerQuery {}

    /** Gives a page of payouts, each behind its key. */
    record Payouts(String seller, long from, int limit) implements LedgerQuery {}

    /** Gives a page of the payouts that have this id at the gateway, or a return with it, as {@link Payouts} does. Since V0_5. */
    record PayoutsWith(String operation, int limit) implements LedgerQuery {}

    record TotalsAtEndOf(long day) implements LedgerQuery {}

    /** Gives what {@link QuarterHours#between} does. Since V0_5. */
    record Period(long fromMs, long toMs, long position) implements LedgerQuery {}

    /** Gives what {@link QuarterHours#sortBetween} does. Since V0_6. */
    record SortPeriod(long fromMs, long toMs, long position, int gateways) implements LedgerQuery {}

    /** Gives {@link Journal#closedBeforeMs}. */
    record ClosedBefore() implements LedgerQuery {}

    /** Gives a {@link LedgerMark}. Since V0_7. */
    record Mark() implements LedgerQuery {}

    /** Gives the {@link Funds} of a deferred leg. The time is that of its checkout, or 0 below V0_7. */
    record FundsOf(String checkout, String seller, long placedAtMs) implements LedgerQuery {}

    /** Gives what the seller's reserve would take of a release. Since V0_8. */
    record ReserveShare(String seller, String currency, long proceeds) implements LedgerQuery {}

    /** Gives a page of the {@link Funds} that are pending. */
    record PendingLegs(String seller, Positions from, int limit) implements LedgerQuery {}

    /**
     * Gives an {@link AccountPage}.
     *
     * @param currency empty for all
     */
    record Accounts(String currency, boolean onlyInDebt, int row, int limit) implements LedgerQuery {}

    /** Gives what {@link Dues#preview} does. */
    record RunPreview(int row, Terms terms) implements LedgerQuery {}

    /** Gives what {@link Dues#unreached} does. Since V0_8. */
    record Unreached(int row, int end, int limit, Terms terms) implements LedgerQuery {}

    /** Gives what {@link RunPayouts#search} does. Since V0_5. */
    record PayoutsOfRun(String run, String currency, int row, int limit) implements LedgerQuery {}

    /** Gives the {@link RunFigures} of each. Since V0_7. */
    record OfRuns(List<RunFigures.Asked> runs) implements LedgerQuery {}

    /** Gives a {@link Destination}. Since V0_7. */
    record DestinationOf(String seller) implements LedgerQuery {}

    default Reply answer(Ledger ledger) {
        Journal journal = ledger.journal();
        return switch (this) {
            case SellerBalances(String seller) ->
                Reply.of(out -> out.list(
                        journal.balances().of(seller),
                        (each, to) -> each.totals().write(to.text(each.currency()))));
            case StatementPage query -> {
                Statement page = Statement.of(journal.history(query.seller, query.currency), query);
                yield page == null ? Verdict.BAD_CURSOR : Reply.of(page);
            }
            case Sale query ->
                Reply.of(SaleSearch.step(journal.history(query.seller, query.currency), query, ledger.pending()));
            case BesideSales(String checkout, long from, int limit) -> {
                Trail trail = journal.besideSales(checkout);
                yield trail.page(from, limit, link -> PlacedEntry.at(trail.history(), link.number()));
            }
            case Payouts(String seller, long from, int limit) ->
                ledger.payoutsOf(seller).page(from, limit, link -> payout(ledger, Saga.key(seller, link.text())));
            case PayoutsWith(String operation, int limit) -> {
                Reply page = ledger.payoutsWith(operation).page(Trail.NONE, limit, link -> payout(ledger, link.text()));
                boolean lacksOld = !ledger.oldPayouts().areIndexed();
                yield out -> {
                    page.writeReply(out);
                    out.flag(lacksOld);
                };
            }
            case TotalsAtEndOf(long day) -> Reply.of(out -> Journal.writeTotals(journal.shardTotalsAtEndOf(day), out));
            case Period(long fromMs, long toMs, long position) ->
                Reply.of(journal.quarterHours().between(fromMs, toMs, position));
            case SortPeriod(long fromMs, long toMs, long position, int gateways) ->
                Reply.of(journal.quarterHours().sortBetween(fromMs, toMs, position, gateways));
            case OfRuns(List<RunFigures.Asked> runs) ->
                Reply.of(out -> out.list(RunFigures.of(ledger, runs), RunFigures::write));
            case DestinationOf(String seller) -> {
                Destination found = ledger.destinations().find(seller);
                yield found == null ? Verdict.NOT_FOUND : Reply.of(found);
            }
            case Mark() -> Reply.of(ledger.mark());
            case ClosedBefore() -> Reply.of(out -> out.number(journal.closedBeforeMs()));
            case FundsOf(String checkout, String seller, long placedAtMs) ->
                ledger.pending().show(new LegId(checkout, seller), placedAtMs);
            case ReserveShare(String seller, String currency, long proceeds) ->
                Reply.of(out ->
                        out.number(ledger.finance().risk().reserves().shareOfRelease(seller, currency, proceeds)));
            case PendingLegs(String seller, Positions from, int limit) ->
                ledger.pending().pageOf(seller, from, limit);
            case PayoutsOfRun query -> Reply.of(RunPayouts.search(ledger, query));
            case Accounts query ->
                Reply.of(AccountPage.search(journal.balances().inOrderOpened(), query));
            case RunPreview(int row, Terms terms) ->
                Reply.of(ledger.finance().sweeps().dues().preview(terms, row));
            case Unreached(int row, int end, int limit, Terms terms) ->
                ledger.finance().sweeps().dues().unreached(terms, row, end, limit);
        };
    }

    /** The payout behind its key. */
    static Encodable payout(Ledger ledger, String key) {
        Saga payout = requireNonNull(ledger.find(key));
        return out -> payout.write(out.text(key));
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case SellerBalances(String seller) -> out.number(0).text(seller);
            case StatementPage query -> {
                query.timesMs.write(out.number(1).text(query.seller).text(query.currency));
                query.whole.write(out);
                query.left.write(out);
                out.number(query.limit).flag(query.newestFirst);
            }
            case Sale(String checkout, String seller, String currency, long nearMs, Span searched) ->
                searched.write(
                        out.number(2).text(checkout).text(seller).text(currency).number(nearMs));
            case BesideSales(String checkout, long from, int limit) ->
                out.number(3).text(checkout).number(from).number(limit);
            case Payouts(String seller, long from, int limit) ->
                out.number(4).text(seller).number(from).number(limit);
            case PayoutsWith(String operation, int limit) ->
                out.number(40).text(operation).number(limit);
            case TotalsAtEndOf(long day) -> out.number(5).number(day);
            case Period(long fromMs, long toMs, long position) ->
                out.number(60).number(fromMs).number(toMs).number(position);
            case PayoutsOfRun(String run, String currency, int row, int limit) ->
                out.number(61).text(run).text(currency).number(row).number(limit);
            case SortPeriod(long fromMs, long toMs, long position, int gateways) ->
                out.number(65).number(fromMs).number(toMs).number(position).number(gateways);
            case ClosedBefore() -> out.number(10);
            case DestinationOf(String seller) -> out.number(70).text(seller);
            case Mark() -> out.number(11);
            case ReserveShare(String seller, String currency, long proceeds) ->
                out.number(36).text(seller).text(currency).number(proceeds);
            case OfRuns(List<RunFigures.Asked> runs) ->
                out.number(12).list(runs, (each, to) -> to.text(each.run()).text(each.currency()));
            case FundsOf(String checkout, String seller, long placedAtMs)
            when placedAtMs != 0 -> out.number(34).text(checkout).text(seller).number(placedAtMs);
            case FundsOf(String checkout, String seller, long _) ->
                out.number(30).text(checkout).text(seller);
            case PendingLegs(String seller, Positions from, int limit) -> {
                from.write(out.number(31).text(seller));
                out.number(limit);
            }
            case Accounts(String currency, boolean onlyInDebt, int row, int limit) ->
                out.number(32).text(currency).flag(onlyInDebt).number(row).number(limit);
            case RunPreview(int row, Terms terms) -> terms.write(out.number(33).number(row));
            case Unreached(int row, int end, int limit, Terms terms) ->
                terms.write(out.number(35).number(row).number(end).number(limit));
        }
    }

    static LedgerQuery read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 35 -> new Unreached(in.count(), in.count(), in.count(), Terms.read(in));
            case 36 -> new ReserveShare(in.text(), in.text(), in.number());
            case 70 -> new DestinationOf(in.text());
            case 0 -> new SellerBalances(in.text());
            case 1 ->
                new StatementPage(
                        in.text(), in.text(), Span.read(in), Span.read(in), Span.read(in), in.count(), in.flag());
            case 2 -> new Sale(in.text(), in.text(), in.text(), in.number(), Span.read(in));
            case 3 -> new BesideSales(in.text(), in.number(), in.count());
            case 4 -> new Payouts(in.text(), in.number(), in.count());
            case 40 -> new PayoutsWith(in.text(), in.count());
            case 5 -> new TotalsAtEndOf(in.number());
            case 10 -> new ClosedBefore();
            case 11 -> new Mark();
            case 12 -> new OfRuns(in.list(from -> new RunFigures.Asked(from.text(), from.text())));
            case 30 -> new FundsOf(in.text(), in.text(), 0);
            case 34 -> new FundsOf(in.text(), in.text(), in.number());
            case 31 -> new PendingLegs(in.text(), Positions.read(in), in.count());
            case 32 -> new Accounts(in.text(), in.flag(), in.count(), in.count());
            case 33 -> new RunPreview(in.count(), Terms.read(in));
            case 61 -> new PayoutsOfRun(in.text(), in.text(), in.count(), in.count());
            case 65 -> new SortPeriod(in.number(), in.number(), in.number(), in.count());
            case 60 -> new Period(in.number(), in.number(), in.number());
            default -> throw MalformedException.unknown("ledger query", tag);
        };
    }
}
