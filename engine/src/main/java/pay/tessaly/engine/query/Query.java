package pay.tessaly.engine.query;

import java.util.List;
import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.HiddenUndoing;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.Span;

/** What can be read of a shard's sagas. It changes nothing, unlike an {@link Instruction}. Each answer starts with a verdict. */
public sealed interface Query extends Encodable {
    /** What a read of a saga waits for. */
    enum Until implements Predicate<Saga> {
        NOW,
        AUTHORIZED,
        FINAL,
        /** Authorized, or waiting for its shopper to pass a challenge or give another card. Release 0.2 lacks it. */
        ACTION,
        /** Like {@link #NOW}, but a checkout that a restore has left in doubt is refused. Since V0_4. */
        KNOWN,
        /** A checkout no longer {@linkplain Checkout#hidesUndoing hides its undoing}. Since V0_6. */
        TRACED,
        /** Authorized, or waiting for another card. Since V0_8. */
        DECIDED;

        static final List<Until> ALL = List.of(values());

        @Override
        public boolean test(Saga saga) {
            return switch (this) {
                case NOW, KNOWN -> true;
                case AUTHORIZED ->
                    !(saga instanceof Checkout checkout)
                            || HiddenUndoing.shownPhase(checkout) != Checkout.Phase.AUTHORIZING;
                case ACTION ->
                    AUTHORIZED.test(saga)
                            || (saga instanceof Checkout checkout
                                    && (checkout.awaitsShopper() || checkout.awaitsMethod()));
                case DECIDED -> AUTHORIZED.test(saga) || (saga instanceof Checkout checkout && checkout.awaitsMethod());
                case TRACED -> !(saga instanceof Checkout checkout && checkout.hidesUndoing());
                case FINAL -> saga.isFinal();
            };
        }
    }

    record Find(String key, Until until, long holdMs) implements Query {}

    /** Gives a checkout once this seller's leg has ended, or the time is up. */
    record AwaitLeg(String checkout, String seller, long holdMs) implements Query, Predicate<Saga> {
        @Override
        public boolean test(Saga saga) {

            return !(saga instanceof Checkout found)
                    || found.order().legOf(seller) < 0
                    || (found.hasEnded(found.order().legOf(seller)) && !found.hidesUndoing());
        }
    }

    /** Gives a checkout's {@linkplain pay.tessaly.money.checkout.OwedSale sales in the outbox}, and then the checkout. Since V0_7. */
    record OwedSales(String checkout) implements Query {}

    record SellerTotals(String seller, String currency) implements Query {}

    record ShardTotals() implements Query {}

    record OfLedger(LedgerQuery query) implements Query {}

    record OfFinance(FinanceQuery query) implements Query {}

    record JournalFrom(long position, int limit) implements Query {}

    /** Like {@link JournalFrom}, for the entries of a period. Position 0 stands for the period's start. */
    record JournalBetween(Span timesMs, long position, int limit) implements Query {}

    record Inspect(InspectionQuery query) implements Query {}

    /**
     * Gives the key of a saga that is open at this gateway, or an empty text, and then the next page to ask for. Since V0_5.
     *
     * @param page see {@link pay.tessaly.money.saga.ParkedSagas#forEachOn}
     */
    record OpenAt(int place, long page) implements Query {}

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Find(String key, Until until, long holdMs) ->
                out.number(0).text(key).choice(until).number(holdMs);
            case AwaitLeg(String checkout, String seller, long holdMs) ->
                out.number(80).text(checkout).text(seller).number(holdMs);
            case SellerTotals(String seller, String currency) ->
                out.number(1).text(seller).text(currency);
            case OfFinance(FinanceQuery query) -> query.write(out.number(21));
            case OfLedger(LedgerQuery query) -> query.write(out.number(20));
            case Inspect(InspectionQuery query) -> query.write(out.number(50));
            case JournalBetween(Span timesMs, long position, int limit) -> {
                timesMs.write(out.number(30));
                out.number(position).number(limit);
            }
            case OpenAt(int place, long page) -> out.number(81).number(place).number(page);
            case OwedSales(String checkout) -> out.number(85).text(checkout);
            case ShardTotals() -> out.number(2);
            case JournalFrom(long position, int limit) ->
                out.number(3).number(position).number(limit);
        }
    }

    /** Reads what follows this number. */
    static Query read(int tag, Decoder in) {
        return switch (tag) {
            case 0 -> new Find(in.text(), in.choice(Until.ALL), in.number());
            case 80 -> new AwaitLeg(in.text(), in.text(), in.number());
            case 1 -> new SellerTotals(in.text(), in.text());
            case 21 -> new OfFinance(FinanceQuery.read(in));
            case 20 -> new OfLedger(LedgerQuery.read(in));
            case 2 -> new ShardTotals();
            case 3 -> new JournalFrom(in.number(), in.count());
            case 30 -> new JournalBetween(Span.read(in), in.number(), in.count());
            case 81 -> new OpenAt(in.count(), in.number());
            case 85 -> new OwedSales(in.text());
            case 50 -> new Inspect(InspectionQuery.read(in));
            default -> throw MalformedException.unknown("query", tag);
        };
    }
}
