package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.Orders;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.SellerTerms;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Funding;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Requester;

/** A seller with a reserve of a fifth has sold something earlier. Then come the events of one leg, and a sale of another order. */
class ReserveOrdersTest {
    private static final Split LEG = new Split(1103, 60, 40);
    private static final List<String> RULES =
            List.of("sale<release", "sale<refund", "refund<failed", "sale<second", "second<returned", "chargeback<won");

    /** @param isPaidOut the seller has taken what the earlier sale made payable, so debits make a debt */
    private record Shop(boolean isDeferred, boolean isFunded, long earlier, boolean isPaidOut) {
        /** The payable, pending and reserve balances. */
        List<Long> after(List<String> events) {
            var desk = new Desk();
            desk.ledger().upgrade(events.contains("upgrade") ? FeatureLevel.V0_7 : FeatureLevel.LATEST);
            var terms = new SellerTerms(2000, 86_400_000, new TreeMap<>(), "", false);
            desk.apply(new FinanceCommand.SetSettings("s", terms, 0, Requester.UNKNOWN));
            post(desk, new Entry(EntryKind.SALE, "s", "USD", Split.whole(earlier), "earlier", "", "op"));
            if (isPaidOut) {
                desk.apply(new LedgerCommand.PayOut("s", "p", "USD", earlier * 4 / 5));
            }
            for (String event : events) {
                switch (event) {
                    case "upgrade" -> desk.ledger().upgrade(FeatureLevel.LATEST);
                    case "release" -> desk.apply(new LedgerCommand.Release("c", "s", desk.nowMs));
                    case "other" -> post(desk, new Entry(EntryKind.SALE, "s", "USD", LEG, "other", "", "op"));
                    case "debt" ->
                        post(
                                desk,
                                new Entry(EntryKind.CHARGEBACK, "s", "USD", Split.whole(earlier), "earlier", "", "op"));
                    case "regained" -> Stream.of("reversal", "smallWin").forEach(part -> postOwn(desk, part));
                    default -> postOwn(desk, event);
                }
            }
            return Stream.of(Account.PAYABLE, Account.PENDING, Account.RESERVE)
                    .map(desk.ledger().journal().sellerTotals("s", "USD")::balance)
                    .map(Number::longValue)
                    .toList();
        }

        private void postOwn(Desk desk, String event) {
            post(desk, entryOf(event).placedAt(isDeferred ? desk.nowMs : 0));
        }

        private Entry entryOf(String event) {
            return switch (event) {
                case "sale" -> entry(EntryKind.SALE, LEG, "").shared(gift(300), 0);
                case "refund" -> refund(EntryKind.REFUND_RESERVED, 331, "r");
                case "failed" -> refund(EntryKind.REFUND_FAILED, 331, "r");
                case "second" -> refund(EntryKind.REFUND_RESERVED, 150, "q");
                case "returned" -> refund(EntryKind.REFUND_RETURNED, 150, "q");
                case "chargeback" -> entry(EntryKind.CHARGEBACK, Split.whole(622), "");
                case "won" -> entry(EntryKind.CHARGEBACK_REVERSED, Split.whole(622), "");
                case "small" -> entry(EntryKind.CHARGEBACK, Split.whole(200), "");
                case "allocation" -> entry(EntryKind.CHARGEBACK_REALLOCATED, Split.whole(90), "");
                case "reversal" -> entry(EntryKind.REALLOCATION_REVERSED, Split.whole(90), "");
                case "smallWin" -> entry(EntryKind.CHARGEBACK_REVERSED, Split.whole(200), "");
                default -> throw new IllegalArgumentException(event);
            };
        }

        private Entry refund(EntryKind kind, long amount, String id) {
            return entry(kind, LEG.share(amount), id).shared(gift(amount / 4), isFunded ? 10 : 0);
        }

        private Funding gift(long amount) {
            return isFunded ? Funding.of("gift", amount) : Funding.NONE;
        }

        private Entry entry(EntryKind kind, Split split, String refund) {
            Deferral deferral = isDeferred && kind == EntryKind.SALE ? Deferral.UNTIL_RELEASE : null;
            return new Entry(kind, "s", "USD", split, "c", refund, "op", deferral);
        }

