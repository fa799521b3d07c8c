package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.Reserves;
import pay.tessaly.money.finance.SellerTerms;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.JournalCheck;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Verdict;

class SellerRiskTest {
    private static final Split LEG = new Split(1100, 60, 40);
    private static final long HOLD_MS = 30 * 86_400_000L;

    /** Later sellers are in the history. */
    private final Desk desk = new Desk(Balances.ROWS_PER_PAGE);

    private final long placedAtMs = desk.nowMs;
    private long posted;
    private long version;

    SellerRiskTest() {
        desk.ledger().upgrade(FeatureLevel.LATEST);
    }

    @AfterEach
    void theJournalIsSound() {
        assertThat(desk.run(new JournalCheck(desk.image(), Set.of(), 1 << 20)).faults())
                .isEmpty();
    }

    /** A leg earns its seller 1,000, of which a fifth is held. The ledger restarts after each step. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sale                                  |  800 | 200
            sale half                             |  800 | 200
            sale half half                        | 1000 |   0
            sale half sale half                   | 1800 | 200
            sale half sale half half              | 2000 |   0
            sale refund                           |  500 |   0
            sale refund declined                  |  800 | 200
            sale refund returned                  |  800 | 200
            sale half refund half declined half   |  800 | 200
            sale refund half half                 |  500 |   0
            sale half sale nibble half            | 1700 | 200
            sale half sale refund half sale half  | 2300 | 200
            sale chargeback                       | -100 |   0
            sale chargeback won                   |  800 | 200
            sale payout chargeback                | -900 |   0
            sale payout chargeback won            |    0 | 200
            sale payout chargeback sale           |    0 | 100
            sale failure                          |    0 |   0
            deferred                              |    0 |   0
            deferred release                      |  800 | 200
            deferred release release              |  800 | 200
            deferred due                          |  800 | 200
            deferred refund release               |  400 | 100
            sale deferred refund                  |  800 | 200
            sale none                             | 1000 |   0
            sale none sale                        | 2000 |   0
            """)
    void aReserveIsHeldDrawnAndReleased(String steps, long payable, long reserve) {
        set(new SellerTerms(2000, HOLD_MS, new TreeMap<>(), "", false));
        String checkout = "";
        for (String step : steps.split(" ", -1)) {
            checkout = step.equals("sale") || step.equals("deferred") ? "c" + posted : checkout;
            switch (step) {
                case "sale" -> post(EntryKind.SALE, checkout, LEG);
                case "deferred" ->
                    post(new Entry(EntryKind.SALE, "s", "USD", LEG, checkout, "", "op", new Deferral(desk.nowMs + 1)));
                case "release" -> desk.apply(new LedgerCommand.Release(checkout, "s", placedAtMs));
                case "due" -> pass(1);
                case "half" -> pass(HOLD_MS / 2);
                case "none" -> set(SellerTerms.NONE);
                case "payout" -> desk.apply(new LedgerCommand.PayOut("s", "p", "USD", 800));
                case "refund" -> post(EntryKind.REFUND_RESERVED, checkout, LEG.share(550));
                case "nibble" -> post(EntryKind.REFUND_RESERVED, checkout, Split.whole(100));
                case "declined" -> post(EntryKind.REFUND_FAILED, checkout, LEG.share(550));
                case "returned" -> post(EntryKind.REFUND_RETURNED, checkout, LEG.share(550));
                case "chargeback" -> post(EntryKind.CHARGEBACK, checkout, Split.whole(1100));
                case "won" -> post(EntryKind.CHARGEBACK_REVERSED, checkout, Split.whole(1100));
                case "failure" -> post(EntryKind.CAPTURE_FAILED, checkout, LEG);
                default -> throw new IllegalArgumentException(step);
            }
            desk.restart();
        }
        assertThat(balances("s")).containsExactly(payable, reserve);
    }

    @Test
    void aFirstReserveLeavesTheOtherSellersAsTheyWere() {
        int sellers = 3 * Balances.ROWS_PER_PAGE;
        for (int seller = 0; seller < sellers; seller++) {
            desk.sell("o" + seller, "USD", "c", Split.whole(seller + 1));
        }
        for (String seller : List.of("o1", "o" + (sellers - 1))) {
            var terms = new SellerTerms(10_000, HOLD_MS, new TreeMap<>(), "", false);
            desk.apply(new FinanceCommand.SetSettings(seller, terms, 0, Requester.UNKNOWN));
            post(new Entry(EntryKind.SALE, seller, "USD", LEG, "d", "", "op"));
        }
        desk.restart();

        for (int seller = 0; seller < sellers; seller++) {
            assertThat(balances("o" + seller))
                    .containsExactly(seller + 1L, seller == 1 || seller == sellers - 1 ? 1000L : 0L);
        }
    }

    /** A leader takes 50 steps a second, and more once it is behind. */
    @Test
    void manyReservesAreReleasedWithinAThirtiethOfTheirTime() {
        var terms = new SellerTerms(1000, 60_000, new TreeMap<>(), "", false);
        for (int seller = 0; seller < 4000; seller++) {
            desk.apply(new FinanceCommand.SetSettings("o" + seller, terms, 0, Requester.UNKNOWN));
            post(new Entry(EntryKind.SALE, "o" + seller, "USD", LEG, "d", "", "op"));
        }
        Reserves reserves = desk.ledger().finance().risk().reserves();
        int steps = 0;
        for (; desk.nowMs < placedAtMs + 62_000; desk.nowMs += 20) {
            if (reserves.nextDueMs() <= desk.nowMs) {
                desk.apply(reserves.nextStep());
                steps++;
            }
        }
        assertThat(desk.ledger().journal().shardTotals())
                .allSatisfy((_, totals) ->
                        assertThat(totals.balance(Account.RESERVE)).isZero());
        assertThat(steps).isLessThan(100);
    }

