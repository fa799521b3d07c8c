package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.Marker;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.saga.Verdict;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.SaleSearch;
import pay.tessaly.money.statement.Span;
import pay.tessaly.money.statement.Statement;

class StatementTest {
    private static final long DAY_MS = 86_400_000;
    private static final Span ALL_TIME = new Span(Long.MIN_VALUE, Long.MAX_VALUE);

    private record Sale(long position, long atMs, long amount) {}

    private final Desk desk = new Desk();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Sale> sales = new ArrayList<>();
    private long latestMs;

    /** Many entries share a time, the clock sometimes goes back, and other accounts' entries lie between. */
    private void sell(int count) {
        for (int i = 0; i < count; i++) {
            desk.nowMs += random.nextInt(10) == 0 ? random.nextLong(-3, 10) : 0;
            latestMs = Math.max(latestMs, desk.nowMs);
            long amount = random.nextLong(1, 1000);
            sales.add(new Sale(desk.sell("s", "USD", "c" + sales.size(), Split.whole(amount)), latestMs, amount));
            desk.sell(i % 2 == 0 ? "s" : "other", i % 2 == 0 ? "EUR" : "USD", "x", Split.whole(7));
            if (random.nextInt(100) == 0) {
                desk.restart();
            }
        }
    }

    private long sumBefore(long timeMs) {
        return sales.stream()
                .filter(sale -> sale.atMs < timeMs)
                .mapToLong(Sale::amount)
                .sum();
    }

    private LedgerQuery query(Span times, Span whole, Span left, int limit, boolean newestFirst) {
        return new LedgerQuery.StatementPage("s", "USD", times, whole, left, limit, newestFirst);
    }

    private Statement page(LedgerQuery query) {
        return Statement.read(Desk.open(query.answer(desk.ledger())));
    }

