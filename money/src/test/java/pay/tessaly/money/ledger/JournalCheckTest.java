package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.JournalCheck;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Stored;

class JournalCheckTest {
    private static final int ENTRIES = 500;

    private final Desk desk = new Desk();

    @BeforeEach
    void postOverTwoDays() {
        for (int i = 0; i < ENTRIES; i++) {
            desk.nowMs += 300_000;
            desk.sell("s" + i % 3, "USD", "checkout-" + i, new Split(1000 + i, 100, 70));
        }
    }

    private JournalCheck check(byte[] image) {
        JournalCheck check = new JournalCheck(image, Set.of(2L), Long.MAX_VALUE);
        desk.run(check);
        return check;
    }

    @Test
    void anIntactJournalPasses() {
        JournalCheck check = check(desk.ledger().toBytes());

        assertThat(desk.records.values())
                .extracting(Desk.Kept::kind)
                .contains(Stored.SEAL, Stored.MARKER, Stored.DAY_TOTALS);
        assertThat(check.faults()).isEmpty();
        assertThat(check.entries()).isEqualTo(ENTRIES);
        assertThat(check.accounts()).isEqualTo(3);
    }

    @Test
    void theHeadIsTheHashOfTheLastSealAndTheEntriesSince() throws NoSuchAlgorithmException {
        MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
        sha256.update(new byte[32]);
        desk.records.values().stream().limit(2).forEach(kept -> sha256.update(kept.bytes()));

        assertThat(check(desk.ledger().toBytes()).heads())
                .containsEntry(2L, HexFormat.of().formatHex(sha256.digest()));
    }

    /** Each record has one bit changed, at a place that differs from record to record. */
    @Test
    void aChangeToAnyRecordIsFound() {
        byte[] image = desk.ledger().toBytes();
        int turn = 0;
        for (Desk.Kept kept : desk.records.values()) {
            int at = turn++ % kept.bytes().length;
            kept.bytes()[at] ^= 1;
            assertThat(check(image).faults())
                    .as("byte %d of a record of kind %d", at, kept.kind())
                    .isNotEmpty();
            kept.bytes()[at] ^= 1;
        }
    }

    @Test
    void theLossOfAnyRecordIsFound() {
        byte[] image = desk.ledger().toBytes();
        for (long position : List.copyOf(desk.records.keySet())) {
            ShardHistory.Item item = desk.read(position);
            Desk.Kept kept = desk.records.remove(position);
            assertThat(check(image).faults())
                    .as("without a record of kind %d", item.kind())
                    .isNotEmpty();
            desk.records.put(position, kept);
        }
    }

    @Test
    void wrongSumsForTheSummaryAreFound() {
        desk.ledger().upgrade(FeatureLevel.V0_5);
        assertThat(check(desk.image()).faults()).isEmpty();
        for (int i = 0; i < 12; i++) {
            desk.nowMs += 400_000;
            desk.sell("s", i % 2 == 0 ? "USD" : "EUR", "later-" + i, Split.whole(500 + i));
        }
        byte[] image = desk.image();
        assertThat(check(image).faults()).isEmpty();

        List<Long> sums = desk.records.keySet().stream()
                .filter(position -> List.of(Stored.STANDING, Stored.QUARTER_HOUR)
                        .contains(desk.read(position).kind()))
                .toList();
        assertThat(sums).hasSizeGreaterThan(12);
        for (long position : sums) {
            Desk.Kept kept = desk.records.remove(position);
            assertThat(check(image).faults()).as("without %s", kept).isNotEmpty();
            desk.records.put(position, kept);
            kept.bytes()[kept.bytes().length - 1] ^= 2;
            assertThat(check(image).faults()).as("with %s changed", kept).isNotEmpty();
            kept.bytes()[kept.bytes().length - 1] ^= 2;
        }
        image[image.length - 1] ^= 2;
        assertThat(check(image).faults()).containsExactly("the sums for the summary don't match the entries");
    }

    @Test
    void aBalanceThatNoEntryExplainsIsNamed() {
        desk.ledger()
                .journal()
                .sellerTotals("s2", "USD")
                .post(new Entry(EntryKind.SALE, "s2", "USD", Split.whole(1), "c", "", "op"));

        assertThat(check(desk.ledger().toBytes()).faults())
                .containsExactly("the USD balances of seller s2 don't match the entries");
    }
}
