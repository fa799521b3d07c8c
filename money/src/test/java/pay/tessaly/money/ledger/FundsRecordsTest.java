package pay.tessaly.money.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.EntryRecord;
import pay.tessaly.money.journal.JournalCheck;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.pending.Positions;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/** How deferred legs are stored from level 0.5 on. */
class FundsRecordsTest {
    private static final String ID = "f81d4fae-7dec-41d0-a765-00a0c91e6bf6";
    private static final String SELLER = "s-12345";
    private static final long WEEK_MS = 7 * 86_400_000L;

    /** A record's checksum, length and kind, and its key's length. */
    private static final int FRAME_BYTES = 7;

    private final Desk desk = new Desk();
    private final Deferral inAWeek = new Deferral(desk.nowMs + WEEK_MS);
    private long posted;

    @Test
    void theUsualLegHasOnlyItsEntries() {
        desk.ledger().upgrade(FeatureLevel.V0_5);
        sell(ID, SELLER, "USD");
        releaseDue();

        desk.records
                .values()
                .removeIf(kept -> kept.kind() == Stored.DAY_TOTALS
                        || kept.kind() == Stored.QUARTER_HOUR
                        || kept.kind() == Stored.STANDING);
        assertThat(desk.records).hasSize(3);
        assertThat(desk.records.values().stream()
                        .mapToInt(kept -> FRAME_BYTES + kept.key().length() + kept.bytes().length)
                        .sum())
                .isLessThan(150);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ID,
                "c",
                "00000000-0000-0000-0000-000000000000",
                "F81D4FAE-7DEC-41D0-A765-00A0C91E6BF6",
                "f81d4fae-7dec4-1d0-a765-00a0c91e6bf6",
                "checkout-7dec-41d0-a765-00a0c91e6bf6"
            })
    void everyIdReadsBackAsItWasSpelled(String id) {
        desk.ledger().upgrade(FeatureLevel.V0_5);
        long soldAtMs = desk.nowMs;
        Entry sale = sell(id, SELLER, "USD");
        releaseDue();
        Entry chargeback = new Entry(EntryKind.CHARGEBACK, SELLER, "USD", Split.whole(5), id, "", "op");
        desk.apply(new LedgerCommand.Post(0, posted, List.of(chargeback)));

        LegId leg = new LegId(id, SELLER);
        assertThat(desk.ledger().journal().history(SELLER, "USD").slice(0, 4))
                .map(PlacedEntry::entry)
                .containsExactly(
                        sale,
                        EntryRecord.move(EntryKind.FUNDS_DEFERRED, leg, "USD", 830),
                        EntryRecord.move(EntryKind.FUNDS_RELEASED, leg, "USD", 830),
                        chargeback);
        assertThat(Funds.read(Desk.open(desk.ledger().pending().show(leg, 0))))
                .isEqualTo(new Funds(
                        new LegId(id, SELLER),
                        "USD",
                        inAWeek,
                        soldAtMs,
                        830,
                        Funds.State.RELEASED_BY_TIME,
                        desk.nowMs));
    }

    @Test
    void anyUuidSurvivesItsKey() {
        Random random = new Random(1);
        for (int left = 10_000; left > 0; left--) {
            LegId leg = new LegId(new UUID(random.nextLong(), random.nextLong()).toString(), SELLER);
            assertThat(LegId.inKey(leg.key('<'))).isEqualTo(leg);
        }
    }

    @Test
    void theChainCoversTheIdsThatOnlyAKeyHas() {
        desk.ledger().upgrade(FeatureLevel.V0_5);
        sell(ID, SELLER, "USD");
        desk.records.compute(
                requireNonNull(desk.find(new LegId(ID, SELLER).key('<'))).position(),
                (_, sale) -> new Desk.Kept(sale.kind(), new LegId("other", SELLER).key('<'), sale.bytes()));

        assertThat(faults()).containsExactly("the head of the chain doesn't match the entries");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 100})
    void aSellersLegsAreListedNewestFirstAcrossCurrenciesAndAnUpgrade(int limit) {
        List<String> sold = new ArrayList<>();
        for (int leg = 0; leg < 20; leg++) {
            desk.ledger().upgrade(leg < 7 ? FeatureLevel.V0_4 : FeatureLevel.V0_5);
            sold.addFirst(sell("c" + leg, SELLER, leg % 3 == 0 ? "EUR" : "USD").checkout());
            sell("c" + leg, "other", "USD");
            desk.restart();
        }
        for (String early : List.of("c2", "c12")) {
            desk.apply(new LedgerCommand.Release(early, SELLER, 0));
            sold.remove(early);
        }

        assertThat(listAll(limit)).isEqualTo(sold);
        releaseDue();
        assertThat(listAll(limit)).isEmpty();
        assertThat(desk.ledger().pending().count()).isZero();
        assertThat(faults()).isEmpty();
    }

    @Test
    void aCursorMustLeadToTheSellersOwnSale() {
        desk.ledger().upgrade(FeatureLevel.V0_5);
        sell(ID, "other", "USD");

        for (long position = 1; position <= desk.end(); position++) {
            assertThat(desk.ledger().pending().pageOf(SELLER, new Positions(List.of(position)), 1))
                    .isEqualTo(Verdict.BAD_CURSOR);
        }
    }

    private List<String> listAll(int limit) {
        List<String> listed = new ArrayList<>();
        Positions from = new Positions(List.of());
        do {
            Decoder page = Desk.open(desk.ledger().pending().pageOf(SELLER, from, limit));
            page.list(Funds::read).forEach(funds -> listed.add(funds.checkout()));
            from = Positions.read(page);
        } while (!from.all().isEmpty());
        return listed;
    }

    private List<String> faults() {
        return desk.run(new JournalCheck(desk.image(), Set.of(), 1 << 20)).faults();
    }

    private void releaseDue() {
        desk.nowMs = inAWeek.payableAtMs() + 30;
        desk.apply(new LedgerCommand.ReleaseDue(500));
    }

    private Entry sell(String checkout, String seller, String currency) {
        Entry sale = new Entry(
                EntryKind.SALE,
                seller,
                currency,
                new Split(1000, 100, 70),
                checkout,
                "",
                "op_7Kq2mXc91Lr0aZ5t",
                inAWeek);
        desk.apply(new LedgerCommand.Post(0, posted++, List.of(sale)));
        return sale;
    }
}