    private static long payable(Totals totals) {
        return totals.balance(Account.PAYABLE).longValueExact();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 63, 64, 65, 128, 1000})
    void pagesMatchAPlainListForAnyTimes(int count) {
        long startMs = desk.nowMs;
        sell(count);
        for (int round = 0; round < 200; round++) {
            long from = random.nextLong(startMs - 5, Math.max(startMs, latestMs) + 5);
            Span times = round < 2 ? ALL_TIME : new Span(from, from + random.nextLong(1, 300));
            boolean newestFirst = round % 2 == 0;
            List<Long> found = new ArrayList<>();
            Statement page = page(query(times, Span.UNSET, Span.UNSET, random.nextInt(1, 150), newestFirst));
            while (true) {
                assertThat(payable(page.opening())).isEqualTo(sumBefore(times.from()));
                assertThat(payable(page.closing())).isEqualTo(sumBefore(times.to()));
                List<Long> positions =
                        page.entries().stream().map(PlacedEntry::position).toList();
                if (!positions.isEmpty()) {
                    assertThat(payable(page.beforePage()))
                            .isEqualTo(sales.stream()
                                    .filter(sale -> sale.position < positions.getFirst())
                                    .mapToLong(Sale::amount)
                                    .sum());
                }
                found.addAll(newestFirst ? 0 : found.size(), positions);
                if (page.left().size() == 0) {
                    break;
                }
                page = page(query(times, page.whole(), page.left(), random.nextInt(1, 150), newestFirst));
            }
            assertThat(found)
                    .isEqualTo(sales.stream()
                            .filter(sale -> sale.atMs >= times.from() && sale.atMs < times.to())
                            .map(Sale::position)
                            .toList());
        }
    }

    @Test
    void theClosingTotalsAreThoseOfAllEntriesOfAnyKindAndStaySo() {
        List<EntryKind> kinds = EntryKind.ALL.stream()
                .filter(kind -> kind != EntryKind.ADJUSTMENT)
                .toList();
        Journal journal = desk.ledger().journal();
        Totals sum = Totals.ofSeller();
        for (int count = 0; count < 3 * Marker.EVERY; count++) {
            Totals closing = journal.history("s", "USD").totalsOf(count);
            Split split = Split.whole(Long.MAX_VALUE / 8 + count);
            Entry entry = new Entry(kinds.get(count % kinds.size()), "s", "USD", split, "", "t", "op");
            journal.post(entry, desk.nowMs);

            assertThat(closing.toBytes()).isEqualTo(sum.toBytes());
            assertThat(journal.history("s", "USD").totalsOf(count).toBytes()).isEqualTo(sum.toBytes());
            sum.post(entry);
        }
    }

    @Test
    void laterEntriesDontChangeAStatementThatIsBeingRead() {
        sell(100);
        Statement first = page(query(ALL_TIME, Span.UNSET, Span.UNSET, 60, false));
        sell(100);
        Statement second = page(query(ALL_TIME, first.whole(), first.left(), 60, false));

        assertThat(second.entries()).hasSize(40);
        assertThat(payable(second.closing())).isEqualTo(payable(first.closing()));
    }

    @Test
    void cursorsFromElsewhereAreRefused() {
        sell(10);
        for (Span span : List.of(new Span(0, 11), new Span(-1, 5), new Span(7, 3))) {
            assertThat(query(ALL_TIME, span, span, 5, false).answer(desk.ledger()))
                    .isEqualTo(Verdict.BAD_CURSOR);
        }
        for (long position : List.of(-1L, 2L, sales.getFirst().position, desk.end(), Long.MAX_VALUE)) {
            assertThat(new LedgerQuery.Payouts("s", position, 5).answer(desk.ledger()))
                    .isEqualTo(Verdict.BAD_CURSOR);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-DAY_MS, -50, 0, 50, DAY_MS})
    void aSaleIsFoundHoweverTheClocksDiffer(long skewMs) {
        sell(3000);
        for (int number : List.of(0, 63, 64, 127, 128, 1500, 2943, 2944, 2999)) {
            assertThat(findSale("c" + number, sales.get(number).atMs + skewMs))
                    .containsExactly(sales.get(number).position);
        }
        assertThat(findSale("none", latestMs + skewMs)).isEmpty();
    }

    /** Each read may go to the disk, on a lane that payments share. */
    @Test
    void aSaleIsFoundInFewReads() {
        sell(3000);
        desk.reads = 0;
        for (int number = 0; number < sales.size(); number++) {
            assertThat(findSale("c" + number, sales.get(number).atMs)).containsExactly(sales.get(number).position);
        }
        assertThat(desk.reads / sales.size()).isLessThan(Marker.EVERY);
    }

    private List<Long> findSale(String checkout, long nearMs) {
        SaleSearch search = new SaleSearch(List.of(), Span.UNSET, false);
        while (!search.isOver()) {
            var query = new LedgerQuery.Sale(checkout, "s", "USD", nearMs, search.searched());
            search = SaleSearch.read(Desk.open(query.answer(desk.ledger())));
        }
        return search.found().stream().map(PlacedEntry::position).toList();
    }

    @Test
    void aDayEndsAtMidnightAndQuietDaysKeepItsTotals() {
        long day = desk.nowMs / DAY_MS;
        desk.nowMs = (day + 1) * DAY_MS - 1;
        desk.sell("s", "USD", "a", Split.whole(1));
        desk.nowMs++;
        desk.sell("s", "USD", "b", Split.whole(10));
        desk.sell("s", "EUR", "c", Split.whole(5));
        desk.nowMs += 3 * DAY_MS;
        desk.sell("s", "USD", "d", Split.whole(100));
        desk.restart();

        assertThat(payableAtEndOf(day - 1)).isEmpty();
        assertThat(payableAtEndOf(day)).isEqualTo(Map.of("USD", 1L));
        assertThat(payableAtEndOf(day + 1))
                .isEqualTo(Map.of("USD", 11L, "EUR", 5L))
                .isEqualTo(payableAtEndOf(day + 3));
        assertThat(payableAtEndOf(day + 4)).isEqualTo(Map.of("USD", 111L, "EUR", 5L));
    }

    private Map<String, Long> payableAtEndOf(long day) {
        Map<String, Long> payable = new TreeMap<>();
        desk.ledger().journal().shardTotalsAtEndOf(day).forEach((code, totals) -> payable.put(code, payable(totals)));
        return payable;
    }
}
