package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Verdict;

class LedgerTest {
    private static final Split SPLIT = new Split(1000, 100, 80);

    private final Desk desk = new Desk();

    private static Entry entry(EntryKind kind, Split split) {
        return new Entry(kind, "s", "USD", split, "c", "", "op");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SALE             | PAYABLE 100, CLEARING 1000       | PAYABLE 920, FEES 100, TAX 80
            CAPTURE_HELD     | CLEARING 1000                    | REFUNDS_DUE 1000
            CAPTURE_REVERSED | REFUNDS_DUE 1000                 | CLEARING 1000
            REFUND_RESERVED  | PAYABLE 920, FEES 100, TAX 80    | PAYABLE 100, REFUNDS_DUE 1000
            REFUND_PAID      | REFUNDS_DUE 1000                 | CLEARING 1000
            REFUND_FAILED    | PAYABLE 100, REFUNDS_DUE 1000    | PAYABLE 920, FEES 100, TAX 80
            PAYOUT_RESERVED  | PAYABLE 1000                     | IN_TRANSIT 1000
            PAYOUT_PAID      | IN_TRANSIT 1000                  | CLEARING 1000
            PAYOUT_FAILED    | IN_TRANSIT 1000                  | PAYABLE 1000
            """)
    void anEntryHasThePostingsThatTheApiLists(EntryKind kind, String debits, String credits) {
        List<Entry.Posting> postings = entry(kind, SPLIT).postings();
        assertThat(side(postings, Entry.Posting::debit)).isEqualTo(debits);
        assertThat(side(postings, Entry.Posting::credit)).isEqualTo(credits);
    }

    private static String side(List<Entry.Posting> postings, Function<Entry.Posting, Long> amount) {
        return postings.stream()
                .filter(posting -> amount.apply(posting) != 0)
                .map(posting -> posting.account() + " " + amount.apply(posting))
                .collect(Collectors.joining(", "));
    }

    @Test
    void totalsStayExactPastTwoToTheSixtyThird() {
        Totals totals = Totals.ofAllAccounts();
        Entry largest = entry(EntryKind.CAPTURE_HELD, Split.whole(Split.MAX_AMOUNT));
        int entries = 20_000_000;
        for (int left = entries; left > 0; left--) {
            totals.post(largest);
        }
        Totals doubled =
                Totals.ofAllAccounts().load(new Decoder(totals.toBytes())).add(totals);

        BigInteger expected = BigInteger.valueOf(Split.MAX_AMOUNT).multiply(BigInteger.valueOf(2L * entries));
        assertThat(expected.bitLength()).isGreaterThan(Long.SIZE);
        assertThat(doubled.credits(Account.REFUNDS_DUE)).isEqualTo(expected);
        assertThat(doubled.balance(Account.CLEARING)).isEqualTo(expected.negate());
    }

    private long post(int source, long after, int entries) {
        List<Entry> batch = Collections.nCopies(entries, entry(EntryKind.SALE, Split.whole(1)));
        long upTo = Desk.open(desk.apply(new LedgerCommand.Post(source, after, batch)))
                .number();
        desk.restart();
        return upTo;
    }

    private long balance(Account account) {
        return desk.ledger().journal().sellerTotals("s", "USD").balance(account).longValueExact();
    }

    @Test
    void eachSourcesEntriesArePostedOnce() {
        assertThat(List.of(post(0, 0, 3), post(0, 0, 2), post(0, 1, 4), post(1, 0, 2)))
                .containsExactly(3L, 3L, 5L, 2L);
        assertThat(balance(Account.PAYABLE)).isEqualTo(7);
    }

    @Test
    void aLedgerThatLostEntriesTakesTheNextOnes() {
        assertThat(post(0, 10, 2)).isEqualTo(12);
        assertThat(balance(Account.PAYABLE)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "821,,INSUFFICIENT_FUNDS,820,0",
        "820,,PENDING,0,820",
        "800,KEY_DEAD,PENDING,20,800",
        "800,SUCCEEDED,PAID,20,0",
        "800,DECLINED,DECLINED,820,0"
    })
    void aPayoutEndsAs(long amount, Outcome.Result result, Payout.Phase phase, long payable, long inTransit) {
        desk.sell("s", "USD", "c", SPLIT);
        desk.sell("s", "EUR", "d", SPLIT);
        LedgerCommand payOut = new LedgerCommand.PayOut("s", "p", "USD", amount);
        for (int repeat = 0; repeat < 2; repeat++) {
            desk.apply(payOut);
            if (result != null) {
                desk.apply(new LedgerCommand.Settle(
                        new Outcome(desk.calls.getFirst().ref(), result, "op")));
            }
            desk.restart();
        }

        assertThat(((Payout) desk.apply(payOut)).phase()).isEqualTo(phase);
        assertThat(List.of(balance(Account.PAYABLE), balance(Account.IN_TRANSIT)))
                .containsExactly(payable, inTransit);
        assertThat(desk.apply(new LedgerCommand.PayOut("s", "p", "EUR", amount)))
                .isEqualTo(Verdict.ID_REUSED);
    }
}