    @Test
    void aLateCopyOfOldSettingsUndoesNothing() {
        var lax = new SellerTerms(0, 0, new TreeMap<>(), "weekly", false);
        set(lax);
        set(new SellerTerms(0, 0, new TreeMap<>(Map.of("USD", 5L)), "weekly", true));

        assertThat(desk.apply(new FinanceCommand.SetSettings("s", lax, 0, Requester.UNKNOWN)))
                .isEqualTo(Verdict.SETTINGS_CHANGED);
    }

    @Test
    void aDebtIsSettledOnceAndNoFurtherThanZero() {
        post(EntryKind.CHARGEBACK, "c", Split.whole(300));
        settle(EntryKind.DEBT_REPAID, "r", 200);
        Desk.open(settle(EntryKind.DEBT_REPAID, "r", 200));
        assertThat(settle(EntryKind.DEBT_REPAID, "r", 100)).isEqualTo(Verdict.ID_REUSED);
        assertThat(settle(EntryKind.DEBT_WRITTEN_OFF, "r", 101)).isEqualTo(Verdict.EXCEEDS_DEBT);
        Desk.open(settle(EntryKind.DEBT_WRITTEN_OFF, "r", 100));

        assertThat(balances("s")).containsExactly(0L, 0L);
    }

    private Reply settle(EntryKind kind, String id, long amount) {
        return desk.apply(
                new FinanceCommand.SettleDebt(new Entry(kind, "s", "USD", Split.whole(amount), "", id, ""), "why"));
    }

    private void set(SellerTerms terms) {
        Desk.open(desk.apply(new FinanceCommand.SetSettings("s", terms, version++, Requester.UNKNOWN)));
        pass(0);
    }

    private void pass(long ms) {
        desk.nowMs += ms;
        while (desk.ledger().pending().nextDueMs() <= desk.nowMs) {
            desk.apply(new LedgerCommand.ReleaseDue(500));
        }
        desk.apply(new FinanceCommand.ReleaseReserves(500));
    }

    private List<Long> balances(String seller) {
        return Stream.of(Account.PAYABLE, Account.RESERVE)
                .map(account -> desk.ledger()
                        .journal()
                        .sellerTotals(seller, "USD")
                        .balance(account)
                        .longValueExact())
                .toList();
    }

    private void post(EntryKind kind, String checkout, Split split) {
        post(new Entry(kind, "s", "USD", split, checkout, "", "op"));
    }

    private void post(Entry entry) {
        desk.apply(new LedgerCommand.Post(0, posted++, List.of(entry.placedAt(placedAtMs))));
    }
}
