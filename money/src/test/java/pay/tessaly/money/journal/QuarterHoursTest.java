package pay.tessaly.money.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.saga.GatewayNumber;

class QuarterHoursTest {
    private static final int ENTRIES = 30_000;
    private static final long START_MS = 20_000 * 86_400_000L;

    private record Sale(long atMs, String currency, long amount) {}

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 22_000, ENTRIES})
    void anyPeriodHasItsOwnEntriesWheneverTheUpgradeCame(int upgradeAt) {
        var random = new Random(upgradeAt);
        var journal = new Journal(new Desk(), Balances.IN_MEMORY);
        List<Sale> sales = new ArrayList<>();
        long nowMs = START_MS;
        for (int i = 0; i < ENTRIES; i++) {
            journal.upgrade(i < upgradeAt ? FeatureLevel.V0_3 : FeatureLevel.V0_5);
            nowMs += random.nextInt(1000) == 0
                    ? QuarterHours.MS * random.nextInt(1, 20) - nowMs % QuarterHours.MS
                    : random.nextInt(2000);
            var sale = new Sale(
                    nowMs, i > 9000 && random.nextBoolean() ? "EUR" : "USD", random.nextLong(1, Split.MAX_AMOUNT));
            sales.add(sale);
            journal.post(
                    new Entry(EntryKind.SALE, "s", sale.currency, new Split(sale.amount, 0, 0), "c" + i, "", "op"),
                    nowMs);
        }

        for (int i = 0; i < 60; i++) {
            long fromMs = START_MS + QuarterHours.MS * random.nextLong(-9, (nowMs - START_MS) / QuarterHours.MS + 9);
            long toMs = fromMs + QuarterHours.MS * random.nextLong(1, i % 2 == 0 ? 4 : 400);
            Map<String, Standing> opening = new TreeMap<>();
            Map<String, Standing> closing = new TreeMap<>();
            long position = 0;
            do {
                var answer = new Decoder(
                        journal.quarterHours().between(fromMs, toMs, position).toBytes());
                Standing.addAll(answer, opening);
                Standing.addAll(answer, closing);
                position = answer.number();
            } while (position != 0);

            for (String currency : List.of("USD", "EUR")) {
                Standing start = Standing.in(opening, currency);
                Standing end = Standing.in(closing, currency);
                BigInteger before = soldBefore(fromMs, currency, sales);
                BigInteger after = soldBefore(toMs, currency, sales);
                assertThat(start.totals().balance(Account.PAYABLE)).isEqualTo(before);
                assertThat(end.totals().balance(Account.PAYABLE)).isEqualTo(after);
                assertThat(sold(end).subtract(sold(start))).isEqualTo(after.subtract(before));
            }
        }
    }

    @Test
    void salesThatNameNoGatewayAreSortedInAnyPeriod() {
        var random = new Random(1);
        var journal = new Journal(new Desk(), Balances.IN_MEMORY);
        List<Sale> unnamed = new ArrayList<>();
        long nowMs = START_MS;
        for (int i = 0; i < ENTRIES; i++) {
            journal.upgrade(i < 12_000 ? FeatureLevel.V0_4 : FeatureLevel.V0_5);
            nowMs += random.nextInt(120_000);
            var entry = new Entry(EntryKind.SALE, "s", "USD", Split.whole(1 + i), "c" + i, "", "op");
            boolean isNamed = i >= 12_000 && i % 4000 != 0;
            journal.post(isNamed ? entry.at(GatewayNumber.of(1)) : entry, nowMs);
            if (!isNamed) {
                unnamed.add(new Sale(nowMs, "USD", 1 + i));
            }
        }
        for (int i = 0; i < 40; i++) {
            long fromMs = START_MS + QuarterHours.MS * random.nextLong(-9, 2000);
            long toMs = fromMs + QuarterHours.MS * random.nextLong(1, 2000);
            Map<String, Standing> opening = new TreeMap<>();
            long position = 0;
            do {
                var answer = new Decoder(journal.quarterHours()
                        .sortBetween(fromMs, toMs, position, 2)
                        .toBytes());
                Standing.addAll(answer, opening);
                Standing.addAll(answer, new TreeMap<>());
                position = answer.number();
            } while (position != 0);
            assertThat(sold(Standing.in(opening, "USD")))
                    .isEqualTo(soldBefore(toMs, "USD", unnamed).subtract(soldBefore(fromMs, "USD", unnamed)));
        }
    }

    private static BigInteger soldBefore(long timeMs, String currency, List<Sale> sales) {
        return BigInteger.valueOf(sales.stream()
                .filter(sale -> sale.atMs < timeMs && sale.currency.equals(currency))
                .mapToLong(Sale::amount)
                .sum());
    }

    private static BigInteger sold(Standing standing) {
        return standing.turnover().getOrDefault(0, new Turnover()).gross(EntryKind.SALE);
    }
}