        private static void post(Desk desk, Entry entry) {
            desk.apply(new LedgerCommand.Post(0, desk.ledger().postedUpTo(0), List.of(entry)));
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false, 500", "false, true, 2000", "true, false, 10", "true, true, 500", "true, false, 9000"})
    void whatIsUndoneLeavesTheBalancesAsIfItHadNeverHappened(boolean isDeferred, boolean isFunded, long earlier) {
        var shop = new Shop(isDeferred, isFunded, earlier, false);
        for (String story : List.of(
                "refund failed second chargeback",
                "refund second chargeback won",
                "refund failed chargeback won",
                "refund failed second other")) {
            for (List<String> events : Orders.of("sale release " + story, RULES)) {
                assertThat(shop.after(events)).as("%s", events).isEqualTo(shop.after(withoutUndone(events)));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, true"})
    void aDebtThatIsUndoneCostsTheReserveNothing(boolean isDeferred, boolean isFunded) {
        var shop = new Shop(isDeferred, isFunded, 500, true);
        for (List<String> events : Orders.of("sale release refund failed chargeback won other", RULES)) {
            assertThat(shop.after(events)).as("%s", events).isEqualTo(shop.after(withoutUndone(events)));
        }
    }

    @ParameterizedTest
    @CsvSource({"10, false", "500, true", "9000, false", "9000, true"})
    void aChargebackAheadOfItsSaleTakesThePendingFundsFirst(long earlier, boolean isPaidOut) {
        var shop = new Shop(true, false, earlier, isPaidOut);
        for (List<String> rest : Orders.of("release refund failed second won", RULES)) {
            List<String> early = Stream.concat(Stream.of("chargeback", "sale"), rest.stream())
                    .toList();
            List<String> late = new ArrayList<>(early);
            Collections.swap(late, 0, 1);
            assertThat(shop.after(early)).as("%s", early).isEqualTo(shop.after(late));
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 500", "false, 9000", "true, 500", "true, 9000"})
    void debitsFromBeforeTheUpgradeAreUndoneAlike(boolean isDeferred, long earlier) {
        var shop = new Shop(isDeferred, false, earlier, false);
        List<String> rules = Stream.concat(
                        RULES.stream(), Stream.of("upgrade<failed", "upgrade<won", "sale<chargeback"))
                .toList();
        for (List<String> events : Orders.of("sale release refund failed chargeback won upgrade", rules)) {
            assertThat(shop.after(events)).as("%s", events).isEqualTo(shop.after(withoutUndone(events)));
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 10", "false, 9000", "true, 10", "true, 500", "true, 9000"})
    void aDisputeThatIsAllocatedAndThenWonLeavesNothingBesideAnother(boolean isDeferred, long earlier) {
        var shop = new Shop(isDeferred, false, earlier, false);
        List<String> rules = List.of("sale<release", "sale<small", "small<allocation", "allocation<regained");
        for (List<String> events : Orders.of("sale release chargeback small allocation regained", rules)) {
            List<String> without = new ArrayList<>(events);
            without.removeAll(List.of("small", "allocation", "regained"));
            assertThat(shop.after(events)).as("%s", events).isEqualTo(shop.after(without));
        }
    }

    @Test
    void aDisputeThatPendingFundsCoveredRegainsNoShareOfAnothersDebt() {
        var shop = new Shop(true, false, 1200, true);

        assertThat(shop.after(List.of("sale", "chargeback", "debt", "other", "release", "won")))
                .isEqualTo(shop.after(List.of("sale", "debt", "other", "release")));
    }

    @Test
    void aLegWithManyDebitsGivesAllOfThemBack() {
        var shop = new Shop(true, false, 20_000, false);
        List<String> events = new ArrayList<>(List.of("sale"));
        events.addAll(Collections.nCopies(20, "second"));
        events.add("release");
        events.addAll(Collections.nCopies(30, "second"));
        events.addAll(Collections.nCopies(50, "returned"));
        assertThat(shop.after(events)).isEqualTo(shop.after(List.of("sale", "release")));
    }

    private static List<String> withoutUndone(List<String> events) {
        List<String> standing = new ArrayList<>(events);
        for (List<String> pair : List.of(List.of("refund", "failed"), List.of("chargeback", "won"))) {
            if (events.containsAll(pair)) {
                standing.removeAll(pair);
            }
        }
        return standing;
    }
}
