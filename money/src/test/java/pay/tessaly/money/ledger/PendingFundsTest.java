package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.EntryScan;
import pay.tessaly.money.journal.JournalCheck;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.pending.FundsCheck;

@ParameterizedClass
@EnumSource(names = {"V0_3", "V0_5", "V0_7"})
class PendingFundsTest {
    private static final Split LEG = new Split(1000, 100, 70);
    private static final long WEEK_MS = 7 * 86_400_000L;

    /** Later sellers are in the history. */
    private final Desk desk = new Desk(Balances.ROWS_PER_PAGE);

    private long placedAtMs;
    private long posted;

    PendingFundsTest(FeatureLevel level) {
        desk.ledger().upgrade(level);
        placedAtMs = level.atLeast(FeatureLevel.V0_7) ? desk.nowMs : 0;
    }

    /** The leg earns its seller 830, and half of it 415. The ledger restarts after each step. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sale                                    |    0 | 830
            sale payout                             |    0 | 830
            sale release                            |  830 |   0
            sale release release                    |  830 |   0
            sale due                                |  830 |   0
            sale release due                        |  830 |   0
            due sale                                |  830 |   0
            release sale                            |    0 | 830
            sale refund                             |    0 | 415
            sale refund refund release              |    0 |   0
            sale refund declined                    |    0 | 830
            sale refund returned                    |    0 | 830
            sale refund release declined            |  830 |   0
            sale release payout refund              | -415 |   0
            sale chargeback                         | -170 |   0
            sale chargeback won                     |    0 | 830
            sale chargeback release won             |  830 |   0
            chargeback sale                         | -170 |   0
            chargeback sale won                     |    0 | 830
            sale failure                            |    0 |   0
            sale break                              | -1000 | 830
            """)
    void aLegsOwnEntriesMoveItsPendingFunds(String steps, long payable, long pending) {
        long payableAtMs = desk.nowMs + WEEK_MS;
        for (String step : steps.split(" ", -1)) {
            switch (step) {
                case "sale" -> sell("c", "s", new Deferral(payableAtMs));
                case "payout" -> desk.apply(new LedgerCommand.PayOut("s", "p", "USD", 830));
                case "release" -> desk.apply(new LedgerCommand.Release("c", "s", placedAtMs));
                case "due" -> releaseAt(payableAtMs);
                case "refund" -> post(EntryKind.REFUND_RESERVED, LEG.share(500));
                case "declined" -> post(EntryKind.REFUND_FAILED, LEG.share(500));
                case "returned" -> post(EntryKind.REFUND_RETURNED, LEG.share(500));
                case "chargeback" -> post(EntryKind.CHARGEBACK, Split.whole(1000));
                case "won" -> post(EntryKind.CHARGEBACK_REVERSED, Split.whole(1000));
                case "failure" -> post(EntryKind.CAPTURE_FAILED, LEG);
                case "break" -> post(EntryKind.BREAK_CHARGED, Split.whole(1000));
                default -> throw new IllegalArgumentException(step);
            }
            desk.restart();
        }
        assertThat(Stream.of(Account.PAYABLE, Account.PENDING)
                        .map(account -> desk.ledger()
                                .journal()
                                .sellerTotals("s", "USD")
                                .balance(account)
                                .longValueExact()))
                .containsExactly(payable, pending);
        assertThat(faultsInFunds(Long.MAX_VALUE)).isEmpty();
    }

    @Test
    void aPendingAccountThatDiffersFromItsLegsIsFoundInAnyNumberOfPasses() {
        for (int leg = 0; leg < 20; leg++) {
            sell("c" + leg, "s", new Deferral(desk.nowMs + WEEK_MS));
        }
        assertThat(faultsInFunds(0)).isEmpty();
        for (String checkout : List.of("c7", "c12")) {
            desk.ledger()
                    .journal()
                    .post(new Entry(EntryKind.FUNDS_DRAWN, "s", "USD", Split.whole(30), checkout, "", ""), desk.nowMs);
        }
        desk.apply(new LedgerCommand.Release("c12", "s", placedAtMs));

        assertThat(List.of(0L, Long.MAX_VALUE))
                .allSatisfy(
                        maxBytes -> assertThat(faultsInFunds(maxBytes))
                                .containsExactlyInAnyOrder(
                                        "the pending USD funds of seller s in checkout c7 changed in the pending account, but not in their record",
                                        "the pending USD funds of seller s in checkout c12 are 0, but the pending account has -30 for them"));
    }

    private List<String> faultsInFunds(long maxBytes) {
        FundsCheck check = new FundsCheck(new EntryScan(), maxBytes);
        do {
            desk.records.keySet().forEach(position -> check.add(desk.read(position)));
        } while (check.startNextPass());
        return check.faults();
    }

    @Test
    void manyLegsStayOutOfTheImageAndAreEachReleasedAtTheirTime() {
        int legs = 20 * 1024;
        long startMs = desk.nowMs;
        long[] timesMs = new Random(1)
                .longs(legs, startMs + 3_600_000, startMs + WEEK_MS)
                .toArray();
        for (int leg = 0; leg < legs; leg++) {
            desk.nowMs += 100;
            placedAtMs = placedAtMs == 0 ? 0 : desk.nowMs;
            sell("c" + leg, "s" + leg % 600, new Deferral(timesMs[leg]));
        }
        // The open block of the hash chain is up to 16 KiB of it, and the accounts in memory 10 KiB.
        assertThat(desk.image().length).isLessThan(32 << 10);
        for (int day = 1; day <= 7; day++) {
            desk.restart();
            releaseAt(startMs + day * WEEK_MS / 7);
            long left =
                    Arrays.stream(timesMs).filter(timeMs -> timeMs > desk.nowMs).count();
            assertThat(desk.ledger().pending().count()).isEqualTo(left);
            assertThat(desk.ledger().journal().shardTotals().get("USD").balance(Account.PENDING))
                    .isEqualTo(830 * left);
        }
        assertThat(desk.run(new JournalCheck(desk.image(), Set.of(), 1 << 20)).faults())
                .isEmpty();
    }

    @Test
    void aShardTakesNoDeferredSaleBeforeItsUpgrade() {
        Entry plain = new Entry(EntryKind.SALE, "s", "USD", LEG, "c", "", "op");
        Entry deferred = new Entry(EntryKind.SALE, "t", "USD", LEG, "c", "", "op", Deferral.UNTIL_RELEASE);
        assertThat(new LedgerCommand.Post(0, 0, List.of(plain)).since()).isEqualTo(FeatureLevel.V0_2);
        assertThat(new LedgerCommand.Post(0, 0, List.of(plain, deferred)).since())
                .isEqualTo(FeatureLevel.V0_3);
    }

    private void releaseAt(long timeMs) {
        desk.nowMs = timeMs;
        while (desk.ledger().pending().nextDueMs() <= timeMs) {
            desk.apply(new LedgerCommand.ReleaseDue(500));
        }
    }

    private void sell(String checkout, String seller, Deferral deferral) {
        post(new Entry(EntryKind.SALE, seller, "USD", LEG, checkout, "", "op", deferral));
    }

    private void post(EntryKind kind, Split split) {
        post(new Entry(kind, "s", "USD", split, "c", "", "op"));
    }

    private void post(Entry entry) {
        desk.apply(new LedgerCommand.Post(0, posted++, List.of(entry.placedAt(placedAtMs))));
    }
}
